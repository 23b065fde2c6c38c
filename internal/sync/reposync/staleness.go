package reposync

import (
	"cmp"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

// The values of Staleness.Cause.
const (
	CauseNone      = "none"
	CauseDirectory = "directory" // No identity barrier completes, so nothing is applied.
	CauseStreams   = "streams"   // The relays lag, or the head audit has taken their place.
	CauseBacklog   = "backlog"   // Received commits wait for this node.
	CauseDeferred  = "deferred"  // The same, but only those of accounts with bulk or old commits.
)

// Staleness says how far a sink may be behind the hosts, and why.
type Staleness struct {
	Age   time.Duration
	Cause string
}

// GetStaleness returns the largest delay that the engine knows of.
func (e *Engine) GetStaleness() Staleness {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	if e.ingestion.isSuspended(now) {
		return Staleness{now.Sub(e.directory.confirmedAt), CauseDirectory}
	}
	staleness, restored := e.measureStreamDelay(now), e.spool.restored
	for _, src := range e.ingestion.sources {
		if src.cursor.spans.Len() == 0 || src.inputBytes+restored.inputBytes == 0 {
			continue
		}
		if age := now.Sub(src.cursor.spans.Front().openedAt); age > max(staleness.Age, delivery.FreshnessTarget) {
			if staleness = (Staleness{age, CauseBacklog}); src.deferredCount+restored.deferredCount > 0 {
				staleness.Cause = CauseDeferred
			}
		}
	}
	return staleness
}

// measureStreamDelay returns how late commits reach a view: the lag of its best relay or, if none
// delivers, the age of the listings of the hosts that answer.
func (e *core) measureStreamDelay(now time.Time) Staleness {
	var lags []time.Duration
	isConnected, lastContact := e.role.SubscribesToHosts(), e.startedAt
	for src := range e.audit.listStreams(nil) {
		isConnected, lastContact = isConnected || src.health.isConnected, syncutil.SelectLatest(lastContact, src.health.disconnectedAt)
		if now.Sub(src.health.receivedAt) < lagWindow && e.isLagPlausible(src, now) {
			lags = append(lags, src.health.lag)
		}
	}
	if len(lags) > 0 && (slices.Min(lags) <= delivery.FreshnessTarget || !e.audit.isFetchingOverdue(now)) {
		if lag := slices.Min(lags); lag > delivery.FreshnessTarget {
			return Staleness{lag, CauseStreams}
		}
		return Staleness{slices.Min(lags), CauseNone}
	}
	var listingAge, missingAge time.Duration
	for _, h := range e.hosts.byURL {
		audit := &h.audit
		if lastContact = syncutil.SelectLatest(lastContact, audit.completedAt); audit.isComplete && audit.lastError == nil && !h.isUnused && !h.policy.Banned {
			listingAge = max(listingAge, now.Sub(audit.completedAt))
			if !audit.missingSince.IsZero() {
				missingAge = max(missingAge, now.Sub(audit.missingSince))
			}
		}
	}
	switch {
	case isConnected && !e.audit.isFetchingOverdue(now) && missingAge <= delivery.FreshnessTarget:
		return Staleness{0, CauseNone}
	case listingAge == 0:
		return Staleness{now.Sub(lastContact), CauseStreams}
	default:
		return Staleness{listingAge, CauseStreams}
	}
}

// maxCommitAge exceeds the retention of any stream, so an older revision is no timestamp.
const maxCommitAge = 365 * 24 * time.Hour

// isLagPlausible reports whether the lag of src can be real. The protocol requires only that revisions increase, and a
// host's clock can be wrong. So a lag is refuted if the audit has since found nothing missing from the hosts that src delivers.
func (e *core) isLagPlausible(src *source, now time.Time) bool {
	lag := src.health.lag
	if lag <= delivery.FreshnessTarget || lag > maxCommitAge {
		return lag <= delivery.FreshnessTarget
	}
	isRefuted := false
	for hostID, position := range src.watermarks {
		if h := e.hosts.byID[hostID]; now.Sub(position.ReceivedAt) < 2*lagWindow {
			if h == nil || lag <= now.Add(delivery.FreshnessTarget).Sub(h.audit.getComparedTime()) {
				return true
			}
			isRefuted = true
		}
	}
	return !isRefuted
}

// getComparedTime returns a time before which every commit of the host is applied or being repaired, or the zero time.
func (s *auditState) getComparedTime() time.Time {
	if s.cursor.spans.Len() > 0 {
		return s.cursor.spans.Front().openedAt
	}
	return s.completedAt
}

// maxReportedHosts bounds the labels of a metric.
const maxReportedHosts = 100

// measureFailingHosts returns how far the sink may be behind the largest hosts that it can neither list nor follow in a stream,
// or that fail or delay its repairs. That is not part of Staleness, because only somebody who reaches such a host can tell that it is not simply down.
func (e *core) measureFailingHosts() map[string]time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	var failing []*host
	now := time.Now()
	for _, h := range e.hosts.byURL {
		if (h.isOutOfContact(now) || h.findOldestFailure() != nil || h.measurePendingRepairs(now) > 0) && !h.isUnused && !h.policy.Banned {
			failing = append(failing, h)
		}
	}
	slices.SortFunc(failing, func(a, b *host) int { return cmp.Compare(b.accountCount, a.accountCount) })
	ages := make(map[string]time.Duration)
	for _, h := range failing[:min(len(failing), maxReportedHosts)] {
		if h.isOutOfContact(now) {
			contactAt := syncutil.SelectLatest(e.startedAt, h.audit.completedAt)
			for src := range e.audit.listStreams(h) {
				if position := src.watermarks[h.id]; position != nil {
					contactAt = syncutil.SelectLatest(contactAt, position.AdvancedAt.Add(-max(0, position.Age)))
				}
			}
			ages[h.url] = now.Sub(contactAt)
		}
		ages[h.url] = max(ages[h.url], h.measurePendingRepairs(now))
		if entry := h.findOldestFailure(); entry != nil {
			ages[h.url] = max(ages[h.url], now.Sub(entry.schedule.behindSince))
		}
	}
	return ages
}

// GetHostStaleness returns the values of sync_host_staleness_seconds by host URL.
func (e *Engine) GetHostStaleness() map[string]time.Duration { return e.measureFailingHosts() }

func (h *host) isOutOfContact(now time.Time) bool {
	return h.audit.isFailing(now) && (h.source == nil || !h.source.health.isConnected)
}

func (h *host) addFailedRepair(entry *repoEntry) {
	h.failedRepairs[entry] = struct{}{}
	if oldest := h.oldestFailure; oldest != nil && entry.schedule.behindSince.Before(oldest.schedule.behindSince) {
		h.oldestFailure = nil
	}
}

// findOldestFailure returns the entry of failedRepairs that has been behind for the longest time, or nil. An account that its
// host has yet to activate, or serves below its erased revision, lacks nothing that the host could supply.
func (h *host) findOldestFailure() *repoEntry {
	isBehind := func(entry *repoEntry) bool {
		_, isFailed := h.failedRepairs[entry]
		return isFailed && !entry.IsErasedAhead() && !entry.AwaitsActivation()
	}
	if !isBehind(h.oldestFailure) {
		h.oldestFailure = nil
		for entry := range h.failedRepairs {
			if isBehind(entry) && (h.oldestFailure == nil || entry.schedule.behindSince.Before(h.oldestFailure.schedule.behindSince)) {
				h.oldestFailure = entry
			}
		}
	}
	return h.oldestFailure
}

// measurePendingRepairs returns how far the repairs are behind that have taken longer than delivery.FreshnessTarget to reach a signed
// head, or 0. It examines those that are first in a queue, or last in a request.
func (h *host) measurePendingRepairs(now time.Time) (age time.Duration) {
	if h.untriedCount == 0 {
		return 0
	}
	addEntry := func(entry *repoEntry) {
		if entry.schedule.isUntried && entry.GetTarget() != nil && entry.Head.State != repostate.AwaitingHost && now.Sub(entry.schedule.startedAt) > delivery.FreshnessTarget {
			age = max(age, now.Sub(entry.schedule.behindSince))
		}
	}
	for _, queues := range h.queues {
		for _, queue := range queues {
			if queue.Len() > 0 {
				addEntry(queue.entries[0])
			}
		}
	}
	for request := range h.requests {
		addEntry(request.jobs[len(request.jobs)-1].entry)
	}
	return age
}
