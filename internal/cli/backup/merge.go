package backup

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// AddFiles copies the blobs of other that the backup lacks, and the preferences of other if they are later.
func (b Backup) AddFiles(other Backup) error {
	names, err := fs.Glob(os.DirFS(other.Directory), blobDirectoryName+"/*")
	if err := cmp.Or(err, os.MkdirAll(filepath.Join(b.Directory, blobDirectoryName), 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(b.Directory, name)
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := copyFile(path, filepath.Join(other.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if !other.HasLaterPreferences(b) {
		return nil
	}
	return copyFile(filepath.Join(b.Directory, preferencesFileName), filepath.Join(other.Directory, preferencesFileName))
}

// copyFile keeps the modification time, which dates preferences.
func copyFile(path, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	if err := downloadFile(path, source, func(io.Reader) error { return nil }); err != nil {
		return err
	}
	_ = os.Chtimes(path, time.Time{}, info.ModTime()) // Some file systems refuse it.
	return nil
}
