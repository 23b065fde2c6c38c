package reposync

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// A relay is judged once in each Timing.OmissionCheckInterval. It is demoted if it skipped
	// maxWithheldCommits and did not deliver them in a whole period after that, or if it delivered less
	// than half as many current commits as were applied, without lagging.
	maxWithheldCommits = 3
	minComparedCommits = 20
	maxSkippedCommits  = 256 // Remembered for each relay and period.
	reasonWithheld     = "withheld_commits"
)

// withholdingState is the evidence against one relay. core.mu guards it.
type withholdingState struct {
	// skipped holds the commits that it passed without delivering them: those found in the current
	// period, then those found in the previous one.
	skipped   [2]map[ids.DID]ids.TID
	startedAt time.Time // The wall time at which the current period began.
	// Commits that arrived in the current period, within maxCurrentLag and later.
	currentCount, lateCount int
	appliedCount            int // Those that were issued in it, and applied within maxCurrentLag.
}

// noteEvent counts a commit, and withdraws the evidence that a late one, or a #sync in its place, refutes.
func (w *withholdingState) noteEvent(summary *firehose.Summary, wallTime time.Time) {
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

// noteSkipped records evidence against the relays that have passed a commit of h. The caller has
// checked that no stream has announced it.
func (u *headAudit) noteSkipped(h *host, missing *missingCommit) {
	for src := range u.listStreams(nil) {
		evidence := &src.withholding
		isAccountable := src.health.isConnected && src.health.connectedAt.Before(missing.CreatedAt)
		if isAccountable && src.findWatermark(h.id).HasPassed(u.timing, &missing.Commit) && len(evidence.skipped[0]) < maxSkippedCommits {
			if evidence.skipped[0] == nil {
				evidence.skipped[0] = make(map[ids.DID]ids.TID)
			}
			evidence.skipped[0][missing.did] = missing.rev
		}
	}
}

// runWithholdingChecks judges the relays.
func (u *headAudit) runWithholdingChecks(ctx context.Context) error {
	for {
		periodStart := time.Now()
		if err := syncutil.Sleep(ctx, u.timing.OmissionCheckInterval, nil); err != nil {
			return err
		}
		u.withLock(func() { u.judgeRelays(periodStart, time.Now()) })
	}
}

func (u *headAudit) judgeRelays(periodStart, now time.Time) {
	appliedCount := 0
	for src := range u.listStreams(nil) {
		appliedCount += src.withholding.appliedCount
	}
	for src := range u.listStreams(nil) {
		evidence, health := &src.withholding, &src.health
		isLagging := evidence.lateCount > evidence.currentCount/10 || src.delayedAt.After(periodStart)
		isContinuous := health.isConnected && health.connectedAt.Before(periodStart)
		// A relay that has stalled is not told apart from one that is about to deliver its backlog.
		isDelivering := now.Sub(health.receivedAt) < maxCurrentLag
		isIncomplete := isDelivering && appliedCount >= minComparedCommits && evidence.currentCount < appliedCount/2
		if isContinuous && !isLagging && (isIncomplete || len(evidence.skipped[1]) >= maxWithheldCommits) {
			u.ingestion.demote(src, reasonWithheld, now)
		}
		if *evidence = (withholdingState{skipped: evidence.skipped, startedAt: u.wallClock()}); !isContinuous || !isLagging { // A delay only postpones the judgment.
			evidence.skipped = [2]map[ids.DID]ids.TID{nil, evidence.skipped[0]}
		}
	}
}
