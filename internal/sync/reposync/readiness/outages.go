package readiness

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/checkpoint"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

// A view presumes that a host is gone once its listing has failed for long enough. The accounts that it has never fetched
// from there then count as absent. See journal/dead-and-idle-hosts.md.
const (
	// UnseenHostTimeout applies to a host that has answered neither this view nor its relays.
	UnseenHostTimeout = 30 * time.Second
	// SeenHostTimeout applies to any other.
	SeenHostTimeout = 24 * time.Hour
	// minStoredOutage keeps brief failures out of the checkpoint.
	minStoredOutage = time.Minute
	dormantSuffix   = " dormant"
)

// storedOutage is a value under checkpoint.OutagePrefix.
type storedOutage struct {
	start     time.Time // On the wall clock.
	isDormant bool
}

func (r *Tracker) loadOutages() error {
	r.outages = make(map[string]storedOutage)
	return r.env.ScanCheckpoint(checkpoint.OutagePrefix, func(hostURL string, value []byte) error {
		text, isDormant := strings.CutSuffix(string(value), dormantSuffix)
		microseconds, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return fmt.Errorf("outage of host=%s: %w", hostURL, err)
		}
		if r.outages[hostURL] = (storedOutage{time.UnixMicro(min(microseconds, r.env.WallClock().UnixMicro())), isDormant}); isDormant {
			r.Peers.SuspendHost(hostURL, r.env.StartedAt)
		}
		return nil
	})
}

// isSeen is also true while no relay has listed its hosts.
func (r *Tracker) isSeen(h *peer.Host) bool {
	state := &h.Confirmation
	return h.Audit.HasAnswered || state.IsListed || !state.ComparedAt.IsZero() || !r.Peers.HasRelayHosts || r.Peers.IsListedByRelay(h.URL)
}

// updateOutage sets h.Confirmation.IsPresumedGone, and suspends such a host if it is unseen.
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
	duration, isSeen := wallTime.Sub(state.OutageStart), r.isSeen(h)
	// A full table has no room to wait for each.
	state.IsPresumedGone = duration >= SeenHostTimeout || !isSeen && (duration >= UnseenHostTimeout || r.Peers.HasUnfollowedHosts)
	isDormant := state.IsPresumedGone && !isSeen
	if isDormant || duration >= minStoredOutage {
		r.storeOutage(h.URL, storedOutage{state.OutageStart, isDormant})
	}
	if isDormant && audit.LastError != nil && h.Repairs.Count == 0 && !h.Repairs.IsResuming && h.Policy == (hostpolicy.Policy{}) {
		r.Peers.SuspendHost(h.URL, now)
	}
}

// storeOutage deletes the host's key if outage is zero.
func (r *Tracker) storeOutage(hostURL string, outage storedOutage) {
	if stored := r.outages[hostURL]; stored.start.Equal(outage.start) && stored.isDormant == outage.isDormant {
		return
	}
	entry := repostate.CheckpointEntry{Key: checkpoint.OutagePrefix + hostURL}
	if delete(r.outages, hostURL); !outage.start.IsZero() {
		r.outages[hostURL], entry.Value = outage, strconv.AppendInt(nil, outage.start.UnixMicro(), 10)
	}
	if outage.isDormant {
		entry.Value = append(entry.Value, dormantSuffix...)
	}
	r.Output.QueueAfterAll(entry, nil)
}
