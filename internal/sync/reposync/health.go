package reposync

import (
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

const (
	// A source is behind if even its newest commits are older than maxCurrentLag, over lagWindow.
	maxCurrentLag = 1500 * time.Millisecond
	lagWindow     = time.Second

	demotionPeriod = 30 * time.Second
	// invalidEventPenalty is how long each invalid event pauses its source, which limits the rate of
	// invalid events and leaves a source's valid ones fresh.
	invalidEventPenalty = time.Millisecond
)

// sourceHealth is what has been observed of a source. core.mu guards it.
type sourceHealth struct {
	isConnected    bool
	hasAttempted   bool // A connection has succeeded or failed.
	isRefusing     bool // The last attempt failed before a connection, and not by a timeout.
	hasExtensions  bool // Its last connection reported a window.
	lastError      error
	connectedAt    time.Time
	disconnectedAt time.Time // When its last connection ended.
	eventsLostAt   time.Time // When it last could not resume at our cursor.
	receivedAt     time.Time // When the last commit arrived.

	// lag is the lowest age of a commit that arrived since about lagWindow ago, and windowLag the
	// lowest since windowStart. A minimum is immune to hosts with slow clocks.
	lag, windowLag time.Duration
	windowStart    time.Time

	invalidAt      time.Time // When it last delivered invalid data.
	demotedUntil   time.Time
	demotionReason string
	penalty        time.Duration
}

func (src *source) noteFrames(batch *receivedFrames, timing *delivery.Timing, now, wallTime time.Time) {
	if batch.commitCount == 0 {
		return
	}
	src.progress.Advance(timing, batch.newestRev, now, wallTime)
	s := &src.health
	age := max(0, wallTime.Sub(batch.newestRev.Time()))
	if now.Sub(s.receivedAt) > lagWindow {
		s.lag, s.windowLag, s.windowStart = age, age, now
	} else if now.Sub(s.windowStart) > lagWindow {
		s.lag, s.windowLag, s.windowStart = s.windowLag, age, now
	}
	s.lag, s.windowLag, s.receivedAt = min(s.lag, age), min(s.windowLag, age), now
}

// isDelivering reports whether commits arrive from the source, or would if this node read them.
func (src *source) isDelivering(now time.Time) bool {
	return now.Sub(syncutil.SelectLatest(src.health.receivedAt, src.delayedAt)) < lagWindow
}

// isCatchingUp reports whether a relay is still delivering what this node missed before its start, and none has finished.
func (g *ingestion) isCatchingUp(now time.Time) bool {
	hasBacklog := false
	for src := range g.audit.listStreams(nil) {
		if src.hasAppliedBacklog() {
			return false
		}
		health := &src.health
		isActive := src.inputBytes > 0 || now.Sub(syncutil.SelectLatest(health.receivedAt, health.connectedAt)) < tickInterval
		isAdvancing := now.Sub(syncutil.SelectLatest(src.delayedAt, src.progress.AdvancedAt)) < g.timing.AdvanceTimeout
		isReceived := src.initialEndSeq != nil && src.seq != nil && *src.seq >= *src.initialEndSeq
		hasBacklog = hasBacklog || health.isConnected && src.resumedSeq != nil && isActive && (isAdvancing || isReceived)
	}
	return hasBacklog
}

func (s *sourceHealth) isDemoted(now time.Time) bool { return now.Before(s.demotedUntil) }

func (s *sourceHealth) hasSentInvalidData(now time.Time) bool {
	return now.Sub(s.invalidAt) < demotionPeriod
}

// isConnecting reports whether no relay is connected, but one is still on its first attempt.
func (g *ingestion) isConnecting() bool {
	isAttempting := false
	for src := range g.audit.listStreams(nil) {
		if src.health.isConnected {
			return false
		}
		isAttempting = isAttempting || !src.health.hasAttempted
	}
	return isAttempting
}

// blameSource demotes a source that delivered invalid data.
func (g *ingestion) blameSource(src *source, reason string, now time.Time) {
	src.health.penalty, src.health.invalidAt = src.health.penalty+invalidEventPenalty, now
	g.demote(src, reason, now)
}

func (g *ingestion) demote(src *source, reason string, now time.Time) {
	if !src.health.isDemoted(now) {
		g.logger.Warn("source demoted", "source", src.url, "reason", reason)
		g.metrics.demotions.WithLabelValues(reason).Inc()
	}
	src.health.demotedUntil, src.health.demotionReason = now.Add(demotionPeriod), reason
}
