package docs

import (
	"strings"
	"testing"
)

// TestCitedTestsExist checks the other direction.
func TestEachExpectedFailureIsAKnownIssue(t *testing.T) {
	page := readFile(t, "README.md")
	for _, name := range listFiles(t, ".", "_test.go") {
		for _, declaration := range testDeclarationPattern.FindAllStringSubmatch(readFile(t, name), -1) {
			if testName := declaration[1]; strings.HasPrefix(testName, "TestKnownIssue") && !strings.Contains(page, testName) {
				t.Errorf("%s declares %s, which README.md does not name", name, testName)
			}
		}
	}
}
