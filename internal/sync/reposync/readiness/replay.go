package readiness

import (
	"time"

	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

// The caller's record shows what the sink had when that was written. A sink that has reached it may still be an old copy, from
// before commits that only relays and hosts know of. So a relay's replay must confirm it, unless the caller has
// other evidence; see ConfirmHost.

// ExpectReplay declares that a sink which may be old has reached its record. It must precede Run. A replay does not confirm fetchedHosts.
func (r *Tracker) ExpectReplay(fetchedHosts []repostate.HostID) {
	r.awaitsReplay, r.fetchedHosts = make(map[string]bool), fetchedHosts
}

// confirmByRecord ends the staleness of h if the record and the relays account for all of its commits.
func (r *Tracker) confirmByRecord(h *peer.Host, now time.Time) {
	if !h.Confirmation.IsStale {
		return
	}
	if h.Audit.LastError != nil && r.restoredHosts[h.ID] || r.awaitsReplay[h.URL] && r.hasReplayedRelay(now) {
		h.Confirmation.IsStale = false
		delete(r.awaitsReplay, h.URL)
	}
}

// hasReplayedRelay reports whether a relay has continued at the sink's cursor, and the backlog has been read.
func (r *Tracker) hasReplayedRelay(now time.Time) bool {
	for relay := range r.Peers.ListStreams(nil) {
		if relay.Health.IsConnected && relay.ResumedSeq != nil {
			return !r.Peers.IsCatchingUp(now)
		}
	}
	return false
}
