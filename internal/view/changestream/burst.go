package changestream

import (
	"context"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// lookbackPerBacklog converts the backlog at a cursor to the interval before it whose events can delay later ones beyond it.
// An event takes under 3/4 as much time_us as it adds to the backlog, so the events of an interval of length L that ends
// with backlog B take under 3/4*(L+B). That is at most L if L >= 3*B.
const lookbackPerBacklog = 3

// sumBacklogs returns an upper bound of the view's backlog at unixMicroseconds, apart from viewstate.MaxBacklogOutsideBurst.
func sumBacklogs(table *viewstate.Table, positions []viewstate.SeekResult, unixMicroseconds int64) (sum int64) {
	for index, partition := range table.Partitions() {
		slots := partition.Slots()
		for _, burst := range positions[index].Bursts {
			sum += burst.GetBacklog(unixMicroseconds) / ids.SlotCount * int64(slots.Last-slots.First+1)
		}
	}
	return sum
}

// seekBeforeCursor returns positions that precede cursor by the interval that the backlog there requires.
// isExact is false if a partition no longer retains all of that, so that events may get lower times than they had.
func seekBeforeCursor(ctx context.Context, table *viewstate.Table, cursor int64) (positions []viewstate.SeekResult, isExact bool, err error) {
	startTime := max(1, cursor-renumberingInterval.Microseconds())
	if positions, err = seekFeeds(ctx, table, startTime); err != nil {
		return nil, false, err
	}
	backlog := sumBacklogs(table, positions, cursor)
	if backlog == 0 {
		return positions, true, nil
	}
	earlierPositions, err := seekFeeds(ctx, table, max(1, startTime-lookbackPerBacklog*backlog))
	isExact = true
	for index, position := range earlierPositions {
		positions[index].FeedPosition = position.FeedPosition
		isExact = isExact && !position.IsTrimmed
	}
	return positions, isExact, err
}
