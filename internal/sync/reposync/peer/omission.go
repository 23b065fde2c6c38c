package peer

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

const (
	// A relay is evaluated once in each Timing.OmissionCheckInterval. It is marked unhealthy if it skipped
	// MaxOmittedCommits and did not deliver them in a whole period after that, or if it delivered less
	// than half as many current commits as were applied, without lagging.
	MaxOmittedCommits    = 3
	minComparedCommits   = 20
	maxSkippedCommits    = 256 // Remembered for each relay and period.
	ReasonOmittedCommits = "withheld_commits"
)

// omissionEvidence is the evidence against one relay. The engine's mutex guards it.
type omissionEvidence struct {
	// skipped holds the commits that it passed without delivering them: those found in the current
	// period, then those found in the previous one.
	skipped   [2]map[ids.DID]ids.TID
	StartedAt time.Time // The wall time at which the current period began.
	// Commits that arrived in the current period, within maxCurrentLag and later.
	currentCount, lateCount int
	appliedCount            int // Those that were issued in it, and applied within maxCurrentLag.
}

// RecordEvent counts a commit, and withdraws the evidence that a late one, or a #sync in its place, refutes.
func (w *omissionEvidence) RecordEvent(summary *firehose.Summary, wallTime time.Time) {
	switch {
	case summary.Type != firehose.TypeCommit:
	case wallTime.Sub(summary.Rev.Time()) <= maxCurrentLag:
		w.currentCount++
	default:
		w.lateCount++
	}
	for _, skipped := range w.skipped {
		if rev, found := skipped[summary.DID]; found && (summary.Rev == rev || summary.Type == firehose.TypeSync && summary.Rev > rev) {
			delete(skipped, summary.DID)
		}
	}
}

// RecordSkipped records evidence against the relays that have passed a commit of h. The caller has
// checked that this node has no copy of it. A relay is not accountable for a commit that this node may have discarded.
func (t *Table) RecordSkipped(h *Host, did ids.DID, rev ids.TID, commit *delivery.Commit) {
	for src := range t.ListStreams(nil) {
		evidence := &src.Omissions
		isAccountable := src.Health.IsConnected && syncutil.SelectLatest(src.Health.ConnectedAt, src.DiscardedAt).Before(commit.CreatedAt)
		if isAccountable && src.FindWatermark(h.ID).HasPassed(t.env.Timing, commit) && len(evidence.skipped[0]) < maxSkippedCommits {
			if evidence.skipped[0] == nil {
				evidence.skipped[0] = make(map[ids.DID]ids.TID)
			}
			evidence.skipped[0][did] = rev
		}
	}
}

// RunOmissionChecks evaluates the relays.
func (t *Table) RunOmissionChecks(ctx context.Context) error {
	for {
		periodStart := time.Now()
		if err := syncutil.Sleep(ctx, t.env.Timing.OmissionCheckInterval, nil); err != nil {
			return err
		}
		t.env.WithLock(func() { t.evaluateRelays(periodStart, time.Now()) })
	}
}

func (t *Table) evaluateRelays(periodStart, now time.Time) {
	appliedCount := 0
	for src := range t.ListStreams(nil) {
		appliedCount += src.Omissions.appliedCount
	}
	for src := range t.ListStreams(nil) {
		evidence, health := &src.Omissions, &src.Health
		isLagging := evidence.lateCount > evidence.currentCount/10 || src.DelayedAt.After(periodStart)
		isContinuous := health.IsConnected && health.ConnectedAt.Before(periodStart)
		// A relay that has stalled is not told apart from one that is about to deliver its backlog.
		isDelivering := now.Sub(health.ReceivedAt) < maxCurrentLag
		isIncomplete := isDelivering && appliedCount >= minComparedCommits && evidence.currentCount < appliedCount/2
		if isContinuous && !isLagging && (isIncomplete || len(evidence.skipped[1]) >= MaxOmittedCommits) {
			t.markUnhealthy(src, ReasonOmittedCommits, now)
		}
		if *evidence = (omissionEvidence{skipped: evidence.skipped, StartedAt: t.env.WallClock()}); !isContinuous || !isLagging { // A delay only postpones the evaluation.
			evidence.skipped = [2]map[ids.DID]ids.TID{nil, evidence.skipped[0]}
		}
	}
}

// RecordApplied counts a commit at rev that the source has supplied, and that is applied at that age.
func (src *Source) RecordApplied(rev ids.TID, age time.Duration) {
	src.Blocks.AppliedCount++
	if src.Load.appliedCount++; age <= maxCurrentLag && rev.Time().After(src.Omissions.StartedAt) {
		src.Omissions.appliedCount++
	}
}
