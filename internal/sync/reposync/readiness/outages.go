package readiness

import (
	"encoding/json"
	"fmt"
	"time"

	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// A view presumes that a host is gone once its listing has failed for long enough. The accounts that it has never fetched
// from there then count as absent. See journal/decisions/dead-and-idle-hosts.md.
const (
	// UnseenHostTimeout applies to a host that has answered neither this view nor its relays. It then becomes dormant.
	UnseenHostTimeout = 30 * time.Second
	// SeenHostTimeout applies to any other, and if that is uncertain.
	SeenHostTimeout = 24 * time.Hour
	// minStoredOutage keeps brief failures out of the resume state.
	minStoredOutage = time.Minute
)

// storedOutage is a value under resume state.OutagePrefix.
type storedOutage struct {
	StartMicroseconds int64 `json:"start"` // Unix time.
	IsDormant         bool  `json:"dormant,omitempty"`
	// IsUncertain says that the host was failing when the sink was empty, and no relay lists its hosts. The sink may replace one that had its accounts.
	IsUncertain bool `json:"uncertain,omitempty"`
	// IsKnown says that an earlier disk or a named view had its accounts. A relay that has lost its disk too does not list it.
	IsKnown bool `json:"known,omitempty"`
}

func (r *Tracker) loadOutages() error {
	r.outages, r.uncertainHosts = make(map[string]storedOutage), make(map[repostate.HostID]time.Time)
	return r.env.ScanResumeState(resumestate.OutagePrefix, func(hostURL string, value []byte) error {
		var outage storedOutage
		if err := json.Unmarshal(value, &outage); err != nil {
			return fmt.Errorf("outage of host=%s: %w", hostURL, err)
		}
		outage.StartMicroseconds = min(outage.StartMicroseconds, r.env.WallClock().UnixMicro())
		if r.outages[hostURL] = outage; outage.IsDormant && r.Peers.GetPolicy(hostURL) == (hostpolicy.Policy{}) {
			r.suspendHost(hostURL, r.env.StartedAt)
		}
		return nil
	})
}

func (r *Tracker) suspendHost(hostURL string, now time.Time) {
	if outage := r.outages[hostURL]; outage.IsUncertain {
		r.uncertainHosts[repostate.NewHostID(hostURL)] = time.UnixMicro(outage.StartMicroseconds).Add(SeenHostTimeout)
	}
	r.Peers.SuspendHost(hostURL, now)
}

// resumeOutage continues the outage of a host that is added to the table.
func (r *Tracker) resumeOutage(h *peer.Host) {
	if outage, isStored := r.outages[h.URL]; isStored {
		h.Confirmation.OutageStart = time.UnixMicro(outage.StartMicroseconds)
		delete(r.uncertainHosts, h.ID)
	}
}

// isSeen is also true while the relays or the named views have yet to answer.
func (r *Tracker) isSeen(h *peer.Host) bool {
	state, areRelaysSilent := &h.Confirmation, len(r.env.Relays) > 0 && !r.Peers.HasRelayHosts
	return h.Audit.HasAnswered || state.IsListed || !state.ComparedAt.IsZero() || state.AwaitsImport || areRelaysSilent || r.Peers.IsListedByRelay(h.URL)
}

// getMinListingAge returns the age from which a relay's list shows that a host which it lacks is gone. A younger relay may
// have lost its disk together with this sink, and then only an archive knows the hosts that the view had.
func (r *Tracker) getMinListingAge() time.Duration {
	if r.KnownHosts != nil {
		return 0
	}
	return SeenHostTimeout
}

// updateOutage sets h.Confirmation.IsPresumedGone, and suspends a failing host that is unseen.
func (r *Tracker) updateOutage(h *peer.Host, now, wallTime time.Time) {
	state, audit := &h.Confirmation, &h.Audit
	if audit.LastError == nil && audit.HasAnswered {
		state.IsPresumedGone, state.OutageStart = false, time.Time{}
		r.storeOutage(h.URL, storedOutage{})
		return
	}
	if audit.LastError != nil && state.OutageStart.IsZero() {
		state.OutageStart = wallTime
	}
	if state.OutageStart.IsZero() {
		return
	}
	duration := wallTime.Sub(state.OutageStart)
	outage := storedOutage{StartMicroseconds: state.OutageStart.UnixMicro(), IsUncertain: r.outages[h.URL].IsUncertain, IsKnown: r.outages[h.URL].IsKnown || r.KnownHosts[h.ID] || state.IsOffered}
	// A full table has no room to wait for each.
	if outage.IsDormant = !outage.IsKnown && !r.isSeen(h) && (duration >= UnseenHostTimeout || r.Peers.HasUnfollowedHosts); outage.IsDormant {
		outage.IsUncertain = (outage.IsUncertain || state.IsInitial || state.IsStale) && !r.Peers.HasRelayListing(r.getMinListingAge())
	}
	state.IsPresumedGone = duration >= SeenHostTimeout || outage.IsDormant && !outage.IsUncertain
	if outage.IsDormant || outage.IsKnown && !state.IsListed || duration >= minStoredOutage {
		r.storeOutage(h.URL, outage)
	}
	if state.IsInitial = state.IsInitial && !outage.IsDormant; outage.IsDormant && audit.LastError != nil && h.Repairs.Count == 0 && !h.Repairs.IsResuming && h.Policy == (hostpolicy.Policy{}) {
		r.suspendHost(h.URL, now)
	}
}

// storeOutage deletes the host's key if outage is zero.
func (r *Tracker) storeOutage(hostURL string, outage storedOutage) {
	if r.outages[hostURL] == outage {
		return
	}
	entry := repostate.ResumeStateEntry{Key: resumestate.OutagePrefix + hostURL}
	if delete(r.outages, hostURL); outage != (storedOutage{}) {
		r.outages[hostURL] = outage
		entry.Value, _ = json.Marshal(outage) // Its fields cannot fail.
	}
	r.Output.QueueAfterAll(entry, nil)
}
