package repostore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/wire"
)

const (
	listKeyBytes = 1 + len(listHash{}) + 1
	// bucketCount is the number of ranges into which the first bits of their hash divide the lists.
	bucketCount = 64
	// changesPerWorker is the number of changes that justifies another branch.
	changesPerWorker = 128
	usualChangeBytes = 36
	// A purge changes only a few lists, so one worker has most changes. It divides them among up to
	// maxBranchesPerWorker branches, writesPerBranch at a time, which are committed concurrently.
	writesPerBranch      = 512
	maxBranchesPerWorker = 6
)

// listChange inserts or removes the entry with a key of tableEntry. No command reads that table, so
// changes to it are collected, and written in key order with one operand per count.
type listChange struct {
	key, value          []byte
	isListed, isCounted bool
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

func readListChange(d *wire.Decoder) (change listChange) {
	d.ReadFlags(&change.isListed, &change.isCounted)
	change.key, change.value = d.ViewBytes(), d.ViewBytes()
	return change
}

// listBuffer collects one writer's changes to lists during one command.
type listBuffer struct {
	buckets     [bucketCount]wire.Encoder
	changeCount int
}

func (b *listBuffer) add(change listChange) {
	encoder := &b.buckets[int(change.key[1])*bucketCount/256]
	encoder.PutFlags(change.isListed, change.isCounted)
	encoder.PutBytes(change.key)
	encoder.PutBytes(change.value)
	b.changeCount++
}

// writeLists writes or defers the changes that the command's writers collected, and empties their buffers.
func (m *Machine) writeLists(tx Transaction) error {
	m.writeDocuments(tx)
	changeCount := 0
	for _, w := range m.writers {
		changeCount, w.lists.changeCount = changeCount+w.lists.changeCount, 0
	}
	if changeCount == 0 {
		return nil
	}
	writers := make([]rotatingWriter, m.countWorkers(changeCount, changesPerWorker))
	getBuckets := func(worker int) (first, end int) {
		return bucketCount * worker / len(writers), bucketCount * (worker + 1) / len(writers)
	}
	for worker := range writers {
		first, end := getBuckets(worker)
		for range 1 + min(m.measureChanges(max(first, m.metadata.DeferredBuckets), end)/usualChangeBytes/writesPerBranch, maxBranchesPerWorker-1) {
			writers[worker].branches = append(writers[worker].branches, tx.NewBranch())
		}
	}
	return m.options.Workers.Run(len(writers), func(worker int) error {
		sorter := &m.sorters[worker]
		for bucket, end := getBuckets(worker); bucket < end; bucket++ {
			sorter.encoded = sorter.encoded[:0]
			for _, w := range m.writers {
				encoder := &w.lists.buckets[bucket]
				sorter.encoded, encoder.Buffer = append(sorter.encoded, encoder.Buffer...), encoder.Buffer[:0]
			}
			if bucket < m.metadata.DeferredBuckets {
				deferChanges(&writers[worker], bucket, m.commandNumber, sorter.encoded)
			} else if err := sorter.writeChanges(&writers[worker]); err != nil {
				return err
			}
		}
		return nil
	})
}

// measureChanges returns the size of the collected changes in the buckets [first, end).
func (m *Machine) measureChanges(first, end int) (sizeBytes int) {
	for bucket := first; bucket < end; bucket++ {
		for _, w := range m.writers {
			sizeBytes += len(w.lists.buckets[bucket].Buffer)
		}
	}
	return sizeBytes
}

// rotatingWriter divides writes of distinct keys among branches.
type rotatingWriter struct {
	branches   []store.Writer
	writeCount int
}

func (r *rotatingWriter) selectBranch() store.Writer {
	r.writeCount++
	return r.branches[r.writeCount/writesPerBranch%len(r.branches)]
}

func (r *rotatingWriter) Set(key, value []byte) error { return r.selectBranch().Set(key, value) }
func (r *rotatingWriter) Merge(key, operand []byte) error {
	return r.selectBranch().Merge(key, operand)
}
func (r *rotatingWriter) Delete(key []byte) error { return r.selectBranch().Delete(key) }

// listSorter orders changes by key, and those of one key by time. Its buffers are reused.
type listSorter struct {
	encoded []byte // The changes, oldest first.
	order   []sortItem
	operand []byte
}

// sortItem is pointer-free, and its words decide nearly every comparison.
type sortItem struct {
	hashHigh, hashLow uint64
	indexAndTime      uint64 // The index in the high byte, then the start of the position.
	offset            int    // In listSorter.encoded.
}

func (a *sortItem) hasSameList(b *sortItem) bool {
	return a.hashHigh == b.hashHigh && a.hashLow == b.hashLow && a.indexAndTime>>56 == b.indexAndTime>>56
}

func (s *listSorter) getChange(item *sortItem) listChange {
	return readListChange(wire.NewDecoder(s.encoded[item.offset:]))
}

func (s *listSorter) compareItems(a, b sortItem) int {
	switch {
	case a.hashHigh != b.hashHigh:
		return cmp.Compare(a.hashHigh, b.hashHigh)
	case a.hashLow != b.hashLow:
		return cmp.Compare(a.hashLow, b.hashLow)
	case a.indexAndTime != b.indexAndTime:
		return cmp.Compare(a.indexAndTime, b.indexAndTime)
	}
	return cmp.Or(bytes.Compare(s.getChange(&a).key, s.getChange(&b).key), a.offset-b.offset)
}

func (s *listSorter) sortChanges() error {
	s.order = slices.Grow(s.order[:0], len(s.encoded)/usualChangeBytes)
	for decoder := wire.NewDecoder(s.encoded); !decoder.IsAtEnd(); {
		offset := len(s.encoded) - decoder.Len()
		key := readListChange(decoder).key
		if len(key) < listKeyBytes+sortTimeBytes {
			return cmp.Or(decoder.Err(), wire.ErrMalformed)
		}
		s.order = append(s.order, sortItem{binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[9:]), binary.BigEndian.Uint64(key[17:]), offset})
	}
	slices.SortFunc(s.order, s.compareItems)
	return nil
}

// writeChanges writes each changed count and the last change of each entry, in strictly ascending key order.
func (s *listSorter) writeChanges(writer store.Writer) error {
	if err := s.sortChanges(); err != nil {
		return err
	}
	for order := s.order; len(order) > 0; {
		length := 1
		for length < len(order) && order[length].hasSameList(&order[0]) {
			length++
		}
		if err := s.writeList(writer, order[:length]); err != nil {
			return err
		}
		order = order[length:]
	}
	return nil
}

func (s *listSorter) writeList(writer store.Writer, items []sortItem) (err error) {
	var change listChange
	var delta int64
	for index := range items {
		change = s.getChange(&items[index])
		delta += change.getCountDelta()
	}
	if delta != 0 {
		s.operand = store.AppendCounter(s.operand[:0], delta)
		err = writer.Merge(change.key[:listKeyBytes], s.operand)
	}
	for index := 0; index < len(items) && err == nil; index++ {
		change = s.getChange(&items[index])
		switch next := index + 1; {
		case next < len(items) && items[next].indexAndTime == items[index].indexAndTime && bytes.Equal(s.getChange(&items[next]).key, change.key):
		case change.isListed:
			err = writer.Set(change.key, change.value)
		default:
			err = writer.Delete(change.key)
		}
	}
	return err
}
