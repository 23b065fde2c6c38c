package peer

import (
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	// A source is behind if even its newest commits are older than maxCurrentLag, over LagWindow.
	maxCurrentLag = 1500 * time.Millisecond
	LagWindow     = time.Second

	UnhealthyPeriod = 30 * time.Second
	// invalidEventPenalty is how long each invalid event pauses its source, which limits the rate of
	// invalid events and leaves a source's valid ones fresh.
	invalidEventPenalty = time.Millisecond
)

// Health is what has been observed of a source. The engine's mutex guards it.
type Health struct {
	IsConnected    bool
	HasAttempted   bool // A connection has succeeded or failed.
	IsRefusing     bool // The last attempt failed before a connection, and not by a timeout.
	HasExtensions  bool // Its last connection reported a window.
	LastError      error
	ConnectedAt    time.Time
	DisconnectedAt time.Time // When its last connection ended.
	EventsLostAt   time.Time // When it last could not resume at our cursor.
	LiveStartAt    time.Time // When it last connected without a cursor, after an earlier attempt.
	ReceivedAt     time.Time // When the last commit arrived.

	// Lag is the lowest age of a commit that arrived since about LagWindow ago, and windowLag the
	// lowest since windowStart. A minimum is immune to hosts with slow clocks.
	Lag, windowLag time.Duration
	windowStart    time.Time

	invalidAt       time.Time // When it last delivered invalid data.
	unhealthyUntil  time.Time
	UnhealthyReason string
	Penalty         time.Duration
}

// RecordFrames records the arrival of commits, of which the newest has newestRev.
func (src *Source) RecordFrames(newestRev ids.TID, timing *delivery.Timing, now, wallTime time.Time) {
	src.Progress.Advance(timing, newestRev, now, wallTime)
	s := &src.Health
	age := max(0, wallTime.Sub(newestRev.Time()))
	if now.Sub(s.ReceivedAt) > LagWindow {
		s.Lag, s.windowLag, s.windowStart = age, age, now
	} else if now.Sub(s.windowStart) > LagWindow {
		s.Lag, s.windowLag, s.windowStart = s.windowLag, age, now
	}
	s.Lag, s.windowLag, s.ReceivedAt = min(s.Lag, age), min(s.windowLag, age), now
}

// IsDelivering reports whether commits arrive from the source, or would if this node read them.
func (src *Source) IsDelivering(now time.Time) bool {
	return now.Sub(syncutil.SelectLatest(src.Health.ReceivedAt, src.DelayedAt)) < LagWindow
}

// IsCatchingUp reports whether a relay is still delivering what this node missed before its start, none has finished,
// and the Deadline has not passed.
func (t *Table) IsCatchingUp(now time.Time) bool {
	if t.Deadline.HasExpired(t.env.StartedAt) {
		return false
	}
	hasBacklog := false
	for src := range t.ListStreams(nil) {
		if src.hasAppliedBacklog() {
			return false
		}
		health := &src.Health
		isActive := src.Memory.ByteCount > 0 || now.Sub(syncutil.SelectLatest(health.ReceivedAt, health.ConnectedAt)) < env.TickInterval
		isAdvancing := now.Sub(syncutil.SelectLatest(src.DelayedAt, src.Progress.AdvancedAt)) < t.env.Timing.AdvanceTimeout
		isReceived := src.InitialEndSeq != nil && src.Seq != nil && *src.Seq >= *src.InitialEndSeq
		hasBacklog = hasBacklog || health.IsConnected && src.ResumedSeq != nil && isActive && (isAdvancing || isReceived)
	}
	return hasBacklog
}

// IsUnhealthy reports whether the source has recently sent invalid data or omitted commits. It is only reported, as "demoted".
func (s *Health) IsUnhealthy(now time.Time) bool { return now.Before(s.unhealthyUntil) }

// HasSentInvalidData reports whether the source did so within UnhealthyPeriod. Its claims are then not waited for.
func (s *Health) HasSentInvalidData(now time.Time) bool {
	return now.Sub(s.invalidAt) < UnhealthyPeriod
}

// IsConnecting reports whether no relay is connected, but one is still on its first attempt.
func (t *Table) IsConnecting() bool {
	isAttempting := false
	for src := range t.ListStreams(nil) {
		if src.Health.IsConnected {
			return false
		}
		isAttempting = isAttempting || !src.Health.HasAttempted
	}
	return isAttempting && !t.Deadline.HasExpired(t.env.StartedAt)
}

// PenalizeSource slows down a source that delivered invalid data.
func (t *Table) PenalizeSource(src *Source, reason string, now time.Time) {
	src.Health.Penalty, src.Health.invalidAt = src.Health.Penalty+invalidEventPenalty, now
	t.markUnhealthy(src, reason, now)
}

func (t *Table) markUnhealthy(src *Source, reason string, now time.Time) {
	if !src.Health.IsUnhealthy(now) {
		t.env.Logger.Warn("source demoted", "source", src.URL, "reason", reason)
		t.env.Metrics.Demotions.WithLabelValues(reason).Inc()
	}
	src.Health.unhealthyUntil, src.Health.UnhealthyReason = now.Add(UnhealthyPeriod), reason
}

// isReliable reports whether src has recently neither sent invalid data nor failed to serve its frames.
func (src *Source) isReliable(now time.Time) bool {
	return !src.Health.HasSentInvalidData(now) && now.Sub(src.PrefetchFailedAt) >= UnhealthyPeriod
}

// MayHaveFullLink reports whether the relay's live commits are late.
func (src *Source) MayHaveFullLink(now time.Time) bool {
	return src.Health.Lag > stream.MaxLiveAge && src.IsDelivering(now)
}
