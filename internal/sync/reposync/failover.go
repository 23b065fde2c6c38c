package reposync

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
)

// With Config.HeadsOnlyAfter, a view reads one relay in full and the others as heads only while they
// are healthy. An announced commit that the full stream does not deliver in time makes the relay that
// announced it resend everything from that commit on.
const (
	announcementTimeout   = 100 * time.Millisecond
	failoverCheckInterval = 20 * time.Millisecond
	// maxAnnouncements is where a heads-only stream stops being read.
	maxAnnouncements = 64 << 10
)

// RecommendedHeadsOnlyAfter is a value of Config.HeadsOnlyAfter at which reconnections cost little.
const RecommendedHeadsOnlyAfter = 10 * time.Second

// errModeChange ends a subscription in order to open it in the other mode.
var errModeChange = errors.New("switching between full frames and heads")

// announcement is a commit that a heads-only stream named, and that has not been applied yet.
type announcement struct {
	summary    firehose.Summary
	receivedAt time.Time
}

// relayMode is how a relay is read. Engine.mu guards it.
type relayMode struct {
	isHeadsOnly    bool // The chosen mode. The connection may still be in the other.
	acceptsHeads   bool // The connection asked for heads.
	announcements  queue[announcement]
	firstCopyCount int // Commits that it delivered before any other relay, in the current period.
}

// runFailover chooses which relays are read in full.
func (e *Engine) runFailover(ctx context.Context) error {
	ticker := time.NewTicker(failoverCheckInterval)
	defer ticker.Stop()
	periodStart := time.Now()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		e.withLock(func() {
			now := time.Now()
			for _, src := range e.sources {
				if reason := e.checkAnnouncements(src, now); reason != "" {
					e.metrics.failovers.WithLabelValues(reason).Inc()
					src.setHeadsOnly(false)
				}
			}
			if now.Sub(periodStart) >= e.config.HeadsOnlyAfter {
				e.selectFullRelay(periodStart, now)
				periodStart = now
			}
		})
	}
}

func (src *source) setHeadsOnly(isHeadsOnly bool) {
	src.mode.isHeadsOnly = isHeadsOnly
	if src.health.isConnected {
		src.disconnect(errModeChange)
	}
}

// checkAnnouncements drops the announcements that are fulfilled, and returns why a heads-only relay
// must be read in full, or "".
func (e *Engine) checkAnnouncements(src *source, now time.Time) (reason string) {
	if !src.mode.isHeadsOnly {
		return ""
	}
	pending := &src.mode.announcements
	if pending.len() >= maxAnnouncements {
		defer e.notifyProgress()
	}
	for pending.len() > 0 && e.hasCommit(pending.front().summary) {
		summary := pending.pop().summary
		if head := e.peekHead(summary.DID); head != nil {
			src.notePosition(head.Host, summary.Rev)
		}
	}
	reason = "disconnected"
	for _, full := range e.sources {
		switch {
		case full.mode.isHeadsOnly || !full.health.isConnected:
		case full.health.isDemoted(now) && !src.health.isDemoted(now):
			reason = "demoted"
		case pending.len() == 0 || e.firstCopies[pending.front().summary.Commit] != nil:
			return ""
		// A full stream that we slow down ourselves is not at fault.
		case now.Sub(pending.front().receivedAt) < announcementTimeout || full.isHeldBack() || now.Sub(full.health.blockedAt) < announcementTimeout:
			return ""
		default:
			reason = "late"
		}
	}
	return reason
}

// hasCommit reports whether a copy of the commit is applied, or verified and held.
func (e *Engine) hasCommit(summary firehose.Summary) bool {
	if head := e.peekHead(summary.DID); head != nil && isDuplicate(head, summary.Rev, summary.Commit) {
		return true
	}
	entry := e.entries[summary.DID]
	return entry != nil && slices.ContainsFunc(entry.held, func(held *provenCommit) bool { return held.cid == summary.Commit })
}

// selectFullRelay keeps reading in full the relay that was first most often since periodStart. Only
// relays that were healthy and read in full for that whole period take part.
func (e *Engine) selectFullRelay(periodStart, now time.Time) {
	var candidates []*source
	for _, src := range e.sources {
		health := &src.health
		if !src.mode.isHeadsOnly && health.isConnected && health.connectedAt.Before(periodStart) && !health.isDemoted(now) && !src.isBehind(now) {
			candidates = append(candidates, src)
		}
	}
	slices.SortFunc(candidates, func(a, b *source) int { return cmp.Compare(b.mode.firstCopyCount, a.mode.firstCopyCount) })
	// Without traffic there is nothing to compare, and nothing to save.
	if len(candidates) > 1 && candidates[0].mode.firstCopyCount >= minComparedCommits {
		for _, src := range candidates[1:] {
			if src.health.hasExtensions {
				src.setHeadsOnly(true)
			}
		}
	}
	for _, src := range e.sources {
		src.mode.firstCopyCount = 0
	}
}

// rewindToAnnouncements makes the next connection start at the oldest commit that was only announced.
// The stored cursor does not wait for announcements: after a restart, the full relay's own cursor and
// the head audit cover them.
func (src *source) rewindToAnnouncements() {
	if src.mode.announcements.len() > 0 {
		src.seq = new(src.mode.announcements.front().summary.Seq - 1)
	}
	src.mode.announcements = queue[announcement]{}
}
