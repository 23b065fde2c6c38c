package diskspace

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

// OptionalCategory is that of a file whose writer can do without it. Its writes fail as Guard.CheckGrowth does.
const OptionalCategory vfs.DiskWriteCategory = "optional"

// tableFloors has the write categories of Pebble's tables.
var tableFloors = map[vfs.DiskWriteCategory]int64{"pebble-compaction": compactionFloorBytes, "pebble-memtable-flush": flushFloorBytes}

// errNoRoomForTable makes Pebble delete the incomplete tables and try again, which it does at once.
var errNoRoomForTable = fmt.Errorf("the disk has no room for a table: %w", pebble.ErrCancelledCompaction)

// tableRetryDelay paces those attempts.
const tableRetryDelay = time.Second

// A failed write gets its own size and minReleaseBytes from the reserve. The latter doubles with each further failure, because a
// file system needs blocks for its metadata, and another process can take what was freed.
const (
	minReleaseBytes = 16 << 10
	maxReleaseBytes = 1 << 20
	maxReleaseCount = 16
)

// FS returns the guarded file system. A write that finds the disk full uses the reserve, and then waits for space until stopping
// is closed. Only those of tables and of OptionalCategory fail instead. g must not be nil.
func (g *Guard) FS(stopping <-chan struct{}) vfs.FS { return guardedFS{g.fs, g, stopping} }

// write is an operation that needs space.
type write struct {
	byteCount int64
	run       func() error
	// prepareClaim, if set, returns a function that allocates the blocks of the operation and extraBytes after them. That is
	// one call, which another process cannot interleave with as it can with the pages of a long write.
	prepareClaim func(extraBytes int64) func()
}

// repeatWithReserve runs w until it does not fail for lack of space, or the reserve has been used.
func (g *Guard) repeatWithReserve(w write) error {
	err := w.run()
	// The attempts are bounded, because a release may free nothing, as under a snapshot of the file system.
	for attempt := 0; isNoSpace(err) && attempt < maxReleaseCount; attempt++ {
		extraBytes, claim := min(int64(minReleaseBytes)<<attempt, maxReleaseBytes), func() {}
		if w.prepareClaim != nil {
			claim = w.prepareClaim(extraBytes / 2)
		}
		if !g.release(w.byteCount+extraBytes, func() { claim(); err = w.run() }) {
			break
		}
		for delay := time.Millisecond; isNoSpace(err) && delay < pollInterval && g.hasFreeBytes(w.byteCount+extraBytes); delay *= 2 {
			// A file system can report blocks as free before it reuses them. The repeated write reports a failure.
			_ = durable.SyncDirectory(g.fs, g.reserve.directory)
			time.Sleep(delay)
			err = w.run()
		}
	}
	return err
}

func (g *Guard) hasFreeBytes(byteCount int64) bool {
	usage, err := g.fs.GetDiskUsage(g.directory)
	return err == nil && int64(usage.AvailBytes) >= byteCount
}

func isNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

type guardedFS struct {
	vfs.FS
	guard    *Guard
	stopping <-chan struct{}
}

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }

// repeatUntilStopping is repeatWithReserve for an operation on path whose failure would end the process. Waiting is safe
// wherever a slow disk is.
func (fs guardedFS) repeatUntilStopping(path string, w write) error {
	for isLogged := false; ; isLogged = true {
		err := fs.guard.repeatWithReserve(w)
		if !isNoSpace(err) {
			return err
		}
		if !isLogged {
			fs.guard.logger.Error("the disk and its reserve are full, so a write waits for space", "path", path, "error", err)
		}
		select {
		case <-fs.stopping:
			return fmt.Errorf("write %s: %w", path, err)
		case <-time.After(pollInterval):
		}
	}
}

func (fs guardedFS) openFile(path string, category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	if tableFloors[category] > 0 {
		time.Sleep(time.Until(fs.guard.tableRefusedAt.Load().Add(tableRetryDelay)))
	}
	file := &guardedFile{fs: fs, path: path, category: category}
	err := file.run(write{run: func() (err error) {
		file.File, err = open()
		return err
	}})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (fs guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(path, category, func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

func (fs guardedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(path, category, func() (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
}

func (fs guardedFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(newPath, category, func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldPath, newPath, category) })
}

func (fs guardedFS) MkdirAll(path string, mode os.FileMode) error {
	return fs.repeatUntilStopping(path, write{run: func() error { return fs.FS.MkdirAll(path, mode) }})
}

func (fs guardedFS) Rename(oldPath, newPath string) error {
	return fs.repeatUntilStopping(newPath, write{run: func() error { return fs.FS.Rename(oldPath, newPath) }})
}

func (fs guardedFS) Link(oldPath, newPath string) error {
	return fs.repeatUntilStopping(newPath, write{run: func() error { return fs.FS.Link(oldPath, newPath) }})
}

// Remove keeps the space of a file for this node while the disk is full.
func (fs guardedFS) Remove(path string) error {
	if fs.guard.CheckGrowth() != nil {
		defer fs.guard.recoverSpace(getAllocatedBytes(fs.FS, path))
	}
	return fs.FS.Remove(path)
}

type guardedFile struct {
	vfs.File
	fs       guardedFS
	path     string
	category vfs.DiskWriteCategory
}

// run runs w if the floor of the file's category allows that.
func (f *guardedFile) run(w write) error {
	g, floorBytes, byteCount := f.fs.guard, tableFloors[f.category], w.byteCount
	if f.category == OptionalCategory {
		if err := g.CheckGrowth(); err != nil {
			return err
		}
	}
	if floorBytes == flushFloorBytes && g.isStarting.Load() {
		floorBytes = startFloorBytes
	}
	if floorBytes > 0 && g.GetAvailableBytes()-byteCount < floorBytes {
		return g.refuseTable()
	}
	defer g.availableBytes.Add(-byteCount) // Writes can outgrow the reserve between two measurements.
	if f.category == OptionalCategory {
		return w.run()
	}
	if floorBytes == 0 {
		return f.fs.repeatUntilStopping(f.path, w)
	}
	if err := g.repeatWithReserve(w); !isNoSpace(err) {
		return err
	}
	return g.refuseTable()
}

func (g *Guard) refuseTable() error {
	g.tableRefusedAt.Store(new(time.Now()))
	return errNoRoomForTable
}

// Preallocate is only a hint, which must not take the last free blocks.
func (f *guardedFile) Preallocate(offset, length int64) error {
	if f.fs.guard.CheckGrowth() != nil {
		return nil
	}
	return f.File.Preallocate(offset, length)
}

func (f *guardedFile) Write(data []byte) (writtenCount int, err error) {
	err = f.run(write{
		byteCount: int64(len(data)),
		run: func() error {
			count, err := f.File.Write(data[writtenCount:])
			writtenCount += count
			return err
		},
		prepareClaim: func(extraBytes int64) func() {
			info, err := f.Stat()
			if err != nil {
				return func() {}
			}
			return f.prepareClaim(info.Size(), int64(len(data)-writtenCount)+extraBytes)
		},
	})
	return writtenCount, err
}

func (f *guardedFile) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = f.run(write{
		byteCount: int64(len(data)),
		run: func() (err error) {
			writtenCount, err = f.File.WriteAt(data, offset)
			return err
		},
		prepareClaim: func(extraBytes int64) func() { return f.prepareClaim(offset, int64(len(data))+extraBytes) },
	})
	return writtenCount, err
}

func (f *guardedFile) prepareClaim(offset, length int64) func() {
	return func() { _ = f.File.Preallocate(offset, length) } // The write reports a failure.
}
