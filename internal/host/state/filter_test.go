package state

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/store"
)

// The first tables have no filter. Later ones hide rows with point and range deletions.
func TestTableFiltersKeepEveryRowAndDeletion(t *testing.T) {
	const storageCount, roundCount, flushesPerRound = 40, 3, 12
	fs, random, expected := vfs.NewMem(), rand.New(rand.NewPCG(1, 2)), make(map[string]bool)
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for round := range roundCount {
		options := store.Options{FS: fs, Dir: "store"}
		if round > 0 {
			options.Tune = TuneStore
		}
		db, err := store.Open(options)
		requireNoError(err)
		for range flushesPerRound {
			for range 15 {
				id := StorageID(random.IntN(storageCount))
				switch key, choice := id.RecordKey(fmt.Sprint(random.IntN(4))), random.IntN(10); {
				case choice == 0:
					requireNoError(db.DeleteRange(id.Prefix(), store.PrefixEnd(id.Prefix()), nil))
					maps.DeleteFunc(expected, func(key string, _ bool) bool { return strings.HasPrefix(key, string(id.Prefix())) })
				case choice < 4:
					requireNoError(db.Delete(key, nil))
					delete(expected, string(key))
				default:
					requireNoError(db.Set(key, present, nil))
					expected[string(key)] = true
				}
			}
			requireNoError(db.Flush())
			var actual []string
			for id := range StorageID(storageCount) {
				bounds := store.PrefixBounds(id.Prefix())
				bounds.PointKeyFilters = id.NewTableFilters()
				requireNoError(store.Scan(db, bounds, func(key, _ []byte) error {
					actual = append(actual, string(key))
					return nil
				}))
			}
			if keys := slices.Sorted(maps.Keys(expected)); !slices.Equal(actual, keys) {
				t.Fatalf("round %d: keys = %q, expected %q", round, actual, keys)
			}
		}
		requireNoError(db.Close())
	}
}

func TestTableFilterSkipsTableWithoutStorage(t *testing.T) {
	db, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "store", Tune: TuneStore})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := errors.Join(db.Set(StorageID(1).RecordKey("a"), present, nil), db.Flush()); err != nil {
		t.Fatal(err)
	}
	// Without bounds, only the filter can hide the row.
	for id, expected := range map[StorageID]bool{1: true, 2: false} {
		iterator, err := db.NewIter(&pebble.IterOptions{PointKeyFilters: id.NewTableFilters()})
		if err != nil {
			t.Fatal(err)
		}
		if found := iterator.First(); found != expected || iterator.Close() != nil {
			t.Errorf("the filter of storage %d: found = %v, expected %v", id, found, expected)
		}
	}
}
