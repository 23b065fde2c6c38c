package changestream

import (
	"context"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/view/viewstate"
)

// eventNumbering assigns the time_us of the events of one stream. A time is even, unless it precedes the start of
// a partition's feed. An odd cursor is thus from a replay that began after that partition was rebuilt.
type eventNumbering struct {
	lastTime int64
	gapEnd   int64 // The latest start of a feed.
}

// assignTime returns the time of the next event, which belongs to change.
func (n *eventNumbering) assignTime(change *viewstate.Change, cursor int64) int64 {
	if change.Time == 0 { // A change from format 2 may follow cursor, and must not delay the numbering of the others.
		return max(n.lastTime, cursor)
	}
	if n.lastTime = max(n.lastTime+1, change.Time); !change.HasEvenTimes {
		return n.lastTime
	}
	evenTime := n.lastTime + n.lastTime%2
	if n.lastTime = evenTime + 1; n.lastTime < n.gapEnd || n.lastTime == cursor {
		return n.lastTime
	}
	return evenTime
}

// checkGap sets the gapEnd of stream. It fails if a partition lacks events from the stream's cursor on, unless it
// already did when that cursor was delivered. The protocol has no event that could report a gap.
func (s *server) checkGap(ctx context.Context, stream *jetstream, table *viewstate.Table, positions []viewstate.SeekResult) error {
	var gapEnds, restoreEnds []int64
	for _, position := range positions {
		stream.numbering.gapEnd = max(stream.numbering.gapEnd, min(position.FeedStart, s.node.Now().UnixMicro())) // A live event must have an even time.
		if stream.cursor != 0 && stream.cursor < position.GapEnd {
			gapEnds = append(gapEnds, position.GapEnd)
		}
		for _, rollback := range position.Rollbacks {
			if rollback.IsRestore && stream.cursor < rollback.End {
				restoreEnds = append(restoreEnds, rollback.End)
			}
			if isRolledBack, err := s.isCursorRolledBack(ctx, stream, table, positions, rollback); err != nil {
				return err
			} else if isRolledBack {
				gapEnds = append(gapEnds, rollback.End)
			}
		}
	}
	if len(gapEnds) == 0 {
		return nil
	}
	// The successors of a partition share its gap. Of two different gaps, one may be newer than the cursor.
	gapEnd := slices.Max(gapEnds)
	if stream.cursor%2 == 1 && len(slices.Compact(append(gapEnds, restoreEnds...))) == 1 {
		if isReplayed, err := s.isReplayedCursor(ctx, stream, table, positions); isReplayed || err != nil {
			return err
		}
	}
	return fmt.Errorf("OutdatedCursor: events before cursor=%d are missing; resume there or at 1, and fetch the repositories again", gapEnd)
}

// isReplayedCursor reports whether the odd cursor of stream is the time of an event that had an even one before the gap.
// A cursor from a clock, or from a change of an earlier format, can be odd too.
func (s *server) isReplayedCursor(ctx context.Context, stream *jetstream, table *viewstate.Table, positions []viewstate.SeekResult) (isReplayed bool, err error) {
	numbering, options := stream.numbering, stream.options.Load()
	err = mergeFeeds(ctx, table, positions, stream.cursor, s.barrier, func(change *viewstate.Change) {
		stream.visitEvents(change, options, func(string, bool, func(*jsonEncoder)) {
			if numbering.assignTime(change, stream.cursor) == stream.cursor && change.HasEvenTimes {
				isReplayed = true
			}
		})
	}, func() error { return nil })
	return isReplayed, err
}
