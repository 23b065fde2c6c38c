package changestream

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

// feedSeeker is implemented by every partition of a view.
type feedSeeker interface {
	// SeekFeed returns the last retained position before any change whose Time is at least unixMicroseconds.
	SeekFeed(ctx context.Context, unixMicroseconds int64) (viewstate.SeekResult, error)
}

// seekTimeout covers an election in a partition.
const seekTimeout = 3 * time.Second

var errPartitionsReplaced = errors.New("the view's partitions were replaced")

// seekFeeds returns the position of each partition of table at startTime, or the current one for math.MaxInt64.
func seekFeeds(ctx context.Context, table *viewstate.Table, startTime int64) ([]viewstate.SeekResult, error) {
	ctx, cancel := activetime.WithTimeout(ctx, seekTimeout)
	defer cancel()
	positions := make([]viewstate.SeekResult, len(table.Partitions()))
	var seeks errgroup.Group
	for index, partition := range table.Partitions() {
		seeks.Go(func() (err error) {
			if positions[index], err = partition.(feedSeeker).SeekFeed(ctx, startTime); err != nil {
				return xrpc.Unavailable("this stream needs the partition of slots %s, which is unavailable", partition.Slots())
			}
			return nil
		})
	}
	return positions, seeks.Wait()
}

// followWithRetries yields the batches of a partition after position. It retries until the feed is
// reset, table is replaced or ctx ends.
func followWithRetries(ctx context.Context, table *viewstate.Table, partition viewstate.Partition, position viewstate.FeedPosition) iter.Seq2[viewstate.ChangeBatch, error] {
	return func(yield func(viewstate.ChangeBatch, error) bool) {
		for isStopped := false; ; {
			err := partition.Follow(ctx, position, func(batch viewstate.ChangeBatch) error {
				if position, isStopped = batch.Position, !yield(batch, nil); isStopped {
					return context.Canceled
				}
				return nil
			})
			if isStopped {
				return
			}
			select {
			case <-table.Replaced():
				err = errPartitionsReplaced
			case <-time.After(retryDelay):
			}
			if ctx.Err() != nil || errors.Is(err, viewstate.ErrFeedReset) || errors.Is(err, errPartitionsReplaced) {
				yield(viewstate.ChangeBatch{}, err)
				return
			}
		}
	}
}

// mergedFeed is one input of mergeFeeds.
type mergedFeed struct {
	readBatch func() (viewstate.ChangeBatch, error, bool)
	changes   []viewstate.Change // Read, and not visited yet.
	watermark int64              // No unread change has a lower Time.
}

func (f *mergedFeed) getNextTime() int64 {
	if len(f.changes) > 0 {
		return f.changes[0].Time
	}
	return f.watermark
}

// getSplitOrder is lowest for a feed whose next change is unread, and highest if no split has copied that change.
func (f *mergedFeed) getSplitOrder() int64 {
	if len(f.changes) == 0 {
		return 0
	}
	return cmp.Or(f.changes[0].SplitOrder, math.MaxInt64)
}

// selectNextFeed returns the feed that has the next change, or that must be read first. feeds is in slot order.
// Changes from before a split keep the order that they had in their source.
func selectNextFeed(feeds []*mergedFeed) *mergedFeed {
	compareTimes := func(a, b *mergedFeed) int { return cmp.Compare(a.getNextTime(), b.getNextTime()) }
	if feed := slices.MinFunc(feeds, compareTimes); len(feed.changes) == 0 || feed.changes[0].SplitOrder == 0 {
		return feed
	}
	return slices.MinFunc(feeds, func(a, b *mergedFeed) int {
		return cmp.Or(compareTimes(a, b), cmp.Compare(a.getSplitOrder(), b.getSplitOrder()))
	})
}

// mergeFeeds visits the changes of all partitions by time and then by slot, which is the same order
// on every node. It calls flush before it may wait, and returns nil once no change up to endTime remains.
func mergeFeeds(ctx context.Context, table *viewstate.Table, positions []viewstate.SeekResult, endTime int64, barrier CacheBarrier, visit func(*viewstate.Change), flush func() error) error {
	if err := table.CheckComplete(); err != nil {
		return err
	}
	var feeds []*mergedFeed
	for index, partition := range table.Partitions() {
		readBatch, stop := iter.Pull2(followWithRetries(ctx, table, redactedPartition{delayedPartition: delayedPartition{partition, barrier}}, positions[index].FeedPosition))
		defer stop()
		feeds = append(feeds, &mergedFeed{readBatch: readBatch})
	}
	for {
		feed := selectNextFeed(feeds)
		if feed.getNextTime() > endTime {
			return nil
		}
		if len(feed.changes) > 0 {
			visit(&feed.changes[0])
			feed.watermark, feed.changes = max(feed.watermark, feed.changes[0].Time), feed.changes[1:]
			continue
		}
		if err := flush(); err != nil {
			return err
		}
		batch, err, _ := feed.readBatch()
		if err != nil {
			return err
		}
		feed.changes, feed.watermark = batch.Changes, max(feed.watermark, batch.Watermark)
	}
}
