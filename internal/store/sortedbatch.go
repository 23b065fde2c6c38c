package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// minSortedWrites is the batch size below which neighboring keys share too little of their search to repay sorting.
const minSortedWrites = 256

type pointWrite struct {
	key, value []byte
	kind       pebble.InternalKeyKind
	order      int32
}

// SortedCommitter commits batches with their writes in key order. Inserting into a large memtable is bound by cache
// misses, and consecutive keys share most of their search path. The zero value is ready; it is not safe for
// concurrent use.
type SortedCommitter struct {
	writes []pointWrite
}

// Commit has the effect of batch.Commit(pebble.NoSync).
func (c *SortedCommitter) Commit(db *pebble.DB, batch *pebble.Batch) error {
	defer func() {
		clear(c.writes)
		c.writes = c.writes[:0]
	}()
	if batch.Count() < minSortedWrites || !c.collectPointWrites(batch) {
		return batch.Commit(pebble.NoSync)
	}
	slices.SortFunc(c.writes, func(a, b pointWrite) int {
		return cmp.Or(bytes.Compare(a.key, b.key), int(a.order-b.order))
	})
	sorted := db.NewBatchWithSize(batch.Len())
	defer sorted.Close()
	for _, write := range c.writes {
		var err error
		switch write.kind {
		case pebble.InternalKeyKindSet:
			err = sorted.Set(write.key, write.value, nil)
		case pebble.InternalKeyKindMerge:
			err = sorted.Merge(write.key, write.value, nil)
		default:
			err = sorted.Delete(write.key, nil)
		}
		if err != nil {
			return err
		}
	}
	return sorted.Commit(pebble.NoSync)
}

// collectPointWrites returns false if the batch has any other operation, whose order relative to other keys matters.
func (c *SortedCommitter) collectPointWrites(batch *pebble.Batch) bool {
	reader := batch.Reader()
	for order := range int32(batch.Count()) {
		kind, key, value, _, err := reader.Next()
		isPoint := kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindMerge || kind == pebble.InternalKeyKindDelete
		if err != nil || !isPoint {
			return false
		}
		c.writes = append(c.writes, pointWrite{key: key, value: value, kind: kind, order: order})
	}
	return true
}
