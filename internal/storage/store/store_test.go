package store_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/store"
)

func openStore(t *testing.T, options store.Options) *pebble.DB {
	t.Helper()
	options.FS, options.Dir = vfs.NewMem(), "/data/store"
	db, err := store.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func TestCounterEqualsSumAcrossFlushesAndCompactions(t *testing.T) {
	db, random, key := openStore(t, store.Options{}), rand.New(rand.NewPCG(1, 2)), []byte("k")
	var expected int64
	for step := range 2000 {
		var err error
		switch delta := random.Int64N(3) - 1; random.IntN(20) {
		case 0:
			err = db.Flush()
		case 1:
			err = db.Compact(t.Context(), key, store.PrefixEnd(key), false)
		case 2:
			expected, err = 0, db.Delete(key, pebble.NoSync)
		case 3:
			expected, err = 1, db.Set(key, store.AppendCounter(nil, 1), pebble.NoSync)
		default:
			expected, err = expected+delta, db.Merge(key, store.AppendCounter(nil, delta), pebble.NoSync)
		}
		var count int64
		_, viewErr := store.View(db, key, func(value []byte) (err error) {
			count, err = store.ParseCounter(value)
			return err
		})
		if err = errors.Join(err, viewErr); err != nil || count != expected {
			t.Fatalf("step %d: count = %d, error %v, expected %d", step, count, err, expected)
		}
	}
}

func TestScanVisitsOnlyThePrefix(t *testing.T) {
	db := openStore(t, store.Options{})
	for _, key := range []string{"a", "a\xff", "a\xff\xff", "a\xff\xffz", "b"} {
		if err := db.Set([]byte(key), nil, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	var keys []string
	err := store.Scan(db, store.PrefixBounds([]byte("a\xff")), func(key, _ []byte) error {
		keys = append(keys, string(bytes.Clone(key)))
		return nil
	})
	if expected := []string{"a\xff", "a\xff\xff", "a\xff\xffz"}; err != nil || !slices.Equal(keys, expected) {
		t.Fatalf("keys = %q, error %v, expected %q", keys, err, expected)
	}
}

// The hook depends on the name of a Pebble write category, which an upgrade could change.
func TestBeforeFlushRunsOnEachFlush(t *testing.T) {
	callCount := 0
	db := openStore(t, store.Options{DisableWAL: true, BeforeFlush: func() error {
		callCount++
		return nil
	}})
	if err := errors.Join(db.Set([]byte("k"), nil, pebble.NoSync), db.Flush()); err != nil || callCount != 1 {
		t.Fatalf("BeforeFlush ran %d times, error %v, expected once", callCount, err)
	}
}
