package store

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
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

// flushCategory is the write category of the tables that Pebble creates from memtables.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

const manifestMarkerPrefix = "marker.manifest."

// databaseFS makes Pebble's files owner-only and calls beforeFlush before a memtable is written.
type databaseFS struct {
	vfs.FS
	beforeFlush func() error
}

func (fs *databaseFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == flushCategory && fs.beforeFlush != nil {
		if err := fs.beforeFlush(); err != nil {
			return nil, err
		}
	}
	// Pebble does not sync the directory between creating a manifest and the marker that names it. A power loss could
	// then keep only the marker, and the store would not open.
	if strings.HasPrefix(fs.PathBase(path), manifestMarkerPrefix) {
		if err := SyncDirectory(fs.FS, fs.PathDir(path)); err != nil {
			return nil, err
		}
	}
	file, err := CreateFile(fs.FS, path, category)
	if err == nil && (category == flushCategory || category == compactionCategory) {
		file = newTableFile(file)
	}
	return file, err
}

func (fs *databaseFS) Unwrap() vfs.FS {
	return fs.FS
}

// openingFS cancels each compaction until isOpen is set. Pebble starts one early in Open and then waits for it, which
// takes many seconds for a store that was behind when it stopped.
type openingFS struct {
	vfs.FS
	isOpen atomic.Bool
}

func (fs *openingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && !fs.isOpen.Load() {
		return nil, pebble.ErrCancelledCompaction
	}
	return fs.FS.Create(path, category)
}

func (fs *openingFS) Unwrap() vfs.FS {
	return fs.FS
}
