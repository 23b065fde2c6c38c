package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sort"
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

// RewriteRanges removes the deleted values in ranges from the disk. On return, the store uses none of the files that
// could have such a value.
func RewriteRanges(ctx context.Context, db *pebble.DB, ranges []pebble.KeyRange) error {
	ranges = mergeRanges(ranges)
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done(): // A flush waits for as long as the disk is full.
		return ctx.Err()
	}
	tables, err := listTables(db)
	affectedFiles := make(map[uint64]bool)
	for _, table := range tables {
		// The file of a virtual table, which an ingestion leaves, also has keys outside of the table's bounds.
		if table.Virtual || overlapsAny(ranges, getTableRange(table)) {
			affectedFiles[uint64(table.BackingSSTNum)] = true
		}
	}
	// A compaction can move a table instead of rewriting it, so the result is checked.
	for err == nil && len(ranges) > 0 {
		if err = compactRanges(ctx, db, ranges); err != nil {
			break
		}
		tables, err = listTables(db)
		ranges = nil
		for _, table := range tables {
			if affectedFiles[uint64(table.BackingSSTNum)] {
				ranges = append(ranges, getTableRange(table))
			}
		}
		ranges = mergeRanges(ranges)
	}
	return err
}

func listTables(db *pebble.DB) ([]pebble.SSTableInfo, error) {
	levels, err := db.SSTables()
	return slices.Concat(levels...), err
}

// getTableRange returns a range that is slightly wider than table.
func getTableRange(table pebble.SSTableInfo) pebble.KeyRange {
	return pebble.KeyRange{Start: table.Smallest.UserKey, End: slices.Concat(table.Largest.UserKey, []byte{1})}
}

// overlapsAny requires a result of mergeRanges.
func overlapsAny(ranges []pebble.KeyRange, span pebble.KeyRange) bool {
	index := sort.Search(len(ranges), func(index int) bool { return bytes.Compare(ranges[index].End, span.Start) > 0 })
	return index < len(ranges) && bytes.Compare(ranges[index].Start, span.End) < 0
}

func compactRanges(ctx context.Context, db *pebble.DB, ranges []pebble.KeyRange) error {
	// A table can hold a value beside its tombstone, and Pebble rewrites a table only if a newer one overlaps it.
	for _, span := range ranges {
		first, last := makeUnusedKey(makeKeyBefore(span.Start)), makeUnusedKey(makeKeyBefore(span.End))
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
