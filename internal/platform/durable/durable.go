// Package durable creates owner-only files and directories, and syncs their directory entries.
package durable

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	directoryMode = 0o700
	fileMode      = 0o600
)

// CreateDirectory creates an owner-only directory, with any missing parents, and makes its entry durable.
func CreateDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != path {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, directoryMode); err != nil {
		return fmt.Errorf("create directory %s: %w", path, err)
	}
	return SyncDirectory(fs, parent)
}

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}

// CreateFile creates or replaces a file that only its owner can read.
func CreateFile(fs vfs.FS, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.Create(path, category)
	if err != nil {
		return nil, err
	}
	if file.Fd() == vfs.InvalidFd {
		return file, nil // An in-memory file has no permissions.
	}
	if err := os.Chmod(path, fileMode); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// TruncateFile shortens the open file at path to size bytes. It leaves an in-memory file as it is.
func TruncateFile(file vfs.File, path string, size int64) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return os.Truncate(path, size)
}

// ReadFile returns the content of the file at path.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// WriteFile replaces the file at path atomically and durably.
func WriteFile(fs vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	file, err := CreateFile(fs, temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}
