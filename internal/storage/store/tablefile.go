package store

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// tableSyncBytes bounds how much of one table a log's fsync can find ahead of it in the disk's write cache.
	tableSyncBytes = 2 << 20
	// tableWriteBytes lets the kernel allocate the page cache in large pieces. Pebble writes each block by itself.
	tableWriteBytes = 256 << 10
)

// tableFile is a table that is written no faster than the disk makes it durable. Pebble only starts the writeback of
// its tables, which a write cache or a hypervisor absorbs at any rate, and the next fsync of any file waits for all of it.
type tableFile struct {
	vfs.File
	buffer        *bufio.Writer
	unsyncedBytes int
}

func newTableFile(file vfs.File) *tableFile {
	return &tableFile{File: file, buffer: bufio.NewWriterSize(file, tableWriteBytes)}
}

func (f *tableFile) Write(data []byte) (int, error) {
	if f.unsyncedBytes >= tableSyncBytes {
		if err := SyncData(f.File); err != nil { // The buffer stays, so that writes remain aligned.
			return 0, err
		}
		f.unsyncedBytes = 0
	}
	f.unsyncedBytes += len(data)
	return f.buffer.Write(data)
}

// SyncTo does nothing, because Write syncs.
func (f *tableFile) SyncTo(int64) (isDurable bool, err error) { return false, nil }

func (f *tableFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f *tableFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *tableFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }
