package audit

import (
	"errors"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

// Backlog are the commits that have arrived and wait in this node. See backlog.Backlog for its methods.
type Backlog interface {
	HasFrames(entry *repotable.Entry) bool
	HasCommit(entry *repotable.Entry, rev ids.TID, commit cid.CID, now time.Time) bool
	AwaitCommit(entry *repotable.Entry, rev ids.TID, commit cid.CID, now time.Time, onDone func(now time.Time)) bool
}

// LossDetector gives the engine's observations to delivery.Classify. The engine's mutex is held in its methods.
type LossDetector struct {
	env     *env.Env
	peers   *peer.Table
	repos   *repotable.Table
	backlog Backlog
}

// NewLossDetector returns a detector, which has no state of its own.
func NewLossDetector(environment *env.Env, peers *peer.Table, repos *repotable.Table, deferred Backlog) *LossDetector {
	return &LossDetector{env: environment, peers: peers, repos: repos, backlog: deferred}
}

// IsInTransit reports whether a stream is still expected to deliver a commit that h has named.
func (d *LossDetector) IsInTransit(h *peer.Host, did ids.DID, commit *repostate.SignedCommit, now time.Time) bool {
	missing := d.newMissingCommit(did, commit.Rev, commit.CID, time.Time{}, now)
	return d.classifyDelivery(h, &missing, now).IsInTransit()
}

// missingCommit is a commit that its host has named and that has not been applied.
type missingCommit struct {
	delivery.Commit
	did ids.DID
	rev ids.TID
	cid cid.CID
}

// newMissingCommit describes a commit that was created between notBefore, which may be zero, and now.
func (d *LossDetector) newMissingCommit(did ids.DID, rev ids.TID, commit cid.CID, notBefore, now time.Time) missingCommit {
	return missingCommit{Commit: delivery.NewCommit(rev, notBefore, now, d.env.WallClock()), did: did, rev: rev, cid: commit}
}

// classifyDelivery collects what is known about a commit of h for delivery.Classify.
func (d *LossDetector) classifyDelivery(h *peer.Host, missing *missingCommit, now time.Time) delivery.State {
	var streams [3]delivery.Stream // Enough for most views.
	awaitedSince := syncutil.SelectLatest(missing.CreatedAt, h.Audit.ResumedAt)
	observation := delivery.Observation{
		Commit: missing.Commit, Streams: streams[:0], ResumedAt: h.Audit.ResumedAt, SuspendedAt: d.peers.SuspendedAt, OverdueAt: h.Audit.OverdueAt,
		IsRefused:    h.Source == nil && (h.Policy.Banned || missing.CreatedAt.Before(h.UnbannedAt)),
		IsInPipeline: d.isInPipeline(missing, now), IsSuspended: d.peers.IsSuspended(now),
		IsExpired: d.peers.Deadline.HasExpired(awaitedSince), IsExpiredUnslowed: d.peers.UnslowedDeadline.HasExpired(awaitedSince),
	}
	if entry := d.repos.Entries[missing.did]; entry != nil {
		observation.IsDeferred = d.backlog.HasCommit(entry, missing.rev, missing.cid, now)
	}
	for src := range d.peers.ListStreams(h) {
		described := src.DescribeStream(h.ID, missing.did, now)
		described.IsExpired = src.IdleDeadline.HasExpired(awaitedSince)
		observation.Streams = append(observation.Streams, described)
	}
	return delivery.Classify(d.env.Timing, &observation, now)
}

// isInPipeline reports whether a copy of the commit waits for verification or for its barrier.
func (d *LossDetector) isInPipeline(missing *missingCommit, now time.Time) bool {
	if entry := d.repos.Entries[missing.did]; entry != nil {
		for _, in := range entry.Inputs.All() {
			if in.Summary.Commit == missing.cid && in.Summary.Rev == missing.rev && !in.Source.Health.HasSentInvalidData(now) {
				return true
			}
		}
	}
	return false
}

var errStalledStream = errors.New("the connection delivered nothing while a host issued commits")

// recordOverdue records that a commit of h is fetched because no stream has delivered it. Streams that are down for h are
// then no longer waited for, and connections that have been open and silent for the whole timeout are ended.
func (d *LossDetector) recordOverdue(h *peer.Host, missing *missingCommit, now time.Time) {
	for src := range d.peers.ListStreams(h) {
		described := src.DescribeStream(h.ID, missing.did, now)
		src.FindWatermark(h.ID).RecordOverdue(d.env.Timing, &missing.Commit, described.IsDown(d.env.Timing, now), h.Audit.OverdueAt, now)
		if health := &src.Health; health.IsConnected && now.Sub(syncutil.SelectLatest(health.ConnectedAt, health.ReceivedAt, src.DelayedAt)) >= d.env.Timing.SilenceTimeout {
			src.Disconnect(errStalledStream)
		}
	}
	h.Audit.OverdueAt = now
}
