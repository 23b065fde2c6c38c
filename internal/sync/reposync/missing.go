package reposync

import (
	"errors"
	"iter"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

// missingCommit is a commit that its host has named and that has not been applied.
type missingCommit struct {
	delivery.Commit
	did ids.DID
	rev ids.TID
	cid cid.CID
}

// newMissingCommit describes a commit that was created between notBefore, which may be zero, and now.
func (u *headAudit) newMissingCommit(did ids.DID, rev ids.TID, commit cid.CID, notBefore, now time.Time) missingCommit {
	return missingCommit{Commit: delivery.NewCommit(rev, notBefore, now, u.wallClock()), did: did, rev: rev, cid: commit}
}

// listStreams yields the sources that carry the commits of h. A nil h selects the relays.
func (u *headAudit) listStreams(h *host) iter.Seq[*source] {
	return func(yield func(*source) bool) {
		if u.role.SubscribesToHosts() {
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

// classifyDelivery collects what is known about a commit of h for delivery.Classify.
func (u *headAudit) classifyDelivery(h *host, missing *missingCommit, now time.Time) delivery.State {
	var streams [3]delivery.Stream // Enough for most views.
	observation := delivery.Observation{
		Commit: missing.Commit, Streams: streams[:0], ResumedAt: h.audit.resumedAt, OverdueAt: h.audit.overdueAt,
		IsRefused:    h.source == nil && (h.policy.Banned || missing.CreatedAt.Before(h.unbannedAt)),
		IsInPipeline: u.isInPipeline(missing, now), IsSuspended: u.ingestion.isSuspended(now),
	}
	if entry := u.entries[missing.did]; entry != nil {
		_, observation.IsDeferred = entry.deferred.findCommit(missing.rev, missing.cid, now)
	}
	for src := range u.listStreams(h) {
		observation.Streams = append(observation.Streams, src.describeStream(h.id, missing.did, now))
	}
	return delivery.Classify(u.timing, &observation, now)
}

// describeStream returns what has been observed of src, with regard to an account on a host.
func (src *source) describeStream(hostID repostate.HostID, did ids.DID, now time.Time) delivery.Stream {
	health := &src.health
	described := delivery.Stream{
		IsHost: src.host != nil, HasAttempted: health.hasAttempted, IsConnected: health.isConnected, IsDelivering: src.isDelivering(now), IsRefusing: health.isRefusing,
		DisconnectedAt: health.disconnectedAt, ReceivedAt: health.receivedAt, DelayedAt: src.delayedAt, CursorLostAt: health.eventsLostAt,
		HostPosition: *src.findWatermark(hostID), Position: src.progress,
	}
	if src.isReliable(now) {
		described.AccountBacklogAt = src.laggingAccounts[did]
	}
	return described
}

// isReliable reports whether src has recently neither sent invalid data nor failed to serve its frames.
func (src *source) isReliable(now time.Time) bool {
	return !src.health.hasSentInvalidData(now) && now.Sub(src.prefetchFailedAt) >= demotionPeriod
}

// isInPipeline reports whether a copy of the commit waits for verification or for its barrier.
func (u *headAudit) isInPipeline(missing *missingCommit, now time.Time) bool {
	if entry := u.entries[missing.did]; entry != nil {
		for _, in := range entry.inputs.All() {
			if in.summary.Commit == missing.cid && in.summary.Rev == missing.rev && !in.source.health.hasSentInvalidData(now) {
				return true
			}
		}
	}
	return false
}

var errStalledStream = errors.New("the connection delivered nothing while a host issued commits")

// noteOverdue records that a commit of h is fetched because no stream has delivered it. Streams that are down for h are
// then no longer waited for, and connections that have been open and silent for the whole timeout are ended.
func (u *headAudit) noteOverdue(h *host, missing *missingCommit, now time.Time) {
	for src := range u.listStreams(h) {
		described := src.describeStream(h.id, missing.did, now)
		src.findWatermark(h.id).RecordOverdue(u.timing, &missing.Commit, described.IsDown(u.timing, now), h.audit.overdueAt, now)
		if health := &src.health; health.isConnected && now.Sub(syncutil.SelectLatest(health.connectedAt, health.receivedAt, src.delayedAt)) >= u.timing.SilenceTimeout {
			src.disconnect(errStalledStream)
		}
	}
	h.audit.overdueAt = now
}

// isFetchingOverdue reports whether the audit has recently supplied commits in place of the streams.
func (u *headAudit) isFetchingOverdue(now time.Time) bool {
	for _, h := range u.hosts.byURL {
		if now.Sub(h.audit.overdueAt) < u.timing.OutageWindow {
			return true
		}
	}
	return false
}
