package store

import (
	"bufio"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/scheduler"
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
	// If processors is set, the file holds a turn between its writes, except while it waits for the disk. Pebble hands each
	// block to the writing goroutine without a queue, so the compaction that produces them pauses with it.
	processors *scheduler.Scheduler
	turn       scheduler.Ticket
}

func newTableFile(file vfs.File, processors *scheduler.Scheduler) *tableFile {
	return &tableFile{File: file, buffer: bufio.NewWriterSize(file, tableWriteBytes), processors: processors}
}

func (f *tableFile) Write(data []byte) (int, error) {
	if f.unsyncedBytes >= tableSyncBytes {
		f.endTurn()
		if err := durable.SyncData(f.File); err != nil { // The buffer stays, so that writes remain aligned.
			return 0, err
		}
		f.unsyncedBytes = 0
	}
	if err := f.waitForTurn(); err != nil {
		return 0, err
	}
	f.unsyncedBytes += len(data)
	return f.buffer.Write(data)
}

func (f *tableFile) waitForTurn() (err error) {
	if f.processors != nil && f.turn == (scheduler.Ticket{}) {
		f.turn, err = f.processors.Acquire(context.Background(), scheduler.Key{Class: scheduler.Live, Tenant: "compaction"})
		return err
	}
	return f.turn.Yield(context.Background())
}

func (f *tableFile) endTurn() {
	f.turn.Release()
	f.turn = scheduler.Ticket{}
}

func (f *tableFile) flushBuffer() error {
	f.endTurn()
	return f.buffer.Flush()
}

// SyncTo does nothing, because Write syncs.
func (f *tableFile) SyncTo(int64) (isDurable bool, err error) { return false, nil }

func (f *tableFile) SyncData() error { return errors.Join(f.flushBuffer(), f.File.SyncData()) }
func (f *tableFile) Sync() error     { return errors.Join(f.flushBuffer(), f.File.Sync()) }
func (f *tableFile) Close() error    { return errors.Join(f.flushBuffer(), f.File.Close()) }
