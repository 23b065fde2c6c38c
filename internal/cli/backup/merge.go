package backup

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// AddMissingFiles copies the blobs and the preferences that an interrupted backup lacks from an earlier one.
func (b Backup) AddMissingFiles(earlierDirectory string) error {
	names, err := fs.Glob(os.DirFS(earlierDirectory), blobDirectoryName+"/*")
	if err != nil {
		return err
	}
	for _, name := range append(names, preferencesFileName) {
		path := filepath.Join(b.Directory, name)
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := copyFile(path, filepath.Join(earlierDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func copyFile(path, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	return downloadFile(path, source, func(io.Reader) error { return nil })
}
