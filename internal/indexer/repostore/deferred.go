package repostore

import (
	"encoding/binary"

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
)

// listWriter collects the changes to lists of one command.
type listWriter struct {
	deferredBuckets int // Metadata.DeferredBuckets.
	deferred        [deferredBucketCount]wire.Encoder
	immediate       wire.Encoder
	sorter          listSorter
}

func (w *listWriter) add(change listChange) {
	if bucket := int(change.key[1]) * deferredBucketCount / 256; bucket < w.deferredBuckets {
		putListChange(&w.deferred[bucket], change)
	} else {
		putListChange(&w.immediate, change)
	}
}

// flush writes the collected changes. commandNumber orders the deferred ones of different commands.
func (w *listWriter) flush(tx Transaction, commandNumber int64) error {
	for bucket := range w.deferredBuckets {
		if encoder := &w.deferred[bucket]; len(encoder.Buffer) > 0 {
			tx.Set(binary.BigEndian.AppendUint64([]byte{tableDeferred, byte(bucket)}, uint64(commandNumber)), encoder.Buffer)
			encoder.Buffer = encoder.Buffer[:0]
		}
	}
	if err := w.sorter.sortChanges(w.immediate.Buffer); err != nil {
		return err
	}
	w.sorter.writeChanges(tx)
	w.immediate.Buffer = w.immediate.Buffer[:0]
	return nil
}

// bucketRun is the oldest part of one bucket.
type bucketRun struct {
	listSorter
	encoded    []byte
	endKey     []byte // Above the keys of its rows, or nil if it has none.
	isComplete bool   // It is the whole bucket.
}

// buildLists applies deferred changes, and stops deferring for each bucket that becomes empty.
func (m *Machine) buildLists(tx Transaction) error {
	for builtBytes := 0; m.metadata.DeferredBuckets > 0 && builtBytes < m.budget*minBuildBytes/commandBudget; {
		firstBucket := m.metadata.DeferredBuckets - bucketsPerRound
		var runs [bucketsPerRound]bucketRun
		for index := range runs {
			if err := runs[index].read(tx, firstBucket+index, m.budget*maxBucketBytes/commandBudget); err != nil {
				return err
			}
		}
		if err := runInParallel(len(runs), 1, func(index int) error { return runs[index].sortChanges(runs[index].encoded) }); err != nil {
			return err
		}
		isComplete := true
		for index := range runs {
			run := &runs[index]
			if run.writeChanges(tx); run.endKey != nil {
				tx.DeleteRange([]byte{tableDeferred, byte(firstBucket + index)}, run.endKey)
			}
			builtBytes, isComplete = builtBytes+len(run.encoded), isComplete && run.isComplete
		}
		if isComplete {
			m.metadata.DeferredBuckets = firstBucket
		}
	}
	return m.saveMetadata(tx)
}

func (r *bucketRun) read(reader store.Iterable, bucket, maxBytes int) error {
	r.isComplete = true
	return store.Scan(reader, store.PrefixBounds([]byte{tableDeferred, byte(bucket)}), func(key, value []byte) error {
		if len(r.encoded) >= maxBytes {
			r.isComplete = false
			return store.ErrStopScan
		}
		r.encoded, r.endKey = append(r.encoded, value...), append(append(r.endKey[:0], key...), 0)
		return nil
	})
}
