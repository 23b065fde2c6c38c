package changestream

import (
	"context"
	"fmt"
	"math"

	"mumble.social/mumble/internal/view/viewstate"
)

// The protocol has no event that could report a gap. So a view has one horizon, the latest time before which some partition
// may lack changes that it has delivered. No earlier event is replayed, and an earlier cursor is refused, unless it is so old
// that its client expects a gap. See journal/decisions/jetstream-horizon.md.

// eventTimeStride separates the times of events from format 5 on. It is part of their cursors, and so cannot change.
const eventTimeStride = 5

// eventNumbering assigns the time_us of the events of one stream.
type eventNumbering struct{ lastTime int64 }

// assignTime returns the time of the next event, which belongs to change.
func (n *eventNumbering) assignTime(change *viewstate.Change, cursor int64) int64 {
	if change.Time == 0 { // A change from format 2 may follow cursor, and must not delay the numbering of the others.
		return max(n.lastTime, cursor)
	}
	if n.lastTime = max(n.lastTime+1, change.Time); !change.HasSpacedTimes {
		return n.lastTime
	}
	eventTime := (n.lastTime + eventTimeStride - 1) / eventTimeStride * eventTimeStride
	if eventTime%1000 == 0 {
		eventTime += eventTimeStride
	}
	n.lastTime = eventTime + eventTimeStride - 1
	return eventTime
}

func findHorizon(positions []viewstate.SeekResult) (horizon int64) {
	for _, position := range positions {
		horizon = max(horizon, position.FeedStart)
	}
	return horizon
}

// seekCursor sets the cursor of stream, and returns the positions from which its events are numbered.
func (s *server) seekCursor(ctx context.Context, stream *jetstream, table *viewstate.Table) ([]viewstate.SeekResult, error) {
	if stream.requestedCursor == math.MaxInt64 {
		return seekFeeds(ctx, table, math.MaxInt64)
	}
	now := s.node.Now().UnixMicro()
	positions, isExact, err := seekBeforeCursor(ctx, table, stream.requestedCursor)
	if err != nil {
		return nil, err
	}
	horizon := findHorizon(positions)
	if stream.cursor = max(stream.requestedCursor, horizon); stream.requestedCursor < horizon && findGapEnd(positions) == 0 {
		if positions, isExact, err = seekBeforeCursor(ctx, table, horizon); err != nil {
			return nil, err
		}
		stream.requestedCursor = math.MaxInt64
	}
	// An indexer's clock may be ahead of this one, so the feeds start at a future cursor too. If the numbering
	// is not exact, any retained event may have followed the cursor.
	if !isExact || stream.cursor > now+sumBacklogs(table, positions, now) {
		stream.cursor = horizon
	}
	return positions, nil
}

// findGapEnd returns the latest horizon of a partition that would otherwise retain the changes at positions, or zero.
func findGapEnd(positions []viewstate.SeekResult) (gapEnd int64) {
	for _, position := range positions {
		gapEnd = max(gapEnd, position.GapEnd)
	}
	return gapEnd
}

// checkGap fails if the subscriber may have received changes that a partition has lost, or lacks some that it cannot replay.
func (s *server) checkGap(ctx context.Context, stream *jetstream, table *viewstate.Table, positions []viewstate.SeekResult) error {
	cursor, resumeTime := stream.requestedCursor, findHorizon(positions)
	hasGap := cursor < resumeTime
	for _, position := range positions {
		hasGap = hasGap || position.IsLost
		for _, rollback := range position.Rollbacks {
			if isRolledBack, err := s.isCursorRolledBack(ctx, stream, table, positions, rollback); err != nil {
				return err
			} else if isRolledBack {
				hasGap, resumeTime = true, max(resumeTime, rollback.End)
			}
		}
	}
	if hasGap {
		return fmt.Errorf("OutdatedCursor: events before cursor=%d are missing; resume there, and fetch the repositories again", resumeTime)
	}
	return nil
}

// isCursorRolledBack reports whether the cursor is in the time that an unverified disk may lack: after the times that its
// changes can have given to events, and before the partition's start on it.
func (s *server) isCursorRolledBack(ctx context.Context, stream *jetstream, table *viewstate.Table, positions []viewstate.SeekResult, rollback viewstate.Rollback) (bool, error) {
	cursor := stream.requestedCursor
	if cursor <= rollback.Start || cursor >= rollback.End {
		return false, nil
	}
	var numbering eventNumbering
	err := mergeFeeds(ctx, table, positions, rollback.Start, s.barrier, func(change *viewstate.Change) {
		stream.visitEvents(change, stream.options.Load(), func(string, bool, func(*jsonEncoder)) { numbering.assignTime(change, 0) })
	}, func() error { return nil })
	return cursor > numbering.lastTime, err
}
