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

// confirmByRecord ends the staleness of h if it fails, and the caller has evidence for all of its commits.
func (r *Tracker) confirmByRecord(h *peer.Host) {
	if h.Audit.LastError != nil && r.restoredHosts[h.ID] {
		h.Confirmation.IsStale = false
	}
}

// confirmByReplay ends the staleness of the hosts in awaitsReplay once the relays have replayed their events. An event
// that only the host can settle, such as a change of status, has left a repair, and that account stays unconfirmed.
func (r *Tracker) confirmByReplay(now time.Time) {
	if len(r.awaitsReplay) == 0 || !r.Peers.HasReplayedRelays(now) {
		return
	}
	confirmed := make(map[repostate.HostID]bool)
	for hostURL := range r.awaitsReplay {
		switch h := r.Peers.ByURL[hostURL]; {
		case h == nil || !h.Confirmation.IsStale:
			delete(r.awaitsReplay, hostURL)
		case !h.Repairs.HasSuspended && !h.Repairs.IsResuming: // All of its repairs are in memory.
			h.Confirmation.IsStale, confirmed[h.ID] = false, true
			delete(r.awaitsReplay, hostURL)
		}
	}
	if len(confirmed) == 0 {
		return
	}
	for did, entry := range r.Repos.Entries {
		if confirmed[entry.Head.Host] && entry.Head.Exists() && (entry.IsRepairRequired() || entry.HasGap()) {
			entry.RequireRepair() // The removal of its marker confirms it.
			r.Repos.Unconfirmed[did] = struct{}{}
			r.Repos.FlushEffects(entry, now)
		}
	}
}
