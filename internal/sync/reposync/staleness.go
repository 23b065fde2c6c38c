package reposync

import (
	"cmp"
	"slices"
	"time"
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
		if src.cursor.spans.len() == 0 || src.inputBytes+restored.inputBytes == 0 {
			continue
		}
		if age := now.Sub(src.cursor.spans.front().openedAt); age > max(staleness.Age, freshnessTarget) {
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
	isConnected, lastContact := e.policy.subscribesToHosts, e.startedAt
	for src := range e.audit.listStreams(nil) {
		isConnected, lastContact = isConnected || src.health.isConnected, selectLatest(lastContact, src.health.disconnectedAt)
		if now.Sub(src.health.receivedAt) < lagWindow {
			lags = append(lags, src.health.lag)
		}
	}
	if len(lags) > 0 && (slices.Min(lags) <= freshnessTarget || !e.audit.isFetchingOverdue(now)) {
		if lag := slices.Min(lags); lag > freshnessTarget {
			return Staleness{lag, CauseStreams}
		}
		return Staleness{slices.Min(lags), CauseNone}
	}
	var listingAge, missingAge time.Duration
	for _, h := range e.hosts.byURL {
		audit := &h.audit
		if lastContact = selectLatest(lastContact, audit.completedAt); audit.isComplete && audit.lastError == nil && !h.isUnused && !h.policy.Banned {
			listingAge = max(listingAge, now.Sub(audit.completedAt))
			if !audit.missingSince.IsZero() {
				missingAge = max(missingAge, now.Sub(audit.missingSince))
			}
		}
	}
	switch {
	case isConnected && !e.audit.isFetchingOverdue(now) && missingAge <= freshnessTarget:
		return Staleness{0, CauseNone}
	case listingAge == 0:
		return Staleness{now.Sub(lastContact), CauseStreams}
	default:
		return Staleness{listingAge, CauseStreams}
	}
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
		if (h.isOutOfContact(now) || h.failsRepairs() || h.measurePendingRepairs(now) > freshnessTarget) && !h.isUnused && !h.policy.Banned {
			failing = append(failing, h)
		}
	}
	slices.SortFunc(failing, func(a, b *host) int { return cmp.Compare(b.accountCount, a.accountCount) })
	ages := make(map[string]time.Duration)
	for _, h := range failing[:min(len(failing), maxReportedHosts)] {
		if h.isOutOfContact(now) {
			contactAt := selectLatest(e.startedAt, h.audit.completedAt)
			for src := range e.audit.listStreams(h) {
				if position := src.watermarks[h.id]; position != nil {
					contactAt = selectLatest(contactAt, position.advancedAt.Add(-max(0, position.age)))
				}
			}
			ages[h.url] = now.Sub(contactAt)
		}
		ages[h.url] = max(ages[h.url], h.measurePendingRepairs(now))
		if h.failsRepairs() {
			ages[h.url] = max(ages[h.url], h.measureFailedRepairs(now))
		}
	}
	return ages
}

// GetHostStaleness returns the values of sync_host_staleness_seconds by host URL.
func (e *Engine) GetHostStaleness() map[string]time.Duration { return e.measureFailingHosts() }

func (h *host) isOutOfContact(now time.Time) bool {
	return h.audit.isFailing(now) && (h.source == nil || !h.source.health.isConnected)
}

// failsRepairs ignores the failures of single accounts, which can last for good.
func (h *host) failsRepairs() bool { return h.failureCount > 0 && len(h.failedRepairs) > 0 }

// measureFailedRepairs returns the highest age in a sample of failedRepairs.
func (h *host) measureFailedRepairs(now time.Time) (age time.Duration) {
	remainingCount := 16
	for entry := range h.failedRepairs {
		age = max(age, now.Sub(entry.schedule.startedAt))
		if remainingCount--; remainingCount == 0 {
			break
		}
	}
	return age
}

// measurePendingRepairs returns the highest age of the repairs toward a signed head that are first in a queue, or last in a request.
func (h *host) measurePendingRepairs(now time.Time) (age time.Duration) {
	if h.untriedCount == 0 {
		return 0
	}
	addEntry := func(entry *repoEntry) {
		if entry.schedule.isUntried && entry.repair.target != nil && entry.head.State != AwaitingHost {
			age = max(age, now.Sub(entry.schedule.startedAt))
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
