package peer

import (
	"encoding/json"
	"time"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// SetPolicy applies a policy to a host that is followed.
func (t *Table) SetPolicy(h *Host, policy hostpolicy.Policy) {
	if h.Policy.Banned && !policy.Banned {
		h.UnbannedAt = time.Now()
	}
	if policy.Gone && !h.Policy.Gone {
		t.declaredAt[h.URL] = time.Now()
	}
	h.Policy = policy
	h.Audit.Wake.Notify()
	h.Repairs.Wake.Notify()
	t.env.NotifyProgress()
}

// HasReturned reports whether a host that is declared gone has completed a listing that was requested after the declaration.
func (t *Table) HasReturned(h *Host) bool {
	return h.Policy.Gone && !h.CountsAsGone() && h.Audit.CompletedAt.After(t.declaredAt[h.URL])
}

// GetPolicy returns a view's policy. One that was set by a bare name before the host was known is stored under https.
func (t *Table) GetPolicy(hostURL string) hostpolicy.Policy {
	if policy, isSet := t.HostPolicies[hostURL]; isSet {
		return policy
	}
	return t.HostPolicies["https://"+netclient.Hostname(hostURL)]
}

func (t *Table) loadHostPolicies() error {
	return t.env.ScanResumeState(resumestate.PolicyPrefix, func(hostURL string, value []byte) error {
		var policy hostpolicy.Policy
		err := json.Unmarshal(value, &policy)
		t.HostPolicies[hostURL] = policy
		return err
	})
}
