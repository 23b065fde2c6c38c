package repostore

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/parallel"
	"mumble.social/mumble/internal/store"
)

// Until a partition is first published, nothing reads its lists. Their rows have random keys,
// which are the most expensive to insert and to compact, so changes to them are deferred: they are
// appended to their bucket in tableDeferred. Each bucket is later sorted and ingested as a table.
// Invariant: tableEntry has no rows of a deferred bucket, except those of a build that a crash
// interrupted, which the next build replaces. See journal/view-backfill.md.

const (
	// bucketsPerCommand are built concurrently.
	bucketsPerCommand = 16
	// maxRunBytes bounds the changes that one goroutine sorts, and its memory is about twice that. A
	// larger bucket becomes several overlapping tables.
	maxRunBytes = 64 << 20
	// minIngestedBytes is the size below which a bucket is not worth a file and its fsyncs.
	minIngestedBytes = 256 << 10
)

// deferChanges appends encoded changes to a bucket. commandNumber orders those of different commands.
func deferChanges(writer store.Writer, bucket int, commandNumber int64, encoded []byte) {
	if len(encoded) > 0 {
		writer.Set(binary.BigEndian.AppendUint64([]byte{tableDeferred, byte(bucket)}, uint64(commandNumber)), encoded)
	}
}

// buildLists applies the changes of the last deferred buckets, and stops deferring for them.
func (m *Machine) buildLists(tx Transaction) error {
	endBucket := m.metadata.DeferredBuckets
	firstBucket := max(0, endBucket-bucketsPerCommand)
	builders := make([]bucketBuilder, m.countWorkers(endBucket-firstBucket, 1))
	for index := range builders {
		builders[index] = bucketBuilder{tx: tx, branch: tx.NewBranch(), limits: m.limits}
	}
	var startedCount atomic.Int64
	err := parallel.Run(len(builders), func(worker int) error {
		for {
			bucket := firstBucket + int(startedCount.Add(1)) - 1
			if bucket >= endBucket {
				return nil
			}
			if err := builders[worker].buildBucket(bucket); err != nil {
				return err
			}
		}
	})
	if err != nil || firstBucket == endBucket {
		return err
	}
	tx.DeleteRange([]byte{tableDeferred, byte(firstBucket)}, []byte{tableDeferred, byte(endBucket)})
	m.metadata.DeferredBuckets = firstBucket
	return m.saveMetadata(tx)
}

// bucketBuilder belongs to one goroutine.
type bucketBuilder struct {
	tx     Transaction
	branch store.ReadWriter
	limits limits
	sorter listSorter
}

func (b *bucketBuilder) buildBucket(bucket int) error {
	sorter, unreplaced := &b.sorter, getBucketRange(bucket)
	ingestRun := func() error {
		err := b.tx.IngestTable(unreplaced, sorter.writeChanges)
		sorter.encoded, unreplaced = sorter.encoded[:0], nil
		return err
	}
	sorter.encoded = sorter.encoded[:0]
	err := store.Scan(b.branch, store.PrefixBounds([]byte{tableDeferred, byte(bucket)}), func(_, value []byte) error {
		if len(sorter.encoded) >= b.limits.maxRunBytes {
			if err := ingestRun(); err != nil {
				return err
			}
		}
		sorter.encoded = append(sorter.encoded, value...)
		return nil
	})
	switch {
	case err != nil:
		return err
	case unreplaced != nil && len(sorter.encoded) < b.limits.minIngestedBytes:
		return sorter.writeChanges(b.branch)
	}
	return ingestRun()
}

// getBucketRange returns the keys of tableEntry that belong to a bucket.
func getBucketRange(bucket int) *pebble.KeyRange {
	const width = 256 / bucketCount
	return &pebble.KeyRange{Start: []byte{tableEntry, byte(bucket * width)}, End: store.PrefixEnd([]byte{tableEntry, byte(bucket*width + width - 1)})}
}
