package changestream

import (
	"context"

	"mumble.social/mumble/internal/view/viewstate"
)

// CacheBarrier returns nil once the node's reads reflect position of partition. It is also called with the zero
// position before a feed is opened, and then returns once the partition has all takedowns that the node knows.
type CacheBarrier func(ctx context.Context, partition viewstate.Partition, position viewstate.FeedPosition) error

// delayedPartition delivers no change before the node's reads reflect it, so that a subscriber's next
// read is not older than its stream. A scan delivers a page only once its feed has reached that page.
type delayedPartition struct {
	viewstate.Partition
	barrier CacheBarrier
}

func (p delayedPartition) Follow(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	if err := p.barrier(ctx, p.Partition, viewstate.FeedPosition{}); err != nil {
		return err
	}
	return p.Partition.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
		if err := p.barrier(ctx, p.Partition, batch.Position); err != nil {
			return err
		}
		return apply(batch)
	})
}
