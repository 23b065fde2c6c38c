package repostore

import (
	"bytes"
	"cmp"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
)

// duplicateTable is tableDuplicate for the open account. Removals share one iterator, because opening
// one costs many times as much as a seek.
type duplicateTable struct {
	iterator *writeback.Iterator // Nil until a removal needs it, and after each insertion.
	// deletedKeys has the rows that were deleted since iterator was opened, which it still shows.
	deletedKeys map[string]bool
}

func (t *duplicateTable) insert(tx store.Writer, key []byte) {
	t.close()
	tx.Set(key, nil)
}

// removeFirst deletes the first row at or above start that has prefix, and returns its key, or nil.
func (t *duplicateTable) removeFirst(tx writeback.ReadWriter, prefix, start []byte) (key []byte, err error) {
	if t.iterator == nil {
		if t.iterator, err = tx.NewIter(nil); err != nil {
			return nil, err
		}
		t.deletedKeys = make(map[string]bool)
	}
	t.iterator.SetBounds(start, store.PrefixEnd(prefix))
	for isValid := t.iterator.First(); isValid; isValid = t.iterator.Next() {
		if !t.deletedKeys[string(t.iterator.Key())] {
			key = bytes.Clone(t.iterator.Key())
			t.deletedKeys[string(key)] = true
			return key, cmp.Or(tx.Delete(key), t.iterator.Error())
		}
	}
	return nil, t.iterator.Error()
}

func (t *duplicateTable) close() {
	if t.iterator != nil {
		_ = t.iterator.Close() // removeFirst has returned its error.
		*t = duplicateTable{}
	}
}
