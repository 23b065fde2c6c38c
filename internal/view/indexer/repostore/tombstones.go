package repostore

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"mumble.social/mumble/internal/storage/writeback"
)

const (
	// maxSkippedPoints is how many tombstones and obsolete versions one page may step over, in
	// about a millisecond, before its range is compacted.
	maxSkippedPoints = 20_000
	// After a compaction, the next one waits compactionPauseFactor times as long as it took.
	compactionPauseFactor = 4
)

type keyRange struct{ start, end []byte }

// scanPage calls visit for each row within bounds until it returns false, and reports the part of
// bounds that it crossed if that part is mostly deleted rows.
func (f *fill) scanPage(bounds *pebble.IterOptions, isDescending bool, visit func(key, value []byte) (bool, error)) error {
	iterator, err := f.snapshot.getRangeIterator(bounds)
	if err != nil {
		return err
	}
	first, next := selectDirection(isDescending)
	var rowCount uint64
	for valid := first(iterator); valid; valid = next(iterator) {
		rowCount++
		if valid, err = visit(iterator.Key(), iterator.Value()); !valid || err != nil {
			break
		}
	}
	f.reportDeletedRange(iterator, bounds, isDescending, rowCount)
	return errors.Join(err, iterator.Error())
}

// reportDeletedRange requests a compaction if iterator has stepped over many more than rowCount rows.
func (f *fill) reportDeletedRange(iterator *writeback.Iterator, bounds *pebble.IterOptions, isDescending bool, rowCount uint64) {
	if iterator.TakeVisitedCount() > rowCount+maxSkippedPoints {
		crossed := keyRange{bounds.LowerBound, bounds.UpperBound}
		if iterator.Valid() && isDescending {
			crossed.start = bytes.Clone(iterator.Key())
		} else if iterator.Valid() {
			crossed.end = newSuccessorKey(iterator.Key())
		}
		select {
		case f.deletedRanges <- crossed:
		default: // The next slow read reports its range again.
		}
	}
}

func selectDirection(isDescending bool) (first, next func(*writeback.Iterator) bool) {
	if isDescending {
		return (*writeback.Iterator).Last, (*writeback.Iterator).Prev
	}
	return (*writeback.Iterator).First, (*writeback.Iterator).Next
}

// CompactDeletedRanges compacts the ranges in which reads step over many deleted rows, until ctx
// is canceled. Other tombstones stay until ordinary compactions reach them.
func (r *Reader) CompactDeletedRanges(ctx context.Context, db *writeback.Store) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case deleted := <-r.deletedRanges:
			start := time.Now()
			if err := db.Compact(ctx, deleted.start, deleted.end); err != nil && ctx.Err() == nil {
				return err
			}
			select {
			case <-ctx.Done():
			case <-time.After(compactionPauseFactor * time.Since(start)):
			}
		}
	}
}
