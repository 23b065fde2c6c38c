package reposync

import (
	"time"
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

// sourceHealth is what has been observed of a source. Engine.mu guards it.
type sourceHealth struct {
	isConnected    bool
	hasAttempted   bool // A connection has succeeded or failed.
	lastError      error
	connectedAt    time.Time
	disconnectedAt time.Time // When its last connection ended.
	eventsLostAt   time.Time // When it last could not resume at our cursor.
	backlogEndSeq  int64     // Its last event when it connected, until that has arrived; otherwise 0.
	receivedAt     time.Time // When the last commit arrived.
	blockedAt      time.Time // When it was last over its memory budget, or ahead of the verifiers.

	// lag is the lowest age of a commit that arrived since about lagWindow ago, and windowLag the
	// lowest since windowStart. A minimum is immune to hosts with slow clocks.
	lag, windowLag time.Duration
	windowStart    time.Time

	invalidAt      time.Time // When it last delivered invalid data.
	demotedUntil   time.Time
	demotionReason string
	penalty        time.Duration
}

func (src *source) noteFrames(batch *receivedFrames, now, wallTime time.Time) {
	if batch.commitCount == 0 {
		return
	}
	s := &src.health
	age := max(0, wallTime.Sub(batch.newestRev.Time()))
	if now.Sub(s.receivedAt) > lagWindow {
		s.lag, s.windowLag, s.windowStart = age, age, now
	} else if now.Sub(s.windowStart) > lagWindow {
		s.lag, s.windowLag, s.windowStart = s.windowLag, age, now
	}
	if age <= maxCurrentLag {
		src.withholding.currentCount += batch.commitCount
	} else {
		src.withholding.lateCount += batch.commitCount
	}
	s.lag, s.windowLag, s.receivedAt = min(s.lag, age), min(s.windowLag, age), now
}

// noteSeq ends a short backlog at once if the source has said where it ends.
func (src *source) noteSeq(seq int64, now time.Time) {
	if s := &src.health; s.backlogEndSeq > 0 && seq >= s.backlogEndSeq {
		s.backlogEndSeq = 0
		s.lag = min(s.lag, now.Sub(s.connectedAt))
		s.windowLag = min(s.windowLag, s.lag)
		if now.Sub(s.connectedAt) < maxCurrentLag {
			src.backlog.end()
		}
	}
}

func (src *source) isBehind(now time.Time) bool {
	s := &src.health
	return s.isConnected && (src.isHeldBack() || now.Sub(s.receivedAt) < lagWindow) && s.lag > maxCurrentLag
}

func (s *sourceHealth) isDemoted(now time.Time) bool { return now.Before(s.demotedUntil) }

func (s *sourceHealth) hasSentInvalidData(now time.Time) bool {
	return now.Sub(s.invalidAt) < demotionPeriod
}

// isConnecting reports whether no relay is connected, but one is still on its first attempt.
func (e *Engine) isConnecting() bool {
	isAttempting := false
	for src := range e.listStreams(nil) {
		if src.health.isConnected {
			return false
		}
		isAttempting = isAttempting || !src.health.hasAttempted
	}
	return isAttempting
}

// blameSource demotes a source that delivered invalid data.
func (e *Engine) blameSource(src *source, reason string, now time.Time) {
	src.health.penalty, src.health.invalidAt = src.health.penalty+invalidEventPenalty, now
	e.demote(src, reason, now)
}

func (e *Engine) demote(src *source, reason string, now time.Time) {
	if !src.health.isDemoted(now) {
		e.logger.Warn("source demoted", "source", src.url, "reason", reason)
		e.metrics.demotions.WithLabelValues(reason).Inc()
	}
	src.health.demotedUntil, src.health.demotionReason = now.Add(demotionPeriod), reason
}
