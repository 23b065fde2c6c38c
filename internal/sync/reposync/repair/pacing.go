package repair

import (
	"time"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

const (
	// pacedBackfillSpacing keeps a backfill at four fifths of the reference PDS's limit, on a host that refuses requests and names no limit.
	pacedBackfillSpacing = 125 * time.Millisecond
	// A standard host gets one retry, of up to three requests, in each refusedRetrySpacing for all the repositories that it refuses.
	refusedRetrySpacing = 500 * time.Millisecond
)

// reservedPercent is the part of a host's rate limit that each priority leaves to those above it and to the head audit.
var reservedPercent = [priorityCount]int64{priorityRepair: 5, priorityBackfill: netclient.BackgroundReservedPercent}

// getResumeTime returns the time before which h gets no request of a priority and a kind, or the zero time.
func (p *Repairer) getResumeTime(h *hostQueues, priority priority, kind requestKind) time.Time {
	if priority == priorityUrgent {
		return time.Time{}
	}
	quota := netclient.QuotaGeneral
	if kind == kindDownload {
		quota = netclient.QuotaExports
	}
	resumeAt := syncutil.SelectLatest(h.Repairs.RetryAt, p.env.Network.GetResumeTime(h.URL, quota, reservedPercent[priority]))
	if priority == priorityBackfill {
		resumeAt = syncutil.SelectLatest(resumeAt, h.nextBackfillAt)
	}
	return resumeAt
}

// isQuotaReserved reports whether h has no request to spare for a reader. Anyone can wait for a revision that does not
// exist, so readers get no more of a rate limit than a backfill. Their repairs then keep the priority that they have anyway.
func (p *Repairer) isQuotaReserved(h *peer.Host, now time.Time) bool {
	isRefusing := p.hosts[h].isBackfillPaced && h.Repairs.RetryAt.After(now)
	return isRefusing || p.env.Network.GetResumeTime(h.URL, netclient.QuotaGeneral, reservedPercent[priorityBackfill]).After(now)
}

// GetBackfillResumeTime returns the time until which the rate limit of h keeps its backfill waiting, or the zero time.
func (p *Repairer) GetBackfillResumeTime(h *peer.Host) time.Time {
	return syncutil.SelectLatest(
		p.env.Network.GetResumeTime(h.URL, netclient.QuotaGeneral, reservedPercent[priorityBackfill]),
		p.env.Network.GetResumeTime(h.URL, netclient.QuotaExports, reservedPercent[priorityBackfill]),
	)
}

// paceRetry reserves the next attempt of a repository that its standard host has refused. Its first retry is not paced.
func (p *Repairer) paceRetry(h *hostQueues, entry *repotable.Entry, now time.Time) {
	if task := p.tasks[entry]; task != nil && h.IsStandard && entry.GetAttempts() > 1 {
		task.pacedUntil = syncutil.SelectLatest(now, h.nextRetryAt)
		h.nextRetryAt = task.pacedUntil.Add(refusedRetrySpacing)
	}
}
