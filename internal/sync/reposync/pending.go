package reposync

import (
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

// maxListedEntries bounds the time for which ListPending holds the engine's mutex.
const maxListedEntries = 32 << 10

// HostProgress says that a relay's sink has every commit of a host up to CoveredRev, except those of PendingDIDs.
type HostProgress struct {
	CoveredRev  ids.TID
	PendingDIDs []ids.DID // May have repetitions.
}

// ListPending returns the progress of those hostIDs whose unfinished accounts are all known. A host can send its commits
// out of the order of their revisions, so the last reorderTime of a stream that is still delivering is not covered.
func (e *Engine) ListPending(hostIDs []repostate.HostID, reorderTime time.Duration) map[repostate.HostID]*HostProgress {
	progress := make(map[repostate.HostID]*HostProgress)
	addPending := func(hostID repostate.HostID, did ids.DID) {
		if host := progress[hostID]; host != nil {
			host.PendingDIDs = append(host.PendingDIDs, did)
		}
	}
	var unidentified []ids.DID
	e.env.WithLock(func() {
		if len(e.repos.Entries) > maxListedEntries {
			return
		}
		for _, hostID := range hostIDs {
			if h := e.peers.ByID[hostID]; h != nil && !h.Repairs.HasSuspended && !h.Repairs.IsResuming && !h.Audit.HasDroppedAccounts {
				progress[hostID] = &HostProgress{CoveredRev: e.findCoveredRev(h, reorderTime)}
			}
		}
		for did, entry := range e.repos.Entries {
			if entry.Identity.Epoch.Defined() {
				addPending(repostate.NewHostID(entry.Identity.Host), did)
			} else {
				unidentified = append(unidentified, did)
			}
			if entry.Inputs.Len() > 0 && entry.Inputs.Front().Source.Host != nil { // The identity may be about to change.
				addPending(entry.Inputs.Front().Source.Host.ID, did)
			}
		}
		for did, hostID := range e.directory.Unresolved.ListAccounts {
			addPending(hostID, did)
		}
	})
	for _, did := range unidentified {
		if id, found := e.env.Identities.Lookup(did); found {
			addPending(repostate.NewHostID(id.Host), did)
		}
	}
	return progress
}

// findCoveredRev returns the revision up to which each commit of h is stored, or its account has work. The audit shows
// that, and so does the host's stream after it, unless the stream has since lost an event or had one rejected.
func (e *Engine) findCoveredRev(h *peer.Host, reorderTime time.Duration) ids.TID {
	comparedAt := h.Audit.GetComparedTime()
	if comparedAt.IsZero() {
		return 0
	}
	// Revisions are from the host's clock, which is behind by at most the age of a commit at its arrival.
	var clockLag time.Duration
	for src := range e.peers.ListStreams(h) {
		if position := src.Watermarks[h.ID]; position != nil {
			clockLag = max(clockLag, position.Age)
		}
	}
	coveredRev := ids.NewTID(e.env.WallClock().Add(-time.Since(comparedAt)-clockLag), 0)
	for src := range e.peers.ListStreams(h) {
		position := src.Watermarks[h.ID]
		if position == nil || !syncutil.SelectLatest(src.RejectedAt, src.Health.EventsLostAt, src.Health.LiveStartAt).Before(comparedAt) {
			continue
		}
		streamRev := position.GetHighestRev()
		if time.Since(position.ReceivedAt) < reorderTime {
			streamRev = ids.NewTID(streamRev.Time().Add(-reorderTime), 0)
		}
		coveredRev = max(coveredRev, streamRev)
	}
	return coveredRev
}
