package changestream

import (
	"context"
	"errors"

	"mumble.social/mumble/internal/view/viewstate"
)

// maxEventTimeLead, in microseconds, covers the times of the events of one commit.
const maxEventTimeLead = 250 * eventTimeStride

var errEventFound = errors.New("an event follows the cursor")

// isCursorRolledBack reports whether the subscriber may have received changes that rollback has lost. After a reboot,
// only the cursor can show that the disk is old: it has the form of an event's time, and is later than every retained one.
func (s *server) isCursorRolledBack(ctx context.Context, stream *jetstream, table *viewstate.Table, positions []viewstate.SeekResult, rollback viewstate.Rollback) (bool, error) {
	liveTime, isLive := findEventTime(stream.cursor, 0)
	switch cursor := stream.cursor; {
	case cursor <= rollback.Start || cursor >= rollback.End:
		return false, nil
	case rollback.IsRestore && cursor > rollback.Start+maxEventTimeLead:
		return true, nil
	case !isLive || cursor%1000 == 0: // It is from a replay, or from a client's clock.
		return false, nil
	}
	var numbering eventNumbering
	var foundErr error
	err := mergeFeeds(ctx, table, positions, rollback.End-1, s.barrier, func(change *viewstate.Change) {
		stream.visitEvents(change, stream.options.Load(), func(string, bool, func(*jsonEncoder)) {
			if numbering.assignTime(change, liveTime) >= liveTime {
				foundErr = errEventFound
			}
		})
	}, func() error { return foundErr })
	if foundErr != nil {
		return false, nil
	}
	return err == nil, err
}
