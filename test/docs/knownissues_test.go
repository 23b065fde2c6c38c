package docs

import (
	"strings"
	"testing"
)

// TestCitedTestsExist checks the other direction.
func TestEachExpectedFailureIsAKnownIssue(t *testing.T) {
	_, section, _ := strings.Cut(readFile(t, "README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, name := range listFiles(t, ".", "_test.go") {
		for _, declaration := range testDeclarationPattern.FindAllStringSubmatch(readFile(t, name), -1) {
			if testName := declaration[1]; strings.HasPrefix(testName, "TestKnownIssue") && !strings.Contains(section, testName) {
				t.Errorf("%s declares %s, which the README's known issues do not name", name, testName)
			}
		}
	}
}
