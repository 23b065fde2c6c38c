// Package accountlimit counts the accounts that a relay stores for each host, and refuses those beyond the host's limit.
package accountlimit

import (
	"errors"
	"fmt"
	"strconv"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// accountQuota counts the accounts, other than deleted ones, that a relay stores for one host.
type accountQuota struct {
	hostID       repostate.HostID
	count        int64 // Including changes that are not in a batch yet.
	storedCount  int64
	isThrottled  bool // An account was refused since the last complete listing began.
	isDirty      bool
	refusedCount int64                // Those of count that have migrated here beyond the limit, and are hidden.
	reserved     map[AccountHash]bool // See ReserveAccounts.
}

// Limiter has the account count of each host. The engine's mutex guards it, and is held in its methods.
type Limiter struct {
	env         *env.Env
	peers       *peer.Table
	output      *output.Writer
	quotas      map[repostate.HostID]*accountQuota
	dirtyQuotas []*accountQuota // Those that are in no batch yet.
	// refusedMigrations has the accounts that have migrated to a host without room for them.
	refusedMigrations map[ids.DID]*accountQuota
}

// New loads the counts from the resume state.
func New(environment *env.Env, peers *peer.Table, writer *output.Writer) (*Limiter, error) {
	l := &Limiter{env: environment, peers: peers, output: writer, quotas: make(map[repostate.HostID]*accountQuota), refusedMigrations: make(map[ids.DID]*accountQuota)}
	return l, l.loadQuotas()
}

// GetUsage returns the number of accounts that h has been admitted, and whether one was refused.
func (l *Limiter) GetUsage(h *peer.Host) (accountCount int64, isThrottled bool) {
	quota := l.findQuota(h.ID)
	return quota.countAdmitted(), quota.isThrottled
}

// ResetThrottle reports whether h now has room for accounts that were refused. The caller then lists all of its accounts again.
func (l *Limiter) ResetThrottle(h *peer.Host) bool {
	quota := l.quotas[h.ID]
	if quota == nil || !quota.isThrottled || !l.hasAccountCapacity(h) {
		return false
	}
	l.setThrottled(quota, false)
	return true
}

// CountChange counts a change of the entry, before it is queued.
func (l *Limiter) CountChange(entry *repotable.Entry, change *repostate.Change) {
	if quota := l.quotas[change.Head.Host]; quota != nil {
		quota.endReservation(entry.DID)
	}
	l.recordArrival(entry, change)
	l.countAccounts(change, func(quota *accountQuota, delta int64) { quota.count += delta })
}

func (l *Limiter) findQuota(hostID repostate.HostID) *accountQuota {
	quota := l.quotas[hostID]
	if quota == nil {
		quota = &accountQuota{hostID: hostID}
		l.quotas[hostID] = quota
	}
	return quota
}

const (
	quotaKeyFormat   = resumestate.QuotaPrefix + "%016x"
	quotaValueFormat = "%d %t"
)

func (q *accountQuota) countAdmitted() int64 { return q.count - q.refusedCount }

func (l *Limiter) loadQuotas() error {
	err := l.env.ScanResumeState(resumestate.QuotaPrefix, func(name string, value []byte) error {
		quota := &accountQuota{}
		_, err := fmt.Sscanf(resumestate.QuotaPrefix+name+" "+string(value), quotaKeyFormat+" "+quotaValueFormat, &quota.hostID, &quota.count, &quota.isThrottled)
		quota.storedCount = quota.count
		l.quotas[quota.hostID] = quota
		return err
	})
	return errors.Join(err, l.env.ScanResumeState(resumestate.MigrationPrefix, func(did string, value []byte) error {
		hostID, err := strconv.ParseUint(string(value), 10, 64)
		quota := l.findQuota(repostate.HostID(hostID))
		l.refusedMigrations[ids.DID(did)], quota.refusedCount = quota, quota.refusedCount+1
		return err
	}))
}

// recordArrival refuses an account that migrates to a host without room for it. It runs before the change is counted.
func (l *Limiter) recordArrival(entry *repotable.Entry, change *repostate.Change) {
	previous, head := &change.Previous, &change.Head
	if !previous.Exists() || previous.Host == head.Host && head.Status != repostate.StatusDeleted {
		return
	}
	l.forgetRefusal(entry)
	if h := l.peers.ByID[head.Host]; h != nil && head.Status != repostate.StatusDeleted && !l.hasAccountCapacity(h) {
		quota := l.findQuota(h.ID)
		l.refusedMigrations[entry.DID], quota.refusedCount = quota, quota.refusedCount+1
		l.output.QueueResumeState(entry, repostate.ResumeStateEntry{Key: resumestate.MigrationPrefix + string(entry.DID), Value: strconv.AppendUint(nil, uint64(h.ID), 10)})
	}
}

func (l *Limiter) forgetRefusal(entry *repotable.Entry) {
	if quota := l.refusedMigrations[entry.DID]; quota != nil {
		quota.refusedCount--
		delete(l.refusedMigrations, entry.DID)
		l.output.QueueResumeState(entry, repostate.ResumeStateEntry{Key: resumestate.MigrationPrefix + string(entry.DID)})
	}
}

// hasAccountCapacity reports whether h may add an account.
func (l *Limiter) hasAccountCapacity(h *peer.Host) bool {
	if h.Policy.AccountLimit == 0 {
		return true
	}
	quota := l.findQuota(h.ID)
	return quota.countAdmitted()+quota.countReserved(h) < h.Policy.AccountLimit
}

// AdmitAccount reports whether inputs for the entry, whose current host is h, may be applied.
func (l *Limiter) AdmitAccount(h *peer.Host, entry *repotable.Entry) bool {
	if entry.Head.Exists() && l.refusedMigrations[entry.DID] == nil {
		return true
	}
	if l.hasAccountCapacity(h) || l.findQuota(h.ID).isReserved(entry.DID) {
		l.forgetRefusal(entry)
		return true
	}
	l.setThrottled(l.findQuota(h.ID), true)
	l.peers.Reject(entry.DID, h.URL, verify.ReasonAccountLimit, fmt.Sprintf("the host has reached its limit of %d accounts", h.Policy.AccountLimit))
	return false
}

func (l *Limiter) setThrottled(quota *accountQuota, isThrottled bool) {
	if quota.isThrottled != isThrottled {
		quota.isThrottled = isThrottled
		l.markQuotaDirty(quota)
	}
}

func (l *Limiter) markQuotaDirty(quota *accountQuota) {
	if !quota.isDirty {
		quota.isDirty = true
		l.dirtyQuotas = append(l.dirtyQuotas, quota)
	}
}

// countAccounts calls add for each host whose account count the change alters.
func (l *Limiter) countAccounts(change *repostate.Change, add func(quota *accountQuota, delta int64)) {
	wasCounted := change.Previous.Exists() && change.Previous.Status != repostate.StatusDeleted
	isCounted := change.Head.Status != repostate.StatusDeleted
	if wasCounted == isCounted && change.Previous.Host == change.Head.Host {
		return
	}
	if wasCounted {
		add(l.findQuota(change.Previous.Host), -1)
	}
	if isCounted {
		add(l.findQuota(change.Head.Host), +1)
	}
}

// AddQuotas adds the account counts that result from the batch to its resume state. A cleared throttle needs the
// audit cursor that it has reset in the same batch.
func (l *Limiter) AddQuotas(batch *repostate.Batch) (needsCursors bool) {
	needsCursors = len(l.dirtyQuotas) > 0
	for i := range batch.Changes {
		l.countAccounts(&batch.Changes[i], func(quota *accountQuota, delta int64) {
			quota.storedCount += delta
			l.markQuotaDirty(quota)
		})
	}
	for _, quota := range l.dirtyQuotas {
		quota.isDirty = false
		batch.ResumeState = append(batch.ResumeState, repostate.ResumeStateEntry{
			Key:   fmt.Sprintf(quotaKeyFormat, uint64(quota.hostID)),
			Value: fmt.Appendf(nil, quotaValueFormat, quota.storedCount, quota.isThrottled),
		})
	}
	l.dirtyQuotas = l.dirtyQuotas[:0]
	return needsCursors
}
