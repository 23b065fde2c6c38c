package readiness

import (
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// A host that is down cannot confirm an old disk. A named view can, and so can the caller's own evidence.

// ConfirmHost takes a host of which the sink has everything that it ever had. It counts if that host fails. The engine's mutex is held.
func (r *Tracker) ConfirmHost(hostID repostate.HostID) { r.restoredHosts[hostID] = true }

// ListUnconfirmedHosts returns the hosts of which some stored account may come from an old disk. The engine's mutex is held.
func (r *Tracker) ListUnconfirmedHosts() map[repostate.HostID]bool {
	hostIDs := make(map[repostate.HostID]bool)
	for _, h := range r.Peers.ByURL {
		if h.Confirmation.IsStale {
			hostIDs[h.ID] = true
		}
	}
	for did := range r.Repos.Unconfirmed {
		id, _ := r.env.Identities.Lookup(did)
		hostIDs[repostate.NewHostID(id.Host)] = true
	}
	return hostIDs
}

// ListReachableHosts returns the hosts from which the sink can receive a commit at any moment. The engine's mutex is held.
func (r *Tracker) ListReachableHosts(now time.Time) map[repostate.HostID]bool {
	hostIDs := make(map[repostate.HostID]bool)
	for _, h := range r.Peers.ByURL {
		if !h.IsOutOfContact(now) {
			hostIDs[h.ID] = true
		}
	}
	return hostIDs
}

// NoteImportProgress keeps readiness waiting for the named views. Only the accounts of the directory, and the time of
// this node's scan for them, extend its deadline. The engine's mutex is held.
func (r *Tracker) NoteImportProgress(accountCount int, scanTime time.Duration) {
	r.importProgressAt, r.importTime = time.Now(), r.importTime+time.Duration(accountCount)*readinessTimePerAccount+scanTime
}

// FinishImport confirms a host whose accounts match the named views, or are in Repos.Unconfirmed. Those that no view
// has stay unknown, like sign-ups during an outage. If isIncomplete, some that a view has are missing, so the host's
// backfill lasts until RecordLateImport. The engine's mutex is held.
func (r *Tracker) FinishImport(hostURL string, hasAccounts, isIncomplete bool) {
	r.importedHosts[hostURL] = true
	isListed := hasAccounts && !isIncomplete
	if isListed {
		r.storeListed(hostURL)
	}
	if h := r.Peers.ByURL[hostURL]; h != nil && h.Confirmation.AwaitsImport {
		state := &h.Confirmation
		if state.IsStale && isIncomplete { // An old disk can lack any record of those accounts.
			state.IsInitial, state.IsListed = true, false
		}
		state.AwaitsImport, state.IsStale, state.IsListed, state.BehindAt = false, false, state.IsListed || isListed, time.Now()
		state.IsInitial = state.IsInitial && (h.Audit.HasAnswered || isIncomplete)
		state.IsOffered = hasAccounts
	}
}

// RecordLateImport counts a host as listed if the views have supplied all that they have of it after FinishImport. The engine's mutex is held.
func (r *Tracker) RecordLateImport(hostURL string) {
	r.storeListed(hostURL)
	if h := r.Peers.ByURL[hostURL]; h != nil && !h.Confirmation.IsListed {
		h.Confirmation.IsListed, h.Confirmation.BehindAt = true, time.Now()
	}
}

func (r *Tracker) storeListed(hostURL string) {
	if !r.Peers.ListedHosts[hostURL] {
		r.Peers.ListedHosts[hostURL] = true
		r.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.ListedPrefix + hostURL, Value: []byte{1}}, nil)
	}
}

// isImportAwaited reports whether readiness waits for the named views in place of h.
func (r *Tracker) isImportAwaited(h *peer.Host, now time.Time, timeout time.Duration) bool {
	return h.NeedsImport() && now.Sub(syncutil.SelectLatest(r.waitStart, r.importProgressAt)) <= timeout && now.Sub(r.waitStart) <= timeout+r.importTime
}
