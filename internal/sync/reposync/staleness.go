package reposync

import (
	"cmp"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/peer"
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
	e.env.Lock()
	defer e.env.Unlock()
	now := time.Now()
	if e.peers.IsSuspended(now) {
		return Staleness{now.Sub(e.peers.ConfirmedAt), CauseDirectory}
	}
	staleness := e.measureStreamDelay(now)
	restoredCount, restoredBytes := e.backlog.MeasureRestored()
	for _, src := range e.peers.Sources {
		if src.Cursor.Spans.Len() == 0 || src.Memory.ByteCount+restoredBytes == 0 {
			continue
		}
		if age := now.Sub(src.Cursor.Spans.Front().OpenedAt); age > max(staleness.Age, delivery.FreshnessTarget) {
			if staleness = (Staleness{age, CauseBacklog}); e.backlog.CountFrames(src)+restoredCount > 0 {
				staleness.Cause = CauseDeferred
			}
		}
	}
	return staleness
}

// measureStreamDelay returns how late commits reach a view: the lag of its best relay or, if none
// delivers, the age of the listings of the hosts that answer.
func (e *Engine) measureStreamDelay(now time.Time) Staleness {
	var lags []time.Duration
	isConnected, lastContact := e.env.Role.SubscribesToHosts(), e.env.StartedAt
	for src := range e.peers.ListStreams(nil) {
		isConnected, lastContact = isConnected || src.Health.IsConnected, syncutil.SelectLatest(lastContact, src.Health.DisconnectedAt)
		if now.Sub(src.Health.ReceivedAt) < peer.LagWindow && e.isLagPlausible(src, now) {
			lags = append(lags, src.Health.Lag)
		}
	}
	if len(lags) > 0 && (slices.Min(lags) <= delivery.FreshnessTarget || !e.isFetchingOverdue(now)) {
		if lag := slices.Min(lags); lag > delivery.FreshnessTarget {
			return Staleness{lag, CauseStreams}
		}
		return Staleness{slices.Min(lags), CauseNone}
	}
	var listingAge, missingAge time.Duration
	for _, h := range e.peers.ByURL {
		audit := &h.Audit
		if lastContact = syncutil.SelectLatest(lastContact, audit.CompletedAt); audit.IsComplete && audit.LastError == nil && !h.IsUnused && !h.Policy.Banned {
			listingAge = max(listingAge, now.Sub(audit.CompletedAt))
			if !audit.MissingSince.IsZero() {
				missingAge = max(missingAge, now.Sub(audit.MissingSince))
			}
		}
	}
	switch {
	case isConnected && !e.isFetchingOverdue(now) && missingAge <= delivery.FreshnessTarget:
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
func (e *Engine) isLagPlausible(src *peer.Source, now time.Time) bool {
	lag := src.Health.Lag
	if lag <= delivery.FreshnessTarget || lag > maxCommitAge {
		return lag <= delivery.FreshnessTarget
	}
	isRefuted := false
	for hostID, position := range src.Watermarks {
		if h := e.peers.ByID[hostID]; now.Sub(position.ReceivedAt) < 2*peer.LagWindow {
			if h == nil || lag <= now.Add(delivery.FreshnessTarget).Sub(h.Audit.GetComparedTime()) {
				return true
			}
			isRefuted = true
		}
	}
	return !isRefuted
}

// maxReportedHosts bounds the labels of a metric.
const maxReportedHosts = 100

// measureFailingHosts returns how far the sink may be behind the largest hosts that it can neither list nor follow in a stream,
// or that fail or delay its repairs. That is not part of Staleness, because only somebody who reaches such a host can tell that it is not simply down.
func (e *Engine) measureFailingHosts() map[string]time.Duration {
	e.env.Lock()
	defer e.env.Unlock()
	var failing []*peer.Host
	now := time.Now()
	for _, h := range e.peers.ByURL {
		if (h.IsOutOfContact(now) || e.repairs.MeasureDelay(h, now) > 0) && !h.IsUnused && !h.Policy.Banned {
			failing = append(failing, h)
		}
	}
	slices.SortFunc(failing, func(a, b *peer.Host) int { return cmp.Compare(b.AccountCount, a.AccountCount) })
	ages := make(map[string]time.Duration)
	for _, h := range failing[:min(len(failing), maxReportedHosts)] {
		if h.IsOutOfContact(now) {
			contactAt := syncutil.SelectLatest(e.env.StartedAt, h.Audit.CompletedAt)
			for src := range e.peers.ListStreams(h) {
				if position := src.Watermarks[h.ID]; position != nil {
					contactAt = syncutil.SelectLatest(contactAt, position.AdvancedAt.Add(-max(0, position.Age)))
				}
			}
			ages[h.URL] = now.Sub(contactAt)
		}
		ages[h.URL] = max(ages[h.URL], e.repairs.MeasureDelay(h, now))
	}
	return ages
}

// GetHostStaleness returns the values of sync_host_staleness_seconds by host URL.
func (e *Engine) GetHostStaleness() map[string]time.Duration { return e.measureFailingHosts() }

// isFetchingOverdue reports whether the audit has recently supplied commits in place of the streams.
func (e *Engine) isFetchingOverdue(now time.Time) bool {
	for _, h := range e.peers.ByURL {
		if now.Sub(h.Audit.OverdueAt) < e.env.Timing.OutageWindow {
			return true
		}
	}
	return false
}
