package witness

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

func getNotePath(directory, name string) string {
	return filepath.Join(directory, fmt.Sprintf("%x.note", sha256.Sum256([]byte(name))))
}

// WriteNote keeps content in a directory of witness files, for later processes with any disk.
func WriteNote(directory, name string, content []byte) error {
	if err := createPrivateDirectory(directory); err != nil {
		return err
	}
	return renameio.WriteFile(getNotePath(directory, name), content, 0o600, renameio.WithTempDir(directory))
}

// ReadNote returns nil unless the note is readable, and no other user can have written it.
func ReadNote(directory, name string) []byte {
	content, err := os.ReadFile(getNotePath(directory, name))
	if err != nil || createPrivateDirectory(directory) != nil {
		return nil
	}
	return content
}
