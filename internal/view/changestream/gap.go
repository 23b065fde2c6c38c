package changestream

import (
	"context"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/view/viewstate"
)

// A live event's time is a multiple of eventTimeStride. An event that precedes the start of a partition's feed is replayed
// replayTimeOffset later, which shows that its replay began after that partition was rebuilt. Clients add 1 to their last time,
// or subtract 1 or whole milliseconds. None of that turns a live time into a replayed time or its successor.
const (
	eventTimeStride  = 5
	replayTimeOffset = 2
)

// findEventTime returns cursor or cursor-1, whichever is offset above a multiple of eventTimeStride.
func findEventTime(cursor, offset int64) (eventTime int64, isFound bool) {
	eventTime = cursor - cursor%eventTimeStride + offset
	return eventTime, cursor == eventTime || cursor == eventTime+1
}

// eventNumbering assigns the time_us of the events of one stream.
type eventNumbering struct {
	lastTime int64
	gapEnd   int64 // The latest start of a feed.
}

// assignTime returns the time of the next event, which belongs to change.
func (n *eventNumbering) assignTime(change *viewstate.Change, cursor int64) int64 {
	if change.Time == 0 { // A change from format 2 may follow cursor, and must not delay the numbering of the others.
		return max(n.lastTime, cursor)
	}
	if n.lastTime = max(n.lastTime+1, change.Time); !change.HasSpacedTimes {
		return n.lastTime
	}
	liveTime := (n.lastTime + eventTimeStride - 1) / eventTimeStride * eventTimeStride
	if liveTime%1000 == 0 { // isCursorRolledBack attributes a whole millisecond to a client's clock.
		liveTime += eventTimeStride
	}
	n.lastTime = liveTime + eventTimeStride - 1
	// The cursor liveTime+1 excludes this event, which its replayed time would repeat.
	if replayTime := liveTime + replayTimeOffset; cursor == replayTime || replayTime+1 < n.gapEnd && cursor != liveTime+1 {
		return replayTime
	}
	return liveTime
}

// checkGap sets the gapEnd of stream. It fails if a partition lacks events from the stream's cursor on, unless it
// already did when that cursor was delivered. The protocol has no event that could report a gap.
func (s *server) checkGap(ctx context.Context, stream *jetstream, table *viewstate.Table, positions []viewstate.SeekResult) error {
	var gapEnds, restoreEnds []int64
	stream.numbering.gapEnd = min(findLatestFeedStart(positions), s.node.Now().UnixMicro()) // A live event must not have a replayed time.
	for _, position := range positions {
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
	gapEnd := slices.Max(gapEnds)
	if replayTime, isFound := findEventTime(stream.cursor, replayTimeOffset); isFound && !hasEarlierReplay(positions, replayTime) {
		change, err := s.findReplayedChange(ctx, stream, table, positions, replayTime)
		// The successors of a partition share its gap. Between two different gaps, a replay may have begun that is not recorded.
		ends := append(gapEnds, restoreEnds...)
		if firstEnd := slices.Min(ends); err != nil || change != nil && (firstEnd == slices.Max(ends) || change.HasRecordedReplays && !hasRollbackAfter(positions, firstEnd)) {
			return err
		}
	}
	return fmt.Errorf("OutdatedCursor: events before cursor=%d are missing; resume there or at 1, and fetch the repositories again", gapEnd)
}

// findReplayedChange returns the change of the event at replayTime, or nil unless that had a live time before the gap.
// A cursor from a clock, or from a change of an earlier format, can have the same remainder.
func (s *server) findReplayedChange(ctx context.Context, stream *jetstream, table *viewstate.Table, positions []viewstate.SeekResult, replayTime int64) (replayed *viewstate.Change, err error) {
	numbering, options := stream.numbering, stream.options.Load()
	err = mergeFeeds(ctx, table, positions, stream.cursor, s.barrier, func(change *viewstate.Change) {
		stream.visitEvents(change, options, func(string, bool, func(*jsonEncoder)) {
			if numbering.assignTime(change, replayTime) == replayTime && change.HasSpacedTimes {
				replayed = new(*change)
			}
		})
	}, func() error { return nil })
	return replayed, err
}
