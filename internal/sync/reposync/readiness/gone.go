package readiness

import (
	"errors"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// The set omits every account of a host that is declared gone. The resume state keeps what it has omitted, so that the
// declaration can be reversed, also after a restart.

func (r *Tracker) loadGoneState() error {
	r.staleGoneHosts, r.goneAccounts = make(map[string]bool), make(map[ids.DID]bool)
	return errors.Join(
		r.env.ScanResumeState(resumestate.StaleGonePrefix, func(hostURL string, _ []byte) error {
			r.staleGoneHosts[hostURL] = true
			return nil
		}),
		r.env.ScanResumeState(resumestate.GoneAccountPrefix, func(did string, _ []byte) error {
			r.goneAccounts[ids.DID(did)] = true
			return nil
		}),
	)
}

// storeStaleness keeps what a reversal of Policy.Gone needs after a restart.
func (r *Tracker) storeStaleness(h *peer.Host) {
	if isStored := r.staleGoneHosts[h.URL]; !isStored && h.Confirmation.IsStale && h.Policy.Gone {
		r.staleGoneHosts[h.URL] = true
		r.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.StaleGonePrefix + h.URL, Value: []byte{1}}, nil)
	} else if isStored && !h.Confirmation.IsStale {
		delete(r.staleGoneHosts, h.URL)
		r.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.StaleGonePrefix + h.URL}, nil)
	}
}

// appendUnconfirmedAccounts appends the elements for Repos.Unconfirmed.
func (r *Tracker) appendUnconfirmedAccounts(elements []uint64) []uint64 {
	for did := range r.goneAccounts {
		if _, isUnconfirmed := r.Repos.Unconfirmed[did]; !isUnconfirmed {
			delete(r.goneAccounts, did)
			r.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.GoneAccountPrefix + string(did)}, nil)
		}
	}
	hasGoneHost := len(r.goneAccounts) > 0
	for _, policy := range r.Peers.HostPolicies {
		hasGoneHost = hasGoneHost || policy.Gone
	}
	for did := range r.Repos.Unconfirmed {
		if hasGoneHost {
			id, _ := r.env.Identities.Lookup(did)
			if r.Peers.GetPolicy(id.Host).Gone {
				if !r.goneAccounts[did] {
					r.goneAccounts[did] = true
					r.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.GoneAccountPrefix + string(did), Value: []byte{1}}, nil)
				}
				continue
			}
			if r.goneAccounts[did] {
				elements = append(elements, repostate.NewReversalElement(id.Host))
			}
		}
		elements = append(elements, repostate.NewAccountElement(did))
	}
	return elements
}
