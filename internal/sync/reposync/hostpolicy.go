package reposync

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/hostpolicy"
)

// defaultAccountQuota admits the largest export, and after it far more than a host's write limits allow.
var defaultAccountQuota = ByteQuota{BurstBytes: maxExportBytes, BytesPerSecond: 1 << 20}

// HostPolicyPrefix and a URL are the checkpoint key of a view's HostPolicy, as JSON.
const HostPolicyPrefix = policyPrefix

// HostPolicy is what an operator allows a host. Lifting a restriction loses nothing: the engine resumes
// the host's stream and its audit at their cursors, and fetches what it refused.
type HostPolicy struct {
	Banned bool `json:"banned"`
	// AccountLimit is the number of accounts beyond which a relay refuses new ones. 0 means no limit.
	AccountLimit int64 `json:"accountLimit,omitempty"`
	// HostQuota limits what a view takes from all of the host's accounts together. Default: no limit.
	HostQuota ByteQuota `json:"hostQuota,omitzero"`
	// AccountQuota limits what it takes from each. Default: 16 GiB, then 1 MiB/s.
	AccountQuota ByteQuota `json:"accountQuota,omitzero"`
}

// ByteQuota is a token bucket. A commit or an export costs its size plus 1 KiB, so that also limits
// their rate. The zero ByteQuota selects the default.
type ByteQuota struct {
	BurstBytes     int64 `json:"burstBytes"`
	BytesPerSecond int64 `json:"bytesPerSecond"`
}

// HostUpdate is the input of social.mumble.view.updateHost. An absent field is left unchanged.
type HostUpdate struct {
	Hostname     string     `json:"hostname"`
	Banned       *bool      `json:"banned,omitempty"`
	HostQuota    *ByteQuota `json:"hostQuota,omitempty"`
	AccountQuota *ByteQuota `json:"accountQuota,omitempty"`
}

// SetHost makes a relay's engine follow a host, or changes its policy. It also ends any delay before
// the next connection attempt. It may be called before Run. The caller stores hosts and policies.
func (e *Engine) SetHost(hostURL string, policy HostPolicy) {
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
	h.source.wake.notify()
	e.hosts.setPolicy(h, policy)
}

func (t *hostTable) setPolicy(h *host, policy HostPolicy) {
	if h.policy.Banned && !policy.Banned {
		h.unbannedAt = time.Now()
	}
	h.policy = policy
	h.audit.wake.notify()
	h.repairWake.notify()
	t.notifyProgress()
}

// UpdateHost changes a view's policy for a host, which need not be known yet, and returns the result
// once the sink has stored it. An invalid update gives an *xrpc.Error.
func (e *Engine) UpdateHost(ctx context.Context, update HostUpdate) (HostPolicy, error) {
	hostURL, err := netclient.NormalizeURL(update.Hostname)
	if err != nil {
		return HostPolicy{}, xrpc.InvalidRequest("hostname: %v", err)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if plainURL := "http://" + netclient.Hostname(hostURL); e.hosts.byURL[hostURL] == nil && e.hosts.byURL[plainURL] != nil {
		hostURL = plainURL
	}
	if err := hostpolicy.CheckTarget(update.Hostname, hostURL, maps.Keys(e.hosts.byURL)); err != nil {
		return HostPolicy{}, err
	}
	policy := e.hosts.getPolicy(hostURL)
	if update.Banned != nil {
		policy.Banned = *update.Banned
	}
	policy.HostQuota, policy.AccountQuota = *cmp.Or(update.HostQuota, &policy.HostQuota), *cmp.Or(update.AccountQuota, &policy.AccountQuota)
	for _, quota := range []ByteQuota{policy.HostQuota, policy.AccountQuota} {
		if quota != (ByteQuota{}) && (quota.BurstBytes <= 0 || quota.BytesPerSecond <= 0) {
			return HostPolicy{}, xrpc.InvalidRequest("burstBytes=%d and bytesPerSecond=%d must both be positive, or both 0 for the default", quota.BurstBytes, quota.BytesPerSecond)
		}
	}
	return policy, e.storeHostPolicy(ctx, hostURL, policy)
}

// ReplaceHostPolicy sets a view's whole policy for the URL in its checkpoint key, and returns once the sink has stored it.
func (e *Engine) ReplaceHostPolicy(ctx context.Context, hostURL string, policy HostPolicy) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.storeHostPolicy(ctx, hostURL, policy)
}

// storeHostPolicy requires core.mu.
func (e *Engine) storeHostPolicy(ctx context.Context, hostURL string, policy HostPolicy) error {
	value, err := json.Marshal(policy)
	if err != nil {
		return err
	}
	if e.hosts.hostPolicies[hostURL] = policy; e.hosts.byURL[hostURL] != nil {
		e.hosts.setPolicy(e.hosts.byURL[hostURL], policy)
	}
	isStored := false
	e.output.queueAfterAll(CheckpointEntry{policyPrefix + hostURL, value}, func() { isStored = true })
	return e.waitUntil(ctx, func() bool { return isStored })
}

// GetHostPolicy returns a view's policy for the host at a normalized URL.
func (e *Engine) GetHostPolicy(hostURL string) HostPolicy {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.hosts.getPolicy(hostURL)
}

// getPolicy returns a view's policy. One that was set by a bare name before the host was known is stored under https.
func (t *hostTable) getPolicy(hostURL string) HostPolicy {
	if policy, isSet := t.hostPolicies[hostURL]; isSet {
		return policy
	}
	return t.hostPolicies["https://"+netclient.Hostname(hostURL)]
}

func (t *hostTable) loadHostPolicies() error {
	return t.scanCheckpoint(policyPrefix, func(hostURL string, value []byte) error {
		var policy HostPolicy
		err := json.Unmarshal(value, &policy)
		t.hostPolicies[hostURL] = policy
		return err
	})
}

// quotaUsage is the state of one token bucket. A change of its quota empties it, and so does a restart.
type quotaUsage struct {
	quota     ByteQuota
	usedBytes float64
	chargedAt time.Time
}

func (u *quotaUsage) getUsedBytes(quota ByteQuota, now time.Time) float64 {
	if u.quota != quota || u.usedBytes == 0 {
		return 0
	}
	return max(0, u.usedBytes-now.Sub(u.chargedAt).Seconds()*float64(quota.BytesPerSecond))
}

func (u *quotaUsage) charge(quota ByteQuota, byteCount int64, now time.Time) {
	if quota != (ByteQuota{}) {
		*u = quotaUsage{quota, u.getUsedBytes(quota, now) + float64(byteCount), now}
	}
}

// isExceeded reports whether the last charge went beyond the quota. So one input of any size is admitted.
func (u *quotaUsage) isExceeded(quota ByteQuota, now time.Time) bool {
	return u.getUsedBytes(quota, now) > float64(quota.BurstBytes)
}

func (p *HostPolicy) getAccountQuota() ByteQuota { return cmp.Or(p.AccountQuota, defaultAccountQuota) }

// chargeQuotas counts a commit or an export of an account on h.
func (t *hostTable) chargeQuotas(h *host, entry *repoEntry, byteCount int64, now time.Time) {
	if h != nil && t.policy.storesRecords {
		h.usage.charge(h.policy.HostQuota, byteCount+inputOverheadBytes, now)
		entry.usage.charge(h.policy.getAccountQuota(), byteCount+inputOverheadBytes, now)
	}
}

// The values of RepoStatus.Restriction, which are also reasons of rejections.
const (
	RestrictionBanned       = "host_banned"
	RestrictionHostQuota    = "host_quota"
	RestrictionAccountQuota = "account_quota"
)

// getRestriction returns why no content is taken from an account on h now, or "". h may be nil.
func (h *host) getRestriction(accountUsage *quotaUsage, now time.Time) string {
	switch {
	case h == nil:
		return ""
	case h.policy.Banned:
		return RestrictionBanned
	case accountUsage.isExceeded(h.policy.getAccountQuota(), now):
		return RestrictionAccountQuota
	case h.usage.isExceeded(h.policy.HostQuota, now):
		return RestrictionHostQuota
	default:
		return ""
	}
}
