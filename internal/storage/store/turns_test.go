package store

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/scheduler"
)

func TestCompactionWaitsForATurnAndAFlushDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		processors := scheduler.New(1)
		fs := NewPebbleOptions(Options{FS: vfs.NewMem(), CompactionScheduler: processors}).FS
		read, _ := processors.Acquire(t.Context(), scheduler.Key{Class: scheduler.Read})
		results := make(chan error, 3)
		for name, category := range map[string]vfs.DiskWriteCategory{"flush": flushCategory, "first": compactionCategory, "second": compactionCategory} {
			go func() {
				file, err := fs.Create(name, category)
				if err == nil {
					_, err = file.Write([]byte("block"))
					err = errors.Join(err, file.Close())
				}
				results <- err
			}()
		}
		if synctest.Wait(); len(results) != 1 {
			t.Errorf("%d tables were written during the read, expected only the flush", len(results))
		}
		read.Release()
		if synctest.Wait(); len(results) != 3 {
			t.Errorf("%d tables were written after the read, expected 3", len(results))
		}
		if err := errors.Join(<-results, <-results, <-results); err != nil {
			t.Error(err)
		}
	})
}
