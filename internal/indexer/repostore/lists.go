package repostore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"mumble.social/mumble/internal/indexer/wire"
	"mumble.social/mumble/internal/store"
)

const listKeyBytes = 1 + len(listHash{}) + 1

// listChange inserts or removes the entry with a key of tableEntry. No command reads that table, so
// changes to it are collected, and written in key order with one operand per count.
type listChange struct {
	key, value          []byte
	isListed, isCounted bool
}

func putListChange(e *wire.Encoder, change listChange) {
	e.PutFlags(change.isListed, change.isCounted)
	e.PutBytes(change.key)
	e.PutBytes(change.value)
}

// listSorter orders changes by key, and those of one key by time. Its buffers are reused.
type listSorter struct {
	changes []listChange
	order   []sortItem
	operand []byte
}

// sortItem is small and pointer-free, and its prefix decides most comparisons.
type sortItem struct {
	prefix uint64
	index  int
}

// sortChanges replaces the sorter's changes with those that putListChange wrote to encoded.
func (s *listSorter) sortChanges(encoded []byte) error {
	const usualChangeBytes = 36
	s.changes, s.order = slices.Grow(s.changes[:0], len(encoded)/usualChangeBytes), slices.Grow(s.order[:0], len(encoded)/usualChangeBytes)
	for decoder := wire.NewDecoder(encoded); !decoder.IsAtEnd(); {
		var change listChange
		decoder.ReadFlags(&change.isListed, &change.isCounted)
		change.key, change.value = decoder.ViewBytes(), decoder.ViewBytes()
		if err := decoder.Err(); err != nil {
			return err
		}
		s.order = append(s.order, sortItem{binary.BigEndian.Uint64(change.key[1:]), len(s.changes)})
		s.changes = append(s.changes, change)
	}
	slices.SortFunc(s.order, func(a, b sortItem) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(bytes.Compare(s.changes[a.index].key, s.changes[b.index].key), a.index-b.index)
	})
	return nil
}

// writeChanges adds to each list's count once, and then applies the list's changes.
func (s *listSorter) writeChanges(tx Transaction) {
	for order := s.order; len(order) > 0; {
		listKey := s.changes[order[0].index].key[:listKeyBytes]
		length, delta := 0, int64(0)
		for ; length < len(order) && bytes.HasPrefix(s.changes[order[length].index].key, listKey); length++ {
			delta += s.changes[order[length].index].getCountDelta()
		}
		if delta != 0 {
			s.operand = store.AppendCounter(s.operand[:0], delta)
			tx.Merge(listKey, s.operand)
		}
		for _, item := range order[:length] {
			if change := &s.changes[item.index]; change.isListed {
				tx.Set(change.key, change.value)
			} else {
				tx.Delete(change.key)
			}
		}
		order = order[length:]
	}
}

func (c *listChange) getCountDelta() int64 {
	switch {
	case !c.isCounted:
		return 0
	case c.isListed:
		return 1
	}
	return -1
}
