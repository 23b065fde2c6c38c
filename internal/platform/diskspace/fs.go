package diskspace

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OptionalCategory is that of a file whose writer can do without it. Its writes fail as Guard.CheckGrowth does.
const OptionalCategory vfs.DiskWriteCategory = "optional"

// tableFloors has the write categories of Pebble's tables.
var tableFloors = map[vfs.DiskWriteCategory]int64{"pebble-compaction": compactionFloorBytes, "pebble-memtable-flush": flushFloorBytes}

// errNoRoomForTable makes Pebble delete the incomplete tables and try again, which it does at once.
var errNoRoomForTable = fmt.Errorf("the disk has no room for a table: %w", pebble.ErrCancelledCompaction)

// tableRetryDelay paces those attempts.
const tableRetryDelay = time.Second

// FS returns the guarded file system, on which a write that finds the disk full uses the reserve. g must not be nil.
func (g *Guard) FS() vfs.FS { return guardedFS{g.fs, g} }

// repeatWithReserve calls operation until it does not fail for lack of space, or the reserve has been used.
func (g *Guard) repeatWithReserve(operation func() error) error {
	for {
		if err := operation(); err == nil || !isNoSpace(err) || !g.releaseReserve() {
			return err
		}
	}
}

func isNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

type guardedFS struct {
	vfs.FS
	guard *Guard
}

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }

func (fs guardedFS) openFile(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	if tableFloors[category] > 0 {
		time.Sleep(time.Until(fs.guard.tableRefusedAt.Load().Add(tableRetryDelay)))
	}
	file := &guardedFile{guard: fs.guard, category: category}
	err := file.run(0, func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (fs guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(category, func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

func (fs guardedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(category, func() (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
}

func (fs guardedFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(category, func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldPath, newPath, category) })
}

func (fs guardedFS) MkdirAll(path string, mode os.FileMode) error {
	return fs.guard.repeatWithReserve(func() error { return fs.FS.MkdirAll(path, mode) })
}

func (fs guardedFS) Rename(oldPath, newPath string) error {
	return fs.guard.repeatWithReserve(func() error { return fs.FS.Rename(oldPath, newPath) })
}

type guardedFile struct {
	vfs.File
	guard    *Guard
	category vfs.DiskWriteCategory
}

// run calls operation, which adds up to byteCount bytes, if the floor of the file's category allows that.
func (f *guardedFile) run(byteCount int, operation func() error) error {
	g, floorBytes := f.guard, tableFloors[f.category]
	if f.category == OptionalCategory {
		if err := g.CheckGrowth(); err != nil {
			return err
		}
		return operation()
	}
	if floorBytes == 0 {
		return g.repeatWithReserve(operation)
	}
	if g.GetAvailableBytes()-int64(byteCount) >= floorBytes {
		g.availableBytes.Add(-int64(byteCount)) // A table can outgrow the reserve between two measurements.
		if err := g.repeatWithReserve(operation); !isNoSpace(err) {
			return err
		}
	}
	g.tableRefusedAt.Store(new(time.Now()))
	return errNoRoomForTable
}

func (f *guardedFile) Write(data []byte) (writtenCount int, err error) {
	err = f.run(len(data), func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}

func (f *guardedFile) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = f.run(len(data), func() (err error) {
		writtenCount, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenCount, err
}
