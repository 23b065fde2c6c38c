package peer

import (
	"strconv"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
)

// HasReplayedRelays reports whether the events that the relays had at the engine's start are finished. Any relay can be
// the only one with a commit, so this requires all that can continue at a stored cursor, and at least one.
func (t *Table) HasReplayedRelays(now time.Time) bool {
	hasReplay, isPending := false, false
	for src := range t.ListStreams(nil) {
		switch {
		case !src.Health.HasAttempted: // Its cursor may not be loaded yet.
			isPending = true
		case src.ResumedSeq != nil:
			hasReplay, isPending = true, !t.hasReplayed(src, now) || isPending
		case src.hasDiscardedReplay && src.Health.EventsLostAt.IsZero():
			isPending = true
		}
	}
	return hasReplay && !isPending
}

// MarkBacklogIncomplete records that this node has given up a commit of the source that it has to apply.
func (src *Source) MarkBacklogIncomplete() {
	src.hasDiscardedReplay = src.hasDiscardedReplay || src.ResumedSeq != nil && !src.hasAppliedBacklog()
	src.ResumedSeq = nil
}

// hasReplayed requires a ResumedSeq. A standard relay does not say where its log ends, so its replay ends with a
// commit from after the engine's start, or after a silence of DeliveryTimeout.
func (t *Table) hasReplayed(src *Source, now time.Time) bool {
	health := &src.Health
	if src.InitialEndSeq != nil || health.HasExtensions {
		return src.hasAppliedBacklog()
	}
	if src.estimatedEndSeq == nil && health.IsConnected && src.Seq != nil {
		isCurrent := src.Progress.GetHighestRev().Time().After(t.env.WallClock().Add(-now.Sub(t.env.StartedAt)))
		if isCurrent || now.Sub(syncutil.SelectLatest(health.ConnectedAt, health.ReceivedAt, src.DelayedAt)) >= t.env.Timing.DeliveryTimeout {
			src.estimatedEndSeq = new(*src.Seq)
		}
	}
	finishedSeq, _ := strconv.ParseInt(src.Cursor.Value, 10, 64) // It is empty before the first event.
	return src.estimatedEndSeq != nil && max(finishedSeq, *src.ResumedSeq) >= *src.estimatedEndSeq
}
