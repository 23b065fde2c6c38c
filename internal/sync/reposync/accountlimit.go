package reposync

import (
	"fmt"
)

// accountQuota counts the accounts, other than deleted ones, that a relay stores for one host.
type accountQuota struct {
	hostID      HostID
	count       int64 // Including changes that are not in a batch yet.
	storedCount int64
	isThrottled bool // An account was refused since the last complete listing began.
	isDirty     bool
}

func (t *hostTable) findQuota(hostID HostID) *accountQuota {
	quota := t.quotas[hostID]
	if quota == nil {
		quota = &accountQuota{hostID: hostID}
		t.quotas[hostID] = quota
	}
	return quota
}

const (
	quotaKeyFormat   = quotaPrefix + "%016x"
	quotaValueFormat = "%d %t"
)

func (t *hostTable) loadQuotas() error {
	return t.scanCheckpoint(quotaPrefix, func(name string, value []byte) error {
		quota := &accountQuota{}
		_, err := fmt.Sscanf(quotaPrefix+name+" "+string(value), quotaKeyFormat+" "+quotaValueFormat, &quota.hostID, &quota.count, &quota.isThrottled)
		quota.storedCount = quota.count
		t.quotas[quota.hostID] = quota
		return err
	})
}

// hasAccountCapacity reports whether h may add an account.
func (t *hostTable) hasAccountCapacity(h *host) bool {
	return h.policy.AccountLimit == 0 || t.findQuota(h.id).count < h.policy.AccountLimit
}

// admitAccount reports whether inputs for the entry, whose current host is h, may be applied.
func (t *hostTable) admitAccount(h *host, entry *repoEntry) bool {
	if entry.head.Exists() || t.hasAccountCapacity(h) {
		return true
	}
	t.setThrottled(t.findQuota(h.id), true)
	t.reject(entry.did, h.url, reasonAccountLimit, fmt.Sprintf("the host has reached its limit of %d accounts", h.policy.AccountLimit))
	return false
}

func (t *hostTable) setThrottled(quota *accountQuota, isThrottled bool) {
	if quota.isThrottled != isThrottled {
		quota.isThrottled = isThrottled
		t.markQuotaDirty(quota)
	}
}

func (t *hostTable) markQuotaDirty(quota *accountQuota) {
	if !quota.isDirty {
		quota.isDirty = true
		t.output.dirtyQuotas = append(t.output.dirtyQuotas, quota)
	}
}

// countAccounts calls add for each host whose account count the change alters.
func (t *hostTable) countAccounts(change *Change, add func(quota *accountQuota, delta int64)) {
	wasCounted := change.Previous.Exists() && change.Previous.Status != StatusDeleted
	isCounted := change.Head.Status != StatusDeleted
	if wasCounted == isCounted && change.Previous.Host == change.Head.Host {
		return
	}
	if wasCounted {
		add(t.findQuota(change.Previous.Host), -1)
	}
	if isCounted {
		add(t.findQuota(change.Head.Host), +1)
	}
}

// addQuotas adds the account counts that result from the batch to its checkpoint.
func (t *hostTable) addQuotas(batch *Batch) {
	for i := range batch.Changes {
		t.countAccounts(&batch.Changes[i], func(quota *accountQuota, delta int64) {
			quota.storedCount += delta
			t.markQuotaDirty(quota)
		})
	}
	for _, quota := range t.output.dirtyQuotas {
		quota.isDirty = false
		batch.Checkpoint = append(batch.Checkpoint, CheckpointEntry{
			Key:   fmt.Sprintf(quotaKeyFormat, uint64(quota.hostID)),
			Value: fmt.Appendf(nil, quotaValueFormat, quota.storedCount, quota.isThrottled),
		})
	}
	t.output.dirtyQuotas = t.output.dirtyQuotas[:0]
}
