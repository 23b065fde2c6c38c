package repostore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"mumble.social/mumble/internal/indexer/wire"
	"mumble.social/mumble/internal/store"
)

// Until a partition is first published, nothing reads its lists. Their rows have random keys,
// which are the most expensive to insert and to compact, so changes to them are deferred: they are
// appended to one of a few buckets, by the first bits of the list's hash. Each bucket is later
// sorted and written in key order. See journal/view-backfill.md.

const (
	deferredBucketCount = 64
	// bucketsPerRound are sorted concurrently. Each contributes at most about maxBucketBytes to one
	// round, which bounds its memory; a larger bucket takes several rounds.
	bucketsPerRound = 4
	maxBucketBytes  = 16 << 20
	// minBuildBytes is the work after which a command starts no further round.
	minBuildBytes = 1 << 20
	listKeyBytes  = 1 + len(listHash{}) + 1
)

// deferredWriter collects the deferred changes of one command.
type deferredWriter struct {
	buckets [deferredBucketCount]wire.Encoder
}

func findBucket(entryKey []byte) int { return int(entryKey[1]) * deferredBucketCount / 256 }

func (d *deferredWriter) add(change listChange) {
	encoder := &d.buckets[findBucket(change.key)]
	encoder.PutFlags(change.isListed, change.isCounted)
	encoder.PutBytes(change.key)
	encoder.PutBytes(change.value)
}

// flush stores the collected changes, under a number above that of all earlier calls.
func (d *deferredWriter) flush(tx Transaction, commandNumber int64) {
	for bucket := range d.buckets {
		if encoder := &d.buckets[bucket]; len(encoder.Buffer) > 0 {
			tx.Set(binary.BigEndian.AppendUint64([]byte{tableDeferred, byte(bucket)}, uint64(commandNumber)), encoder.Buffer)
			encoder.Buffer = encoder.Buffer[:0]
		}
	}
}

// listChange inserts or removes the entry with a key of tableEntry.
type listChange struct {
	key, value          []byte
	isListed, isCounted bool
}

// sortedRun is the oldest part of one bucket.
type sortedRun struct {
	rows       [][]byte
	endKey     []byte // Above the keys of rows.
	sizeBytes  int
	isComplete bool // rows are the whole bucket.
	changes    []listChange
	order      []sortItem
}

// sortItem is small and pointer-free, and its prefix decides most comparisons.
type sortItem struct {
	prefix uint64
	index  int
}

// buildLists applies deferred changes, and stops deferring for each bucket that becomes empty.
func (m *Machine) buildLists(tx Transaction) error {
	for builtBytes := 0; m.metadata.DeferredBuckets > 0 && builtBytes < m.budget*minBuildBytes/commandBudget; {
		firstBucket := m.metadata.DeferredBuckets - bucketsPerRound
		var runs [bucketsPerRound]sortedRun
		for index := range runs {
			if err := runs[index].read(tx, firstBucket+index, m.budget*maxBucketBytes/commandBudget); err != nil {
				return err
			}
		}
		if err := runInParallel(len(runs), 1, func(index int) error { return runs[index].sort() }); err != nil {
			return err
		}
		isComplete := true
		for index := range runs {
			run := &runs[index]
			if run.write(tx); run.endKey != nil {
				tx.DeleteRange([]byte{tableDeferred, byte(firstBucket + index)}, run.endKey)
			}
			builtBytes, isComplete = builtBytes+run.sizeBytes, isComplete && run.isComplete
		}
		if isComplete {
			m.metadata.DeferredBuckets = firstBucket
		}
	}
	return m.saveMetadata(tx)
}

func (r *sortedRun) read(reader store.Iterable, bucket, maxBytes int) error {
	r.isComplete = true
	return store.Scan(reader, store.PrefixBounds([]byte{tableDeferred, byte(bucket)}), func(key, value []byte) error {
		if r.sizeBytes >= maxBytes {
			r.isComplete = false
			return store.ErrStopScan
		}
		r.rows, r.sizeBytes = append(r.rows, bytes.Clone(value)), r.sizeBytes+len(value)
		r.endKey = append(append(r.endKey[:0], key...), 0)
		return nil
	})
}

// sort orders the changes by key, and those of one key by time.
func (r *sortedRun) sort() error {
	const usualChangeBytes = 36
	r.changes, r.order = make([]listChange, 0, r.sizeBytes/usualChangeBytes), make([]sortItem, 0, r.sizeBytes/usualChangeBytes)
	for _, row := range r.rows {
		for decoder := wire.NewDecoder(row); !decoder.IsAtEnd(); {
			var change listChange
			decoder.ReadFlags(&change.isListed, &change.isCounted)
			change.key, change.value = decoder.ViewBytes(), decoder.ViewBytes()
			if err := decoder.Err(); err != nil {
				return err
			}
			r.order = append(r.order, sortItem{binary.BigEndian.Uint64(change.key[1:]), len(r.changes)})
			r.changes = append(r.changes, change)
		}
	}
	slices.SortFunc(r.order, func(a, b sortItem) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(bytes.Compare(r.changes[a.index].key, r.changes[b.index].key), a.index-b.index)
	})
	return nil
}

// write adds to each list's count once, and then applies the list's changes.
func (r *sortedRun) write(tx Transaction) {
	var operand []byte
	for order := r.order; len(order) > 0; {
		listKey := r.changes[order[0].index].key[:listKeyBytes]
		length, delta := 0, int64(0)
		for ; length < len(order) && bytes.HasPrefix(r.changes[order[length].index].key, listKey); length++ {
			delta += r.changes[order[length].index].getCountDelta()
		}
		if delta != 0 {
			operand = store.AppendCounter(operand[:0], delta)
			tx.Merge(listKey, operand)
		}
		for _, item := range order[:length] {
			r.changes[item.index].writeEntry(tx)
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

func (c *listChange) writeEntry(tx Transaction) {
	if c.isListed {
		tx.Set(c.key, c.value)
	} else {
		tx.Delete(c.key)
	}
}
