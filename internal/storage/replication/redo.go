package replication

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// redoPrefix starts the keys in which release 68e91c97 stored the branches of a transaction before it committed them one
// by one. Each value is a Pebble batch, which also deletes its key.
var redoPrefix = []byte{ReservedPrefix, 'r'}

// redoBranches completes the transaction that the last flush before a crash divided, if there is one.
func redoBranches(db *pebble.DB) error {
	return store.Scan(db, store.PrefixBounds(redoPrefix), func(key, encoded []byte) error {
		branch := db.NewBatch()
		defer branch.Close()
		if err := branch.SetRepr(bytes.Clone(encoded)); err != nil {
			return fmt.Errorf("decode redo record %x: %w", key, err)
		}
		return branch.Commit(pebble.NoSync)
	})
}
