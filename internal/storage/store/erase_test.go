package store_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

func TestRewriteRangesRemovesADeletedValueFromEveryTable(t *testing.T) {
	key := []byte("m")
	compactAll := func(db *pebble.DB) error { return db.Compact(t.Context(), []byte("a"), []byte("zz"), false) }
	for name, deleteKey := range map[string]func(*pebble.DB) error{
		"tombstone in the memtable": func(db *pebble.DB) error {
			return errors.Join(compactAll(db), db.Delete(key, pebble.NoSync))
		},
		"tombstone beside the value": func(db *pebble.DB) error {
			snapshot := db.NewSnapshot()
			return errors.Join(db.Delete(key, pebble.NoSync), compactAll(db), snapshot.Close())
		},
		"value outside of the virtual tables of its file": func(db *pebble.DB) error {
			return errors.Join(compactAll(db), db.Excise(t.Context(), pebble.KeyRange{Start: []byte("k"), End: []byte("p")}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory, text := t.TempDir(), []byte(rand.Text())
			db, err := store.Open(store.Options{Dir: directory, DisableWAL: true, Tune: store.DisableCompression})
			if err != nil {
				t.Fatal(err)
			}
			for index := range 60 {
				err = errors.Join(err, db.Set(fmt.Appendf(nil, "%c%d", "az"[index%2], index), []byte("kept"), pebble.NoSync))
			}
			err = errors.Join(err, db.Set(key, text, pebble.NoSync), deleteKey(db))
			err = errors.Join(err, store.RewriteRanges(t.Context(), db, []pebble.KeyRange{{Start: key, End: []byte("n")}}))
			keptCount := 0
			err = errors.Join(err, store.Scan(db, nil, func(_, _ []byte) error { keptCount++; return nil }), db.Close())
			if err != nil || keptCount != 60 {
				t.Fatalf("the store has %d rows, error = %v, expected 60", keptCount, err)
			}
			paths, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
			for _, path := range paths {
				if content, _ := os.ReadFile(path); bytes.Contains(content, text) {
					t.Errorf("%s has the deleted value", path)
				}
			}
		})
	}
}
