package reposync

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
)

// HostPolicyPrefix and a URL are the checkpoint key of a view's Policy, as JSON.
const HostPolicyPrefix = policyPrefix

// SetHost makes a relay's engine follow a host, or changes its policy. It also ends any delay before
// the next connection attempt. It may be called before Run. The caller stores hosts and policies.
func (e *Engine) SetHost(hostURL string, policy hostpolicy.Policy) {
	// Hosts compare their state with this cursor, even while Run waits for the directory.
	storedSeq, _ := e.loadSeq(sourcePrefix + hostURL) // runSource repeats the read, and returns its error.
	e.mu.Lock()
	defer e.mu.Unlock()
	h := e.hosts.byURL[hostURL]
	if h == nil {
		h = e.hosts.addHost(hostURL)
		h.source = e.ingestion.addSource(hostURL, h)
		h.source.seq = storedSeq
	}
	if policy.Banned && h.source.disconnect != nil {
		h.source.disconnect(errBanned)
	}
	h.source.wake.Notify()
	e.hosts.setPolicy(h, policy)
}

func (t *hostTable) setPolicy(h *host, policy hostpolicy.Policy) {
	if h.policy.Banned && !policy.Banned {
		h.unbannedAt = time.Now()
	}
	h.policy = policy
	h.audit.wake.Notify()
	h.repairWake.Notify()
	t.notifyProgress()
}

// UpdateHost changes a view's policy for a host, which need not be known yet, and returns the result
// once the sink has stored it. An invalid update gives an *xrpc.Error.
func (e *Engine) UpdateHost(ctx context.Context, update hostpolicy.Update) (hostpolicy.Policy, error) {
	hostURL, err := netclient.NormalizeURL(update.Hostname)
	if err != nil {
		return hostpolicy.Policy{}, xrpc.InvalidRequest("hostname: %v", err)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if plainURL := "http://" + netclient.Hostname(hostURL); e.hosts.byURL[hostURL] == nil && e.hosts.byURL[plainURL] != nil {
		hostURL = plainURL
	}
	if err := hostpolicy.CheckTarget(update.Hostname, hostURL, maps.Keys(e.hosts.byURL)); err != nil {
		return hostpolicy.Policy{}, err
	}
	policy, err := update.Apply(e.hosts.getPolicy(hostURL))
	if err != nil {
		return hostpolicy.Policy{}, err
	}
	return policy, e.storeHostPolicy(ctx, hostURL, policy)
}

// ReplaceHostPolicy sets a view's whole policy for the URL in its checkpoint key, and returns once the sink has stored it.
func (e *Engine) ReplaceHostPolicy(ctx context.Context, hostURL string, policy hostpolicy.Policy) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.storeHostPolicy(ctx, hostURL, policy)
}

// storeHostPolicy requires core.mu.
func (e *Engine) storeHostPolicy(ctx context.Context, hostURL string, policy hostpolicy.Policy) error {
	value, err := json.Marshal(policy)
	if err != nil {
		return err
	}
	if e.hosts.hostPolicies[hostURL] = policy; e.hosts.byURL[hostURL] != nil {
		e.hosts.setPolicy(e.hosts.byURL[hostURL], policy)
	}
	isStored := false
	e.output.queueAfterAll(repostate.CheckpointEntry{Key: policyPrefix + hostURL, Value: value}, func() { isStored = true })
	return e.waitUntil(ctx, func() bool { return isStored })
}

// GetHostPolicy returns a view's policy for the host at a normalized URL.
func (e *Engine) GetHostPolicy(hostURL string) hostpolicy.Policy {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.hosts.getPolicy(hostURL)
}

// getPolicy returns a view's policy. One that was set by a bare name before the host was known is stored under https.
func (t *hostTable) getPolicy(hostURL string) hostpolicy.Policy {
	if policy, isSet := t.hostPolicies[hostURL]; isSet {
		return policy
	}
	return t.hostPolicies["https://"+netclient.Hostname(hostURL)]
}

func (t *hostTable) loadHostPolicies() error {
	return t.scanCheckpoint(policyPrefix, func(hostURL string, value []byte) error {
		var policy hostpolicy.Policy
		err := json.Unmarshal(value, &policy)
		t.hostPolicies[hostURL] = policy
		return err
	})
}

// chargeQuotas counts a commit or an export of an account on h.
func (t *hostTable) chargeQuotas(h *host, entry *repoEntry, byteCount int64, now time.Time) {
	if h != nil && t.role.StoresRecords() {
		h.policy.Charge(&h.usage, &entry.usage, byteCount, now)
	}
}

// getRestriction returns why no content is taken from an account on h now, or "". h may be nil.
func (h *host) getRestriction(accountUsage *hostpolicy.Usage, now time.Time) string {
	if h == nil {
		return ""
	}
	return h.policy.GetRestriction(&h.usage, accountUsage, now)
}
