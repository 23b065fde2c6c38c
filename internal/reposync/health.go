package reposync

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// A source is behind if even its newest commits are older than maxCurrentLag. It is judged over
	// lagWindow, and presumed behind for that long after it resumes from a cursor.
	maxCurrentLag = 1500 * time.Millisecond
	lagWindow     = time.Second
	// A source that is behind delays the head audit only if, within catchUpWindow, it has delivered
	// a new commit and has either gained on real time or been slowed down by us.
	catchUpWindow = 4 * time.Second

	demotionPeriod = 30 * time.Second
	// invalidEventPenalty is how long each invalid event pauses its source, which limits the rate of
	// invalid events and leaves a source's valid ones fresh.
	invalidEventPenalty = time.Millisecond
	// A relay is demoted if in one withholdingWindow it lacks maxWithheldCommits that had to be
	// fetched from hosts, or delivers less than half of what another relay does.
	withholdingWindow  = 10 * time.Second
	maxWithheldCommits = 3
	minComparedCommits = 20
	reasonWithheld     = "withheld_commits"

	// maxReadinessStall is how long a host that makes no progress can keep the engine from being ready.
	maxReadinessStall = 30 * time.Second
)

// sourceHealth is what has been observed of a source. Engine.mu guards it.
type sourceHealth struct {
	isConnected   bool
	hasAttempted  bool // A connection has succeeded or failed.
	hasExtensions bool
	lastError     error
	connectedAt   time.Time
	resumedAt     time.Time // When it first connected with a backlog.
	backlogEndSeq int64     // Its last event when it connected, until that has arrived; otherwise 0.
	receivedAt    time.Time // When the last commit arrived.
	currentAt     time.Time // When a commit last arrived within maxCurrentLag.
	appliedAt     time.Time // When the last commit from it was applied.
	blockedAt     time.Time // When it was last over its memory budget.

	// lag is the lowest age of a commit that arrived since about lagWindow ago, and windowLag the
	// lowest since windowStart. A minimum is immune to hosts with slow clocks.
	lag, windowLag time.Duration
	windowStart    time.Time
	gainedAt       time.Time // When lag last fell from one window to the next.

	commitCount, withheldCount int // In the current withholdingWindow.
	demotedUntil               time.Time
	demotionReason             string
	penalty                    time.Duration
}

func (s *sourceHealth) noteConnection(hasBacklog bool, now time.Time) {
	if hasBacklog && s.connectedAt.IsZero() {
		s.resumedAt = now
	}
	s.isConnected, s.hasAttempted, s.lastError, s.connectedAt = true, true, nil, now
}

func (s *sourceHealth) noteFrames(batch *receivedFrames, now, wallTime time.Time) {
	if batch.commitCount == 0 {
		return
	}
	s.commitCount += batch.commitCount
	age := max(0, wallTime.Sub(batch.newestRev.Time()))
	if now.Sub(s.receivedAt) > lagWindow && now.Sub(s.blockedAt) > catchUpWindow {
		s.windowLag, s.windowStart, s.lag, s.gainedAt = age, now, age, now
	} else if now.Sub(s.windowStart) > lagWindow {
		s.lag, s.windowLag, s.windowStart = s.windowLag, age, now
	}
	if age < s.lag-lagWindow/4 {
		s.lag, s.gainedAt = age, now
	}
	if age <= maxCurrentLag {
		s.currentAt = now
	}
	s.windowLag, s.receivedAt = min(s.windowLag, age), now
}

// noteSeq ends the backlog at once if the source has said where it ends.
func (s *sourceHealth) noteSeq(seq int64, now time.Time) {
	if s.backlogEndSeq > 0 && seq >= s.backlogEndSeq {
		s.backlogEndSeq, s.resumedAt = 0, time.Time{}
		s.lag = min(s.lag, now.Sub(s.connectedAt))
		s.windowLag = min(s.windowLag, s.lag)
	}
}

func (src *source) isBehind(now time.Time) bool {
	s := &src.health
	isReceiving := src.isBlocked || now.Sub(s.receivedAt) < lagWindow
	return s.isConnected && (isReceiving && s.lag > maxCurrentLag || s.receivedAt.IsZero() && now.Sub(s.resumedAt) < lagWindow)
}

func (src *source) isCatchingUp(now time.Time) bool {
	s := &src.health
	isRecent := func(at time.Time) bool { return now.Sub(at) < catchUpWindow }
	isGaining := isRecent(s.appliedAt) && (isRecent(s.gainedAt) || isRecent(s.blockedAt))
	return src.isBehind(now) && (src.isBlocked || isRecent(s.resumedAt) || isGaining)
}

func (s *sourceHealth) isDemoted(now time.Time) bool { return now.Before(s.demotedUntil) }

// isCatchingUp reports whether the commits of h that are missing now will probably still arrive on a
// stream, because no source is current and one is working off a backlog. h may be nil.
func (e *Engine) isCatchingUp(h *host, now time.Time) bool {
	if e.recordSink == nil {
		return h != nil && h.source != nil && !h.policy.Banned && h.source.isCatchingUp(now)
	}
	isAnyCatchingUp := false
	for _, src := range e.sources {
		if src.health.isConnected && !src.isBehind(now) && now.Sub(src.health.receivedAt) < lagWindow {
			return false
		}
		isAnyCatchingUp = isAnyCatchingUp || src.isCatchingUp(now)
	}
	return isAnyCatchingUp
}

// hasSource reports whether a source that carries the commits of h satisfies isMatch. h may be nil.
func (e *Engine) hasSource(h *host, isMatch func(*sourceHealth) bool) bool {
	if e.recordSink == nil {
		return h != nil && h.source != nil && !h.policy.Banned && isMatch(&h.source.health)
	}
	for _, src := range e.sources {
		if isMatch(&src.health) {
			return true
		}
	}
	return false
}

// hasStream reports whether a source that carries the commits of h is connected.
func (e *Engine) hasStream(h *host) bool {
	return e.hasSource(h, func(s *sourceHealth) bool { return s.isConnected })
}

// isConnecting reports whether no such source is connected, but one is still on its first attempt.
func (e *Engine) isConnecting(h *host) bool {
	return !e.hasStream(h) && e.hasSource(h, func(s *sourceHealth) bool { return !s.hasAttempted })
}

// blameSource demotes a source that delivered invalid data.
func (e *Engine) blameSource(src *source, reason string, now time.Time) {
	src.health.penalty += invalidEventPenalty
	e.demote(src, reason, now)
}

func (e *Engine) demote(src *source, reason string, now time.Time) {
	if !src.health.isDemoted(now) {
		e.logger.Warn("source demoted", "source", src.url, "reason", reason)
		e.metrics.demotions.WithLabelValues(reason).Inc()
	}
	src.health.demotedUntil, src.health.demotionReason = now.Add(demotionPeriod), reason
}

// blameWithholding notes that a commit made at madeAt had to be fetched from its host.
func (e *Engine) blameWithholding(madeAt, now time.Time) {
	if now.Sub(e.shedAt) < time.Minute {
		return // We may have dropped it ourselves.
	}
	for _, src := range e.sources {
		if s := &src.health; s.isConnected && s.connectedAt.Before(madeAt) && !src.isBehind(now) {
			if s.withheldCount++; s.withheldCount >= maxWithheldCommits {
				e.demote(src, reasonWithheld, now)
			}
		}
	}
}

// runHealthChecks compares the relays with each other.
func (e *Engine) runHealthChecks(ctx context.Context) error {
	for {
		windowStart := time.Now()
		if err := sleep(ctx, withholdingWindow, nil); err != nil {
			return err
		}
		e.withLock(func() { e.compareSources(windowStart, time.Now()) })
	}
}

func (e *Engine) compareSources(windowStart, now time.Time) {
	isComparable := func(src *source) bool {
		s := &src.health
		return src.host == nil && s.isConnected && s.connectedAt.Before(windowStart) && s.gainedAt.Before(windowStart) && !src.isBehind(now)
	}
	highestCount := 0
	for _, src := range e.sources {
		if isComparable(src) {
			highestCount = max(highestCount, src.health.commitCount)
		}
	}
	for _, src := range e.sources {
		if isComparable(src) && highestCount >= minComparedCommits && src.health.commitCount < highestCount/2 {
			e.demote(src, reasonWithheld, now)
		}
		src.health.commitCount, src.health.withheldCount = 0, 0
	}
}

// Ready returns nil once the sink has caught up since Run started: the directory is applied, the
// streams are current or unreachable, and every host has been audited and its repairs tried, has
// failed, or has made no progress for 30 s. After that it never fails again.
func (e *Engine) Ready() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.isReady {
		return nil
	}
	now := time.Now()
	if e.directory.identityTime.IsZero() || e.recordSink != nil && !e.directory.hasHosts {
		return errors.New("waiting for the directory")
	}
	if e.isCatchingUp(nil, now) || e.isConnecting(nil) {
		return errors.New("reading the backlog of the relays")
	}
	var pending []*host
	for _, h := range e.hosts {
		if !h.checkCaughtUp(now) {
			pending = append(pending, h)
		}
	}
	if len(pending) > 0 {
		return fmt.Errorf("catching up with %d of %d hosts, such as %s (%d repairs pending)", len(pending), len(e.hosts), pending[0].url, pending[0].repairCount)
	}
	if !e.isCaughtUp {
		e.isCaughtUp = true
		e.afterAllStored(func() { e.isReady = true })
	}
	if !e.isReady {
		return errors.New("storing the last changes")
	}
	return nil
}

func (h *host) checkCaughtUp(now time.Time) bool {
	audit := &h.audit
	isRepaired := audit.isComplete && h.untriedCount == 0 && !h.hasSuspended && !h.isResuming
	isStalled := !audit.progressAt.IsZero() && now.Sub(audit.progressAt) > maxReadinessStall
	isSubscribed := h.source == nil || h.source.health.hasAttempted
	audit.isCaughtUp = audit.isCaughtUp || isRepaired && isSubscribed || isStalled || audit.lastError != nil || h.policy.Banned || h.isUnused
	return audit.isCaughtUp
}
