package backend

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/activetime"
)

// A complete read of the directory's updates is a lease: no move that it lacks is acknowledged within plc.MoveDelay of its
// start. See journal/writes-after-published-move.md.
const (
	// leaseDuration allows for clocks that run at different rates.
	leaseDuration = plc.MoveDelay * 19 / 20
	// leaseRenewalInterval is the minimum time between the reads that writes cause.
	leaseRenewalInterval = plc.MoveDelay * 2 / 5
	// leaseRenewalTimeout is how long writes wait for the directory. They then continue without it.
	leaseRenewalTimeout = time.Second
	// unreachableTimeout replaces leaseRenewalTimeout until the directory responds again. Two such reads fit in
	// leaseDuration, so frequent writes do not wait.
	unreachableTimeout = leaseRenewalInterval
)

// updateLease holds what this member has read of the directory's updates. The zero value is ready for concurrent use.
type updateLease struct {
	mutex     sync.Mutex
	cursor    int64
	hasCursor bool
	// updatedAt has, for each account whose identity has not been checked since an update, when that was learned.
	updatedAt            map[ids.DID]time.Time
	startedAt, renewedAt time.Time // The starts of the latest complete or failed read, and of the latest renewal.
	isRenewing           bool
	isUnreachable        bool
	isStandardDirectory  bool
	changed              chan struct{} // Closed after the next read. Nil unless someone waits.
}

// getChangedChannel requires l.mutex.
func (l *updateLease) getChangedChannel() <-chan struct{} {
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// notifyWaiters requires l.mutex.
func (l *updateLease) notifyWaiters() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// ListUpdatedDIDs is that of plc.Client, and renews the lease. Every update up to afterSeq must have been reconciled, or
// returned by an earlier call.
func (b *Backend) ListUpdatedDIDs(ctx context.Context, afterSeq int64) (plc.UpdatePage, error) {
	l, startedAt := &b.lease, time.Now()
	page, err := b.Directory.ListUpdatedDIDs(ctx, afterSeq)
	if err != nil {
		return page, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.updatedAt == nil {
		l.updatedAt = make(map[ids.DID]time.Time)
	}
	for _, did := range page.DIDs {
		if account := b.Store.GetRepo(did); account != nil && !account.Deleted {
			l.updatedAt[did] = time.Now()
		}
	}
	l.cursor, l.hasCursor, l.isUnreachable, l.isStandardDirectory = page.Seq, true, false, page.IsFromExport
	if len(page.DIDs) < plc.MaxExportCount && startedAt.After(l.startedAt) {
		l.startedAt = startedAt
	}
	l.notifyWaiters()
	return page, nil
}

// ForgetUpdates is called once the account agrees with an identity that was requested at checkedAt.
func (b *Backend) ForgetUpdates(did ids.DID, checkedAt time.Time) {
	b.lease.mutex.Lock()
	defer b.lease.mutex.Unlock()
	if b.lease.updatedAt[did].Before(checkedAt) {
		delete(b.lease.updatedAt, did)
	}
}

// hasUncheckedUpdate reports whether did may have a move that the directory acknowledged before the call, and that has not
// fenced the account. It is false while the directory is unreachable.
func (b *Backend) hasUncheckedUpdate(ctx context.Context, did ids.DID) (bool, error) {
	l, arrival := &b.lease, time.Now()
	for {
		l.mutex.Lock()
		mustWait := arrival.Sub(l.startedAt) >= leaseDuration && !l.isStandardDirectory
		if !l.isRenewing && !l.isStandardDirectory && (mustWait || min(arrival.Sub(l.startedAt), arrival.Sub(l.renewedAt)) >= leaseRenewalInterval) {
			l.isRenewing, l.renewedAt = true, time.Now()
			timeout := leaseRenewalTimeout
			if l.isUnreachable {
				timeout = unreachableTimeout
			}
			go b.renewLease(l.cursor, l.hasCursor, timeout, l.getChangedChannel())
		}
		if !mustWait {
			defer l.mutex.Unlock()
			_, isUpdated := l.updatedAt[did]
			return isUpdated && !l.isUnreachable, nil
		}
		changed := l.getChangedChannel()
		l.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// renewLease ends within timeout. Without a cursor, it waits for the leader's first poll.
func (b *Backend) renewLease(cursor int64, hasCursor bool, timeout time.Duration, changed <-chan struct{}) {
	ctx, cancel := activetime.WithTimeout(context.Background(), timeout)
	defer cancel()
	var err error
	if hasCursor {
		_, err = b.ListUpdatedDIDs(ctx, cursor)
	} else {
		select {
		case <-changed:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	b.lease.mutex.Lock()
	defer b.lease.mutex.Unlock()
	b.lease.isRenewing, b.lease.isUnreachable = false, err != nil && ctx.Err() != nil
	// A directory that is down acknowledges no move within plc.MoveDelay either.
	if err != nil && b.lease.renewedAt.After(b.lease.startedAt) {
		b.lease.startedAt = b.lease.renewedAt
	}
	b.lease.notifyWaiters()
}
