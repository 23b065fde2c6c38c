package docs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path"
	"regexp"
	"strings"
	"testing"
)

// declarationLinkPattern matches a link to a Go file whose text is `package.Name` or `Type.Method`.
var declarationLinkPattern = regexp.MustCompile("\\[`(\\w+\\.\\w+)`\\]\\(([^()\\s]+\\.go)\\)")

// parseDeclarations returns the functions, methods and types of a Go file, as package.Name or Type.Method.
func parseDeclarations(t *testing.T, name string) map[string]bool {
	t.Helper()
	file, err := parser.ParseFile(token.NewFileSet(), name, readFile(t, name), parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	isDeclared := make(map[string]bool)
	ast.Inspect(file, func(node ast.Node) bool {
		switch declaration := node.(type) {
		case *ast.TypeSpec:
			isDeclared[file.Name.Name+"."+declaration.Name.Name] = true
		case *ast.FuncDecl:
			qualifier := file.Name.Name
			if declaration.Recv != nil {
				qualifier = strings.TrimPrefix(types.ExprString(declaration.Recv.List[0].Type), "*")
			}
			isDeclared[qualifier+"."+declaration.Name.Name] = true
			return false
		}
		return true
	})
	return isDeclared
}

func TestLinkedDeclarationsExist(t *testing.T) {
	linkCount := 0
	for _, page := range listPages(t) {
		for _, link := range declarationLinkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
			name, target := link[1], path.Join(path.Dir(page), link[2])
			if !strings.HasSuffix(name, ".go") && !parseDeclarations(t, target)[name] {
				t.Errorf("%s links %s to %s, which does not declare it", page, name, target)
			}
			linkCount++
		}
	}
	if linkCount == 0 {
		t.Error("no page links to a declaration, expected those of docs/architecture.md")
	}
}
