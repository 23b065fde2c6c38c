// Package sourcetree locates files of the repository for tests, also in builds with -trimpath.
package sourcetree

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

var getRoot = sync.OnceValue(func() string {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		panic(fmt.Errorf("go env GOMOD: %w", err))
	}
	return filepath.Dir(strings.TrimSpace(string(moduleFile)))
})

// GetPath returns the absolute path of elements, which are relative to the repository's root.
func GetPath(elements ...string) string {
	return filepath.Join(getRoot(), filepath.Join(elements...))
}
