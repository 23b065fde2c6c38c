package store

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/scheduler"
)

// flushCategory is the write category of the tables that Pebble creates from memtables.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

const manifestMarkerPrefix = "marker.manifest."

// databaseFS makes Pebble's files owner-only and calls beforeFlush before a memtable is written.
type databaseFS struct {
	vfs.FS
	beforeFlush         func() error
	compactionScheduler *scheduler.Scheduler // May be nil.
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
		if err := durable.SyncDirectory(fs.FS, fs.PathDir(path)); err != nil {
			return nil, err
		}
	}
	file, err := durable.CreateFile(fs.FS, path, category)
	if err == nil && category == flushCategory {
		file = newTableFile(file, nil) // Writes stall without flushes.
	} else if err == nil && category == compactionCategory {
		file = newTableFile(file, fs.compactionScheduler)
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
