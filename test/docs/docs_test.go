// Package docs checks that the manual and the lexicon files agree with the code.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	checkout = os.DirFS("../..")

	codeBlockPattern       = regexp.MustCompile("(?ms)^```.*?^```")
	linkPattern            = regexp.MustCompile(`\[([^\[\]]*)\]\(([^()\s]+)\)`)
	headingPattern         = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern     = regexp.MustCompile(`[^\pL\pN _-]`)
	testNamePattern        = regexp.MustCompile(`\b(?:Test|Fuzz|Benchmark)[A-Z]\w+`)
	testDeclarationPattern = regexp.MustCompile(`(?m)^func (` + testNamePattern.String() + `)\(`)
)

func readFile(t *testing.T, name string) string {
	t.Helper()
	content, err := fs.ReadFile(checkout, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// listFiles returns the checkout's files under root whose names end in suffix, without installed tools.
func listFiles(t *testing.T, root, suffix string) (names []string) {
	t.Helper()
	err := fs.WalkDir(checkout, root, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "node_modules" || entry.IsDir() && name != root && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found %d files *%s under %s, error %v", len(names), suffix, root, err)
	}
	return names
}

func listPages(t *testing.T) []string {
	return append(listFiles(t, "docs", ".md"), "README.md")
}

func readProse(t *testing.T, page string) string {
	return codeBlockPattern.ReplaceAllString(readFile(t, page), "")
}

func listAnchors(t *testing.T, page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, page), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, page := range listPages(t) {
		for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
			text, destination := link[1], link[2]
			if strings.Contains(destination, "://") {
				continue
			}
			target := page
			relativePath, anchor, hasAnchor := strings.Cut(destination, "#")
			if relativePath != "" {
				target = path.Join(path.Dir(page), relativePath)
			}
			if _, err := fs.Stat(checkout, target); err != nil {
				t.Errorf("%s links to %s: %v", page, destination, err)
			} else if hasAnchor && !slices.Contains(listAnchors(t, target), anchor) {
				t.Errorf("%s links to %s, but %s has no such heading", page, destination, target)
			} else if name := testNamePattern.FindString(text); name != "" && !strings.Contains(readFile(t, target), "func "+name+"(") {
				t.Errorf("%s links %s to %s, which does not declare it", page, name, target)
			}
		}
	}
}

func TestCitedTestsExist(t *testing.T) {
	isDeclared := make(map[string]bool)
	for _, name := range listFiles(t, ".", "_test.go") {
		for _, declaration := range testDeclarationPattern.FindAllStringSubmatch(readFile(t, name), -1) {
			isDeclared[declaration[1]] = true
		}
	}
	for _, page := range listPages(t) {
		for _, name := range testNamePattern.FindAllString(readFile(t, page), -1) {
			if !isDeclared[name] {
				t.Errorf("%s cites %s, which no test file declares", page, name)
			}
		}
	}
}
