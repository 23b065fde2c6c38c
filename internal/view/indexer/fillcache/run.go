package fillcache

import (
	"context"
	"errors"
	"io"
	"time"

	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// pollInterval bounds the changes that a fill has to read after a time without fills.
const pollInterval = 100 * time.Millisecond

// entriesPerSnapshot, with the rest of a bucket, bounds how long the scan for the filter keeps one snapshot open.
const entriesPerSnapshot = 1 << 16

// Snapshot is a member's state at one position of its feed.
type Snapshot interface {
	writeback.Iterable
	io.Closer
}

// OpenFunc returns a member's state, which the caller closes, or an error that wraps
// viewstate.ErrUnavailable if that state may not be served.
type OpenFunc func() (Snapshot, viewstate.FeedPosition, *repostore.Layout, error)

// Run reads the feed while no fill does, and builds the filter of lists whenever the feed has been
// interrupted. It returns nil when ctx is canceled.
func (c *Cache) Run(ctx context.Context, open OpenFunc) error {
	for {
		c.results.prefaultLogs()
		covered, _, err := c.scanBuckets(ctx, open, repostore.ListFilterBuckets)
		if err == nil && !covered.hasAllKeys {
			err = c.buildFilter(ctx, open, covered)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, viewstate.ErrUnavailable) {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return nil
		}
	}
}

// scanBuckets adds the lists of some buckets of the current state to the filter and the counts, from firstBucket on unless
// that is ListFilterBuckets, and reads the feed up to that state. It returns the first bucket that remains.
func (c *Cache) scanBuckets(ctx context.Context, open OpenFunc, firstBucket int) (covered coverage, nextBucket int, err error) {
	snapshot, position, layout, err := open()
	if err != nil {
		return coverage{}, 0, err
	}
	defer snapshot.Close()
	var counts []repostore.ListCount
	if nextBucket = firstBucket; firstBucket < repostore.ListFilterBuckets {
		counts, nextBucket, err = c.versions.keys.AddStored(snapshot, firstBucket, entriesPerSnapshot)
		if err = errors.Join(ctx.Err(), err); err != nil {
			return coverage{}, 0, err
		}
	}
	if covered, err = c.versions.advance(ctx, position, layout); err == nil {
		c.versions.addScannedCounts(covered.restartCount, counts, firstBucket, nextBucket, position.Offset)
	}
	return covered, nextBucket, err
}

// buildFilter scans successive snapshots, all after start. An entry that is listed at or after the
// last of them was either in the snapshot of its bucket, or was added by a change that the feed
// delivered. The store itself would not do: it can show deletions that no position includes yet.
func (c *Cache) buildFilter(ctx context.Context, open OpenFunc, start coverage) (err error) {
	covered := start
	for bucket := 0; bucket < repostore.ListFilterBuckets; {
		if covered, bucket, err = c.scanBuckets(ctx, open, bucket); err != nil {
			return err
		}
	}
	c.versions.markKeysComplete(start.restartCount, covered.last)
	return nil
}
