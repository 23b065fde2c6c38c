// Package overlay builds the argument of `go build -overlay` for the simulation. It changes no file of the toolchain or of
// the repository: it writes changed copies, which only that build reads.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Overlay is a set of replaced source files.
type Overlay struct {
	directory    string
	replacements map[string]string // The path of each copy, by that of its original.
}

// New returns an empty overlay, which keeps its files in directory.
func New(directory string) *Overlay {
	return &Overlay{directory: directory, replacements: make(map[string]string)}
}

// copyFile returns the path of the overlay's copy of a file, and creates that copy if necessary.
func (o *Overlay) copyFile(path string) (string, error) {
	if copyPath, found := o.replacements[path]; found {
		return copyPath, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	copyPath := filepath.Join(o.directory, path)
	o.replacements[path] = copyPath
	if err := os.MkdirAll(filepath.Dir(copyPath), 0o700); err != nil {
		return "", err
	}
	return copyPath, os.WriteFile(copyPath, content, 0o600)
}

// replaceText replaces every occurrence of oldText, of which there must be one.
func (o *Overlay) replaceText(path, oldText, newText string) error {
	copyPath, err := o.copyFile(path)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(copyPath)
	if err != nil {
		return err
	}
	if !strings.Contains(string(content), oldText) {
		return fmt.Errorf("%s does not contain %q", path, oldText)
	}
	return os.WriteFile(copyPath, []byte(strings.ReplaceAll(string(content), oldText, newText)), 0o600)
}

// ApplyPatch applies the output of `git diff` to copies of the files under the absolute path rootDirectory.
func (o *Overlay) ApplyPatch(rootDirectory, patchPath string) error {
	patch, err := os.ReadFile(patchPath)
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(patch)) {
		if name, found := strings.CutPrefix(line, "--- a/"); found {
			if _, err := o.copyFile(filepath.Join(rootDirectory, strings.TrimSpace(name))); err != nil {
				return err
			}
		}
	}
	command := exec.Command("git", "apply", "-C0", "-")
	command.Dir, command.Stdin = filepath.Join(o.directory, rootDirectory), strings.NewReader(string(patch))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("git apply %s: %w: %s", patchPath, err, output)
	}
	return nil
}

// WriteIndex writes the file that -overlay takes, and returns its path.
func (o *Overlay) WriteIndex() (string, error) {
	content, _ := json.Marshal(map[string]any{"Replace": o.replacements}) // Strings always encode.
	path := filepath.Join(o.directory, "overlay.json")
	return path, os.WriteFile(path, content, 0o600)
}
