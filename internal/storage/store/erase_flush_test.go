package store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRewriteRangesEndsWithItsContextWhileFlushesAreRefused(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var hasSpace atomic.Bool
	db, err := Open(Options{FS: vfs.NewMem(), Dir: "store", DisableWAL: true, BeforeFlush: func() error {
		if hasSpace.Load() {
			return nil
		}
		cancel()
		time.Sleep(time.Millisecond) // Pebble repeats the flush at once.
		return pebble.ErrCancelledCompaction
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	defer hasSpace.Store(true)
	if err := db.Set([]byte("key"), nil, pebble.NoSync); err != nil {
		t.Fatal(err)
	}
	if err := RewriteRanges(ctx, db, []pebble.KeyRange{{Start: []byte("a"), End: []byte("z")}}); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected context.Canceled", err)
	}
}
