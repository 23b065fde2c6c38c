package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const snapshotPollInterval = 100 * time.Millisecond

// WaitForOpenSnapshots returns once no open snapshot precedes the writes committed so far.
// A compaction keeps what such a snapshot can read.
func WaitForOpenSnapshots(ctx context.Context, db *pebble.DB) error {
	batch := db.NewBatch()
	defer batch.Close()
	if err := errors.Join(batch.Delete(makeUnusedKey([]byte{0xff}), nil), batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	for {
		if snapshots := db.Metrics().Snapshots; snapshots.Count == 0 || snapshots.EarliestSeqNum >= batch.SeqNum() {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(snapshotPollInterval):
		}
	}
}

// RewriteRanges compacts the tables that overlap ranges, which removes their deleted values from the disk.
func RewriteRanges(ctx context.Context, db *pebble.DB, ranges []pebble.KeyRange) error {
	ranges = mergeRanges(ranges)
	// A table can hold a value beside its tombstone, and Pebble rewrites a table only if a newer one overlaps it.
	for _, span := range ranges {
		first, last := makeUnusedKey(span.Start), makeUnusedKey(makeKeyBefore(span.End))
		if err := errors.Join(db.Delete(first, pebble.NoSync), db.Delete(last, pebble.NoSync)); err != nil {
			return err
		}
	}
	for _, span := range ranges {
		if err := db.Compact(ctx, span.Start, span.End, false); err != nil {
			return err
		}
	}
	return nil
}

// mergeRanges sorts ranges, joins those that overlap and drops empty ones.
func mergeRanges(ranges []pebble.KeyRange) (merged []pebble.KeyRange) {
	slices.SortFunc(ranges, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range ranges {
		switch last := len(merged) - 1; {
		case bytes.Compare(span.Start, span.End) >= 0:
		case last < 0 || bytes.Compare(span.Start, merged[last].End) > 0:
			merged = append(merged, span)
		case bytes.Compare(span.End, merged[last].End) > 0:
			merged[last].End = span.End
		}
	}
	return merged
}

// makeUnusedKey appends 128 random bits to prefix.
func makeUnusedKey(prefix []byte) []byte {
	return slices.Concat(prefix, []byte{0}, []byte(rand.Text()))
}

// makeKeyBefore returns a prefix whose keys are slightly below end.
func makeKeyBefore(end []byte) []byte {
	prefix := bytes.Clone(bytes.TrimRight(end, "\x00"))
	if len(prefix) == 0 {
		return nil
	}
	prefix[len(prefix)-1]--
	return append(prefix, 0xff)
}
