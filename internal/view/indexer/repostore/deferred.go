package repostore

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
)

// Until a partition is first published, nothing reads its lists. Their rows have random keys,
// which are the most expensive to insert and to compact, so changes to them are deferred: they are
// appended to their bucket in tableDeferred. Each bucket is later sorted and ingested as a table.
// Invariant: tableEntry has no rows of a deferred bucket, except those of a build that a crash
// interrupted, which the next build replaces. See journal/decisions/view-backfill.md.

const (
	// bucketsPerCommand are built concurrently.
	bucketsPerCommand = 32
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

// buildLists writes the lists and bundles of the last deferred buckets, and stops deferring for them.
func (m *Machine) buildLists(tx Transaction) error {
	endBucket := m.metadata.DeferredBuckets
	firstBucket := max(0, endBucket-bucketsPerCommand)
	builders := make([]bucketBuilder, m.countWorkers(endBucket-firstBucket, 1))
	for index := range builders {
		builders[index] = bucketBuilder{tx: tx, branch: tx.NewBranch(), limits: m.limits, expander: m.newExpander()}
	}
	var startedCount atomic.Int64
	err := m.options.Workers.Run(len(builders), func(worker int) error {
		for {
			bucket := firstBucket + int(startedCount.Add(1)) - 1
			if bucket >= endBucket {
				return nil
			}
			if err := errors.Join(builders[worker].buildEntries(bucket), builders[worker].buildBundles(bucket)); err != nil {
				return err
			}
		}
	})
	if err != nil || firstBucket == endBucket {
		return err
	}
	tx.DeleteRange([]byte{tableDeferred, byte(firstBucket)}, []byte{tableDeferred, byte(endBucket)})
	bundlePrefix := []byte{tableBundle, compact.PLCTag}
	tx.DeleteRange(getBucketRange(bundlePrefix, firstBucket).Start, getBucketRange(bundlePrefix, endBucket-1).End)
	m.metadata.DeferredBuckets = firstBucket
	return m.saveMetadata(tx)
}

// ReclaimDeferred compacts the deleted bundles and deferred changes after each publication, until
// ctx is canceled. They are as large as the rows that they became, and Pebble would keep up to
// half of them until later writes cause compactions there.
func (m *Machine) ReclaimDeferred(ctx context.Context, db *writeback.Store) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-m.publishSignal:
		}
		for _, table := range []byte{tableBundle, tableDeferred} {
			if err := db.Compact(ctx, []byte{table}, []byte{table, 0xff}); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
}

// bucketBuilder belongs to one goroutine.
type bucketBuilder struct {
	tx       Transaction
	branch   writeback.ReadWriter
	limits   limits
	expander bundleExpander
	sorter   listSorter
}

func (b *bucketBuilder) buildEntries(bucket int) error {
	sorter, unreplaced := &b.sorter, getBucketRange([]byte{tableEntry}, bucket)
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

// getBucketRange returns the keys that start with prefix, and whose next byte belongs to a bucket.
func getBucketRange(prefix []byte, bucket int) *pebble.KeyRange {
	const width = 256 / bucketCount
	prefix = slices.Clip(prefix)
	return &pebble.KeyRange{Start: append(prefix, byte(bucket*width)), End: store.PrefixEnd(append(prefix, byte(bucket*width+width-1)))}
}
