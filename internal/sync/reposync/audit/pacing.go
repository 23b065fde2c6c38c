package audit

import (
	"context"
	"math/bits"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
)

// The audit asks a host less often while it is idle or down, and its total rate does not grow with the number of such
// hosts. Times are in audit intervals. See journal/decisions/dead-and-idle-hosts.md.
const (
	// A standard host is swept after a tenth of the time for which it has been idle, within these bounds.
	minSweepIntervals = 3
	maxSweepIntervals = 30
	// sweepsPerInterval bounds the sweeps of all standard hosts, apart from each one's first.
	sweepsPerInterval = 50
	// A host with the extensions is listed every idleListingIntervals once it has been idle for idleThresholdIntervals,
	// while a stream is connected. A commit that no stream delivers is fetched no sooner than that in any case.
	idleListingIntervals   = 4
	idleThresholdIntervals = 15
	// extensionProbeSweeps is how often a standard host is asked whether it now has the extensions, at the least.
	extensionProbeSweeps = 64

	backoffDivisor = 10
	// maxRetryDelay bounds the backoff from a host that has never answered, or has failed for long.
	maxRetryDelay = time.Minute
	// longRetrySpacing separates the requests to all hosts that have failed for over maxRetryDelay.
	longRetrySpacing = 100 * time.Millisecond
)

// pacer spaces the requests of many hosts. The engine's mutex guards it.
type pacer struct{ nextAt time.Time }

// reserve returns the first free time from earliest on.
func (p *pacer) reserve(earliest time.Time, spacing time.Duration) time.Time {
	reservedAt := syncutil.SelectLatest(earliest, p.nextAt)
	p.nextAt = reservedAt.Add(spacing)
	return reservedAt
}

// scheduleSweep returns the start of the sweep that follows one from startedAt.
func (a *auditor) scheduleSweep(startedAt time.Time) (nextAt time.Time) {
	u, now := a.owner, time.Now()
	interval := u.env.AuditInterval
	u.env.WithLock(func() { nextAt = u.sweeps.reserve(now.Add(minSweepIntervals*interval), interval/sweepsPerInterval) })
	return syncutil.SelectLatest(nextAt, now.Add(now.Sub(startedAt)), now.Add(min(now.Sub(a.changedAt)/backoffDivisor, maxSweepIntervals*interval)))
}

// scheduleRetry returns when to list the host again after err. hasAnswered says that it has been listed before.
func (a *auditor) scheduleRetry(err error, hasAnswered bool) (nextAt time.Time) {
	u, now := a.owner, time.Now()
	if a.failureCount == 0 {
		a.failingSince = now
	}
	outage, maxDelay := now.Sub(a.failingSince), maxRetryDelay
	if hasAnswered {
		maxDelay = min(max(hostclient.MaxHostRetryDelay, outage/backoffDivisor), maxRetryDelay)
	}
	if nextAt = now.Add(max(syncutil.ComputeRetryDelay(a.failureCount+2, maxDelay), hostclient.GetRetryAfter(err))); outage > maxRetryDelay {
		u.env.WithLock(func() { nextAt = syncutil.SelectLatest(nextAt, u.longRetries.reserve(now, longRetrySpacing)) })
	}
	return nextAt
}

// skipIdleListings waits through the audit intervals in which an idle host need not be listed.
func (a *auditor) skipIdleListings(ctx context.Context) error {
	u, h := a.owner, a.host
	for range idleListingIntervals - 1 {
		if a.failureCount > 0 || a.refusal != nil || len(a.laggingPages) > 0 || time.Since(a.changedAt) < idleThresholdIntervals*u.env.AuditInterval {
			return nil
		}
		isConnected := false
		u.env.WithLock(func() {
			for src := range u.Peers.ListStreams(h) {
				isConnected = isConnected || src.Health.IsConnected
			}
		})
		if !isConnected {
			return nil
		}
		if err := syncutil.Sleep(ctx, u.env.AuditInterval, nil); err != nil {
			return err
		}
	}
	return nil
}

// isExtensionProbeDue reports whether the next audit starts with listChangedRepos. Its refusals back off exponentially.
func (a *auditor) isExtensionProbeDue() bool {
	return a.refusal == nil || a.failureCount > 0 || a.sweepCount%extensionProbeSweeps == 0 || a.sweepCount > 1 && bits.OnesCount(a.sweepCount) == 1
}
