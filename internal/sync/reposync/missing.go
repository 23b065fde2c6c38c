package reposync

import (
	"errors"
	"iter"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// A commit that a host has and we lack is either in transit or lost. It is fetched only once every
// stream has skipped it, or has failed to deliver it in time through no fault of this node.
// See journal/head-audit.md.

// missingCommit is a commit that its host has named and that has not been applied.
type missingCommit struct {
	did    ids.DID
	rev    ids.TID
	commit cid.CID
	// revTime is the time of rev, or the wall time at which the host named it if that is earlier.
	revTime time.Time
	// createdAt estimates its creation on the monotonic clock.
	createdAt time.Time
}

// newMissingCommit describes a commit that was created between notBefore, which may be zero, and now.
// The host's clock is trusted only within those bounds.
func (u *headAudit) newMissingCommit(did ids.DID, rev ids.TID, commit cid.CID, notBefore, now time.Time) missingCommit {
	wallTime := u.wallClock()
	age := max(0, wallTime.Sub(rev.Time()))
	missing := missingCommit{did: did, rev: rev, commit: commit, revTime: wallTime.Add(-age), createdAt: now.Add(-age)}
	if missing.createdAt.Before(notBefore) {
		missing.createdAt = notBefore
	}
	return missing
}

// deliveryState is what the streams are doing about a missingCommit.
type deliveryState uint8

const (
	deliveryInTransit deliveryState = iota // A stream may still deliver it.
	deliveryDeferred                       // It has arrived, and waits for its turn.
	deliveryRefused                        // The host was banned, so any copy was discarded.
	deliverySkipped                        // A stream has passed it, and none is expected to deliver it.
	deliveryOverdue                        // Every stream is down or too far behind.
)

// listStreams yields the sources that carry the commits of h. A nil h selects the relays.
func (u *headAudit) listStreams(h *host) iter.Seq[*source] {
	return func(yield func(*source) bool) {
		if u.policy.subscribesToHosts {
			if h != nil && h.source != nil && !h.policy.Banned {
				yield(h.source)
			}
			return
		}
		for _, src := range u.ingestion.sources {
			if !yield(src) {
				return
			}
		}
	}
}

// hasPassed reports whether src has delivered commits of h that are clearly later than missing. A stream
// carries one host's commits in the order of that host's clock, apart from Config.AuditGrace of reordering.
func (u *headAudit) hasPassed(src *source, h *host, missing *missingCommit) bool {
	threshold := missing.revTime.Add(u.config.AuditGrace)
	return src.findWatermark(h.id).rev.Time().After(threshold) && u.wallClock().After(threshold)
}

// isAvailable reports whether src is connected, or has not been disconnected for longer than a failover takes.
func (u *headAudit) isAvailable(src *source, now time.Time) bool {
	health := &src.health
	return health.isConnected || !health.hasAttempted || now.Sub(health.disconnectedAt) < u.config.AuditGrace/2
}

// classifyDelivery decides whether a commit of h must be fetched.
func (u *headAudit) classifyDelivery(h *host, missing *missingCommit, now time.Time) deliveryState {
	if h.source == nil && (h.policy.Banned || missing.createdAt.Before(h.unbannedAt)) {
		return deliveryRefused
	}
	if entry := u.entries[missing.did]; entry != nil {
		if _, found := entry.deferred.findCommit(missing.rev, missing.commit, now); found {
			return deliveryDeferred
		}
	}
	if u.isInPipeline(missing, now) || u.ingestion.isSuspended(now) {
		return deliveryInTransit
	}
	state := deliveryOverdue
	for src := range u.listStreams(h) {
		switch {
		case !src.health.isConnected && now.Sub(h.audit.resumedAt) < u.config.MaxStreamLag/2:
			return deliveryInTransit // It was probably this node that was cut off, and the stream is about to resume.
		case !u.isAvailable(src, now):
		case u.hasPassed(src, h, missing):
			state = deliverySkipped
		case u.mayDeliver(src, h, missing, now):
			return deliveryInTransit
		}
	}
	return state
}

// isInPipeline reports whether a copy of the commit waits for verification or for its barrier.
func (u *headAudit) isInPipeline(missing *missingCommit, now time.Time) bool {
	if entry := u.entries[missing.did]; entry != nil {
		for _, in := range entry.inputs.all() {
			if in.summary.Commit == missing.commit && in.summary.Rev == missing.rev && !in.source.health.hasSentInvalidData(now) {
				return true
			}
		}
	}
	return false
}

// mayDeliver reports whether a source that has not passed a commit of h is still given time for it.
func (u *headAudit) mayDeliver(src *source, h *host, missing *missingCommit, now time.Time) bool {
	age, position, maxLag := now.Sub(missing.createdAt), src.findWatermark(h.id).rev, u.config.MaxStreamLag
	sinceExcuse := now.Sub(src.getExcusedUntil(h))
	switch {
	case position < h.audit.overdueRev && now.Sub(h.audit.overdueAt) < maxLag:
		return false // It has not yet reached what was fetched without it, so its backlog is useless.
	case !src.health.hasAttempted && (src.host != nil || u.ingestion.isConnecting()):
		return true
	case src.host != nil && now.Sub(src.health.receivedAt) < u.config.AuditGrace:
		return true // A host's own stream has no reason to withhold what the host lists.
	case sinceExcuse > 2*freshnessTarget && src.isBehind(now) && src.health.lag > maxLag && missing.revTime.Sub(position.Time()) > maxLag:
		return false // It is delivering commits that are already later than the limit, by both clocks, and does not gain.
	case sinceExcuse < maxLag && (src.isDelivering(now) || now.Sub(u.directory.resumedAt) < maxLag):
		return true
	case missing.createdAt.Before(src.health.eventsLostAt):
		return age < u.config.AuditGrace
	default:
		return age < maxLag
	}
}

var errStalledStream = errors.New("the connection delivered nothing while a host issued commits")

// reconnectSilentStreams ends the connections that have been open, and silent, for as long as an overdue commit of h may take.
func (u *headAudit) reconnectSilentStreams(h *host, now time.Time) {
	for src := range u.listStreams(h) {
		if health := &src.health; health.isConnected && now.Sub(selectLatest(health.connectedAt, health.receivedAt, src.delayedAt)) >= u.config.MaxStreamLag {
			src.disconnect(errStalledStream)
		}
	}
}

// isFetchingOverdue reports whether the audit has recently supplied commits in place of the streams.
func (u *headAudit) isFetchingOverdue(now time.Time) bool {
	for _, h := range u.hosts.byURL {
		if now.Sub(h.audit.overdueAt) < u.config.MaxStreamLag {
			return true
		}
	}
	return false
}
