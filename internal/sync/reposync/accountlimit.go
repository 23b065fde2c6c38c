package reposync

import (
	"errors"
	"fmt"
	"strconv"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// accountQuota counts the accounts, other than deleted ones, that a relay stores for one host.
type accountQuota struct {
	hostID       repostate.HostID
	count        int64 // Including changes that are not in a batch yet.
	storedCount  int64
	isThrottled  bool // An account was refused since the last complete listing began.
	isDirty      bool
	refusedCount int64 // Those of count that have moved here beyond the limit, and are withheld.
}

func (t *hostTable) findQuota(hostID repostate.HostID) *accountQuota {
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

func (q *accountQuota) countAdmitted() int64 { return q.count - q.refusedCount }

func (t *hostTable) loadQuotas() error {
	err := t.scanCheckpoint(quotaPrefix, func(name string, value []byte) error {
		quota := &accountQuota{}
		_, err := fmt.Sscanf(quotaPrefix+name+" "+string(value), quotaKeyFormat+" "+quotaValueFormat, &quota.hostID, &quota.count, &quota.isThrottled)
		quota.storedCount = quota.count
		t.quotas[quota.hostID] = quota
		return err
	})
	return errors.Join(err, t.scanCheckpoint(arrivalPrefix, func(did string, value []byte) error {
		hostID, err := strconv.ParseUint(string(value), 10, 64)
		quota := t.findQuota(repostate.HostID(hostID))
		t.refusedArrivals[ids.DID(did)], quota.refusedCount = quota, quota.refusedCount+1
		return err
	}))
}

// noteArrival refuses an account that moves to a host without room for it. It runs before the change is counted.
func (t *hostTable) noteArrival(entry *repoEntry, change *repostate.Change) {
	previous, head := &change.Previous, &change.Head
	if !previous.Exists() || previous.Host == head.Host && head.Status != repostate.StatusDeleted {
		return
	}
	t.forgetRefusal(entry)
	if h := t.byID[head.Host]; h != nil && head.Status != repostate.StatusDeleted && !t.hasAccountCapacity(h) {
		quota := t.findQuota(h.id)
		t.refusedArrivals[entry.DID], quota.refusedCount = quota, quota.refusedCount+1
		t.output.queueCheckpoint(entry, repostate.CheckpointEntry{Key: arrivalPrefix + string(entry.DID), Value: strconv.AppendUint(nil, uint64(h.id), 10)})
	}
}

func (t *hostTable) forgetRefusal(entry *repoEntry) {
	if quota := t.refusedArrivals[entry.DID]; quota != nil {
		quota.refusedCount--
		delete(t.refusedArrivals, entry.DID)
		t.output.queueCheckpoint(entry, repostate.CheckpointEntry{Key: arrivalPrefix + string(entry.DID)})
	}
}

// hasAccountCapacity reports whether h may add an account.
func (t *hostTable) hasAccountCapacity(h *host) bool {
	return h.policy.AccountLimit == 0 || t.findQuota(h.id).countAdmitted() < h.policy.AccountLimit
}

// admitAccount reports whether inputs for the entry, whose current host is h, may be applied.
func (t *hostTable) admitAccount(h *host, entry *repoEntry) bool {
	if entry.Head.Exists() && t.refusedArrivals[entry.DID] == nil {
		return true
	}
	if t.hasAccountCapacity(h) {
		t.forgetRefusal(entry)
		return true
	}
	t.setThrottled(t.findQuota(h.id), true)
	t.reject(entry.DID, h.url, verify.ReasonAccountLimit, fmt.Sprintf("the host has reached its limit of %d accounts", h.policy.AccountLimit))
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
func (t *hostTable) countAccounts(change *repostate.Change, add func(quota *accountQuota, delta int64)) {
	wasCounted := change.Previous.Exists() && change.Previous.Status != repostate.StatusDeleted
	isCounted := change.Head.Status != repostate.StatusDeleted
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
func (t *hostTable) addQuotas(batch *repostate.Batch) {
	for i := range batch.Changes {
		t.countAccounts(&batch.Changes[i], func(quota *accountQuota, delta int64) {
			quota.storedCount += delta
			t.markQuotaDirty(quota)
		})
	}
	for _, quota := range t.output.dirtyQuotas {
		quota.isDirty = false
		batch.Checkpoint = append(batch.Checkpoint, repostate.CheckpointEntry{
			Key:   fmt.Sprintf(quotaKeyFormat, uint64(quota.hostID)),
			Value: fmt.Appendf(nil, quotaValueFormat, quota.storedCount, quota.isThrottled),
		})
	}
	t.output.dirtyQuotas = t.output.dirtyQuotas[:0]
}
