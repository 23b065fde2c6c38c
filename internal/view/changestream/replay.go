package changestream

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

// A replayed time does not say after which gap its replay began. The partitions therefore store the gaps that had a replay.

// replayRecorder is implemented by every partition of a view.
type replayRecorder interface {
	// RecordReplay adds gapEnd to viewstate.SeekResult.ReplayedGapEnds.
	RecordReplay(ctx context.Context, gapEnd int64) error
}

func findLatestFeedStart(positions []viewstate.SeekResult) (feedStart int64) {
	for _, position := range positions {
		feedStart = max(feedStart, position.FeedStart)
	}
	return feedStart
}

// recordReplay must succeed before a stream sends events with a time of at least minTime.
func recordReplay(ctx context.Context, table *viewstate.Table, positions []viewstate.SeekResult, minTime int64) error {
	ctx, cancel := activetime.WithTimeout(ctx, seekTimeout)
	defer cancel()
	gapEnd := findLatestFeedStart(positions)
	var calls errgroup.Group
	for index, partition := range table.Partitions() {
		if position := positions[index]; minTime < gapEnd && position.RecordsReplays && !slices.Contains(position.ReplayedGapEnds, gapEnd) {
			calls.Go(func() error { return partition.(replayRecorder).RecordReplay(ctx, gapEnd) })
		}
	}
	return calls.Wait()
}

// hasEarlierReplay reports whether a replay that began before the latest gap may have delivered cursor.
func hasEarlierReplay(positions []viewstate.SeekResult, cursor int64) bool {
	latestGapEnd := findLatestFeedStart(positions)
	return slices.ContainsFunc(positions, func(position viewstate.SeekResult) bool {
		return slices.ContainsFunc(position.ReplayedGapEnds, func(gapEnd int64) bool { return cursor < gapEnd && gapEnd != latestGapEnd })
	})
}

// hasRollbackAfter reports whether a partition may have lost what it stored after unixMicroseconds.
func hasRollbackAfter(positions []viewstate.SeekResult, unixMicroseconds int64) bool {
	return slices.ContainsFunc(positions, func(position viewstate.SeekResult) bool {
		return slices.ContainsFunc(position.Rollbacks, func(rollback viewstate.Rollback) bool { return rollback.End >= unixMicroseconds })
	})
}
