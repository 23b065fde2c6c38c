// Package vectortest reads the interoperability vectors in testdata/interop for tests.
package vectortest

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"mumble.social/mumble/internal/testing/sourcetree"
)

// GetPath returns the path of a file or directory under testdata/interop.
func GetPath(name string) string {
	return sourcetree.GetPath("testdata", "interop", name)
}

func readFile(t testing.TB, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(GetPath(name))
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// ReadJSON returns the items of a non-empty JSON array.
func ReadJSON[T any](t testing.TB, name string) []T {
	t.Helper()
	var items []T
	if err := json.Unmarshal(readFile(t, name), &items); err != nil || len(items) == 0 {
		t.Fatalf("%s has %d items, error = %v", name, len(items), err)
	}
	return items
}

// ReadLines returns the lines that are neither empty nor comments.
func ReadLines(t testing.TB, name string) []string {
	t.Helper()
	var lines []string
	for line := range strings.SplitSeq(string(readFile(t, name)), "\n") {
		if line != "" && !strings.HasPrefix(line, "#") {
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 {
		t.Fatalf("%s has no vectors", name)
	}
	return lines
}
