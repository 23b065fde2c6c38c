package reposync

import (
	"errors"
	"iter"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// A commit that a host has and we lack is either in transit or lost. It is fetched only once every
// stream has skipped it, or has stopped advancing toward it through no fault of this node.
// See journal/head-audit.md.

// missingCommit is a commit that its host has named and that has not been applied.
type missingCommit struct {
	did    ids.DID
	rev    ids.TID
	commit cid.CID
	// revTime is the time of rev, or the wall time at which the host named it if that is earlier.
	revTime time.Time
	// pageRev is the latest revision, up to the present, of the heads that were listed with it. An
	// overloaded host may store a commit seconds after it has chosen the revision.
	pageRev ids.TID
	// createdAt estimates its creation on the monotonic clock.
	createdAt time.Time
	// isLagging says that classifyDelivery last found it waiting in a relay, behind earlier commits of its account.
	isLagging bool
}

// newMissingCommit describes a commit that was created between notBefore, which may be zero, and now.
// The host's clock is trusted only within those bounds.
func (u *headAudit) newMissingCommit(did ids.DID, rev ids.TID, commit cid.CID, notBefore, now time.Time) missingCommit {
	wallTime := u.wallClock()
	age := max(0, wallTime.Sub(rev.Time()))
	missing := missingCommit{did: did, rev: rev, commit: commit, revTime: wallTime.Add(-age), pageRev: min(rev, ids.NewTID(wallTime, 0)), createdAt: now.Add(-age)}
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
	deliveryOverdue                        // Every stream is down or has stopped advancing.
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

// hasPassed reports whether src is delivering commits of h that are clearly later than missing. A stream carries one
// host's commits in order, apart from Config.AuditGrace of reordering. That applies by the host's clock and by ours,
// because a relay that catches up, or resumes after a pause, has many seconds of commits in progress at once.
func (u *headAudit) hasPassed(src *source, h *host, missing *missingCommit) bool {
	position := src.findWatermark(h.id)
	return u.isBeyond(position, missing) && position.rev.Time().After(missing.revTime.Add(u.config.AuditGrace))
}

// isBeyond is hasPassed for any commit so far, not only the last.
func (u *headAudit) isBeyond(position *watermark, missing *missingCommit) bool {
	return position.highestRev.Time().After(missing.revTime.Add(u.config.AuditGrace)) && position.earlierRevs[0] >= missing.pageRev
}

// isDown reports whether src has refused connections for longer than a failover takes. A timeout may only mean load.
func (u *headAudit) isDown(src *source, now time.Time) bool {
	return src.health.isRefusing && now.Sub(src.health.disconnectedAt) >= u.config.AuditGrace/2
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
	if missing.isLagging = u.isBehindItsAccount(missing, now); missing.isLagging || u.isInPipeline(missing, now) || u.ingestion.isSuspended(now) {
		return deliveryInTransit
	}
	state, isExpected := deliveryOverdue, false
	for src := range u.listStreams(h) {
		switch {
		case !src.health.isConnected && now.Sub(h.audit.resumedAt) < u.config.MaxStreamLag/2:
			return deliveryInTransit // It was probably this node that was cut off, and the stream is about to resume.
		case u.isDown(src, now):
		case u.hasPassed(src, h, missing):
			state = deliverySkipped
		case u.mayDeliver(src, h, missing, now):
			isExpected = true
		}
	}
	// A commit that one stream has lost does not wait for the whole backlog of another.
	if isExpected && (state != deliverySkipped || now.Sub(missing.createdAt) < u.config.MaxStreamLag) {
		return deliveryInTransit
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
	position, maxLag := src.findWatermark(h.id), u.config.MaxStreamLag
	isApproaching := func(w *watermark) bool { return now.Sub(w.advancedAt) < maxLag && !u.isBeyond(w, missing) }
	switch {
	case u.isSuperseded(position, h, now):
		return false
	case !src.health.hasAttempted && (src.host != nil || u.ingestion.isConnecting()):
		return true
	case src.host != nil && now.Sub(src.health.receivedAt) < u.config.AuditGrace:
		return true // A host's own stream has no reason to withhold what the host lists.
	case missing.createdAt.Before(src.health.eventsLostAt) && !src.isDelivering(now):
		return now.Sub(missing.createdAt) < u.config.AuditGrace
	default:
		// For a host without later commits, those of all hosts show whether the stream is approaching this one.
		waitTime := now.Sub(selectLatest(missing.createdAt, src.delayedAt, h.audit.resumedAt))
		return waitTime < maxLag || waitTime < maxBacklogPeriods*maxLag && (isApproaching(position) || isApproaching(&src.progress))
	}
}

var errStalledStream = errors.New("the connection delivered nothing while a host issued commits")

// noteOverdue records that a commit of h is fetched because no stream has delivered it. Streams that are down for h are
// then no longer waited for, and connections that have been open and silent for the whole timeout are ended.
func (u *headAudit) noteOverdue(h *host, missing *missingCommit, now time.Time) {
	for src := range u.listStreams(h) {
		position := src.findWatermark(h.id)
		// The fetches during a stream's catch-up must not move its goal, or their load would keep it behind for ever.
		if !u.isSuperseded(position, h, now) {
			position.overdueCount++
		}
		if u.isDown(src, now) || position.overdueCount >= maxWithheldCommits {
			position.supersededRev = max(position.supersededRev, ids.NewTID(missing.revTime, 0))
		}
		if health := &src.health; health.isConnected && now.Sub(selectLatest(health.connectedAt, health.receivedAt, src.delayedAt)) >= u.config.MaxStreamLag {
			src.disconnect(errStalledStream)
		}
	}
	h.audit.overdueAt = now
}

// isSuperseded reports whether a stream has yet to reach the commits of h that were fetched while it was down.
func (u *headAudit) isSuperseded(position *watermark, h *host, now time.Time) bool {
	return position.rev < position.supersededRev && now.Sub(h.audit.overdueAt) < u.config.MaxStreamLag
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
