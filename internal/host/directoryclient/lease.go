package directoryclient

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/activetime"
)

// A complete read of the directory's updates is a lease: no move that it lacks is acknowledged within plc.MoveDelay of its
// start. See journal/bugs/writes-after-published-move.md.
const (
	// leaseDuration allows for clocks that run at different rates.
	leaseDuration = plc.MoveDelay * 19 / 20
	// leaseRenewalInterval is the minimum time between the reads that writes cause.
	leaseRenewalInterval = plc.MoveDelay * 2 / 5
	// leaseRenewalTimeout is how long writes wait for the directory. They then ask the relays.
	leaseRenewalTimeout = time.Second
	// unreachableTimeout replaces leaseRenewalTimeout until the directory responds again. Two such reads fit in
	// leaseDuration, so frequent writes do not wait.
	unreachableTimeout = leaseRenewalInterval

	// A standard directory does not delay a move, and allows about 500 requests in 5 minutes. The lease then only bounds
	// how long a move can be missed.
	standardLeaseDuration   = 1250 * time.Millisecond
	standardRenewalInterval = time.Second
	// extensionProbeInterval is how long a directory is taken to be a standard one.
	extensionProbeInterval = 5 * time.Minute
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
	// hasFailed is set while the last renewal did not reach the directory, and relayErr if it did not reach a relay either.
	hasFailed           bool
	relayErr            error
	answeredAt          time.Time // Of the directory's last page.
	isStandardDirectory bool
	probedAt            time.Time // When the directory was last asked for its extension.
	// checkedInBacklog is not nil while a standard directory has updates that no read has returned. It holds the accounts
	// whose identity has been checked instead.
	checkedInBacklog map[ids.DID]struct{}
	skippedAt        time.Time     // Of the last SkipBacklog.
	changed          chan struct{} // Closed after the next read. Nil unless someone waits.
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
func (c *Client) ListUpdatedDIDs(ctx context.Context, afterSeq int64) (plc.UpdatePage, error) {
	l, startedAt := &c.lease, time.Now()
	list := c.Directory.ListUpdatedDIDs
	l.mutex.Lock()
	if l.isStandardDirectory && startedAt.Sub(l.probedAt) < extensionProbeInterval {
		list = c.Directory.ExportUpdatedDIDs
	} else {
		l.probedAt = startedAt
	}
	l.mutex.Unlock()
	page, err := list(ctx, afterSeq)
	if err != nil {
		return page, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.updatedAt == nil {
		l.updatedAt = make(map[ids.DID]time.Time)
	}
	for _, did := range page.DIDs {
		if account := c.store.GetRepo(did); account != nil && !account.IsDeleted() {
			l.updatedAt[did] = time.Now()
		}
	}
	l.hasCursor, l.isUnreachable, l.isStandardDirectory = true, false, page.IsFromExport
	l.hasFailed, l.relayErr, l.answeredAt = false, nil, time.Now()
	if page.IsFromExport && page.IsFull && l.checkedInBacklog == nil {
		l.checkedInBacklog = make(map[ids.DID]struct{})
	}
	// The updates of a Mumble directory are read to their end at once. A standard one's backlog is read behind the cursor.
	if !page.IsFromExport || page.Seq >= l.cursor {
		l.cursor = page.Seq
		if (page.IsFromExport || !page.IsFull) && startedAt.After(l.startedAt) {
			l.startedAt = startedAt
		}
	}
	l.notifyWaiters()
	return page, nil
}

// SkipBacklog makes the lease continue from recentSeq. Until EndBacklog, the first write of each account checks its identity.
func (c *Client) SkipBacklog(recentSeq int64) {
	l := &c.lease
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cursor, l.checkedInBacklog, l.skippedAt = max(l.cursor, recentSeq), make(map[ids.DID]struct{}), time.Now()
}

// EndBacklog is called once every update up to the end of the log has been read, or its account has been checked.
func (c *Client) EndBacklog() {
	c.lease.mutex.Lock()
	defer c.lease.mutex.Unlock()
	c.lease.checkedInBacklog = nil
}

// HasStandardDirectory reports whether the last read of the updates found no extension.
func (c *Client) HasStandardDirectory() bool {
	c.lease.mutex.Lock()
	defer c.lease.mutex.Unlock()
	return c.lease.isStandardDirectory
}

// HasRecentUpdates reports whether the directory is a standard one, or has answered one of the last two periodic polls.
func (c *Client) HasRecentUpdates() bool {
	c.lease.mutex.Lock()
	defer c.lease.mutex.Unlock()
	return c.lease.isStandardDirectory || !c.lease.hasFailed && time.Since(c.lease.answeredAt) < 2*time.Second
}

// ForgetUpdates is called once the account agrees with an identity that was requested at checkedAt.
func (c *Client) ForgetUpdates(did ids.DID, checkedAt time.Time) {
	c.forgetDeparture(did)
	c.lease.mutex.Lock()
	defer c.lease.mutex.Unlock()
	if c.lease.updatedAt[did].Before(checkedAt) {
		delete(c.lease.updatedAt, did)
	}
	if c.lease.checkedInBacklog != nil && !checkedAt.Before(c.lease.skippedAt) {
		c.lease.checkedInBacklog[did] = struct{}{}
	}
}

// hasUncheckedUpdate reports whether did may have a move that the directory acknowledged before the call, and that has not
// fenced the account. It is false while the directory is unreachable, and fails if the relays are too.
func (c *Client) hasUncheckedUpdate(ctx context.Context, did ids.DID) (bool, error) {
	l, arrival := &c.lease, time.Now()
	for {
		l.mutex.Lock()
		duration, renewalInterval := leaseDuration, leaseRenewalInterval
		if l.isStandardDirectory {
			duration, renewalInterval = standardLeaseDuration, standardRenewalInterval
		}
		mustWait := arrival.Sub(l.startedAt) >= duration
		if !l.isRenewing && (mustWait || min(arrival.Sub(l.startedAt), arrival.Sub(l.renewedAt)) >= renewalInterval) {
			l.isRenewing, l.renewedAt = true, time.Now()
			timeout := leaseRenewalTimeout
			if l.isUnreachable {
				timeout = unreachableTimeout
			}
			go c.renewLease(l.cursor, l.hasCursor, l.hasFailed, timeout, l.getChangedChannel())
		}
		if !mustWait {
			defer l.mutex.Unlock()
			_, isUpdated := l.updatedAt[did]
			if l.checkedInBacklog != nil && !isUpdated {
				_, isChecked := l.checkedInBacklog[did]
				isUpdated = !isChecked
			}
			return isUpdated && !l.isUnreachable && l.relayErr == nil, l.relayErr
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

// renewLease gives the directory timeout, and reads the relays if it fails. Without a cursor, it waits for the leader's first poll.
func (c *Client) renewLease(cursor int64, hasCursor, hadFailed bool, timeout time.Duration, changed <-chan struct{}) {
	relayContext, cancelRelays := context.WithCancel(context.Background())
	defer cancelRelays()
	readRelays := sync.OnceValue(func() error { return c.ReadRelayCopies(relayContext) })
	if hadFailed { // Two waits in sequence would outlast the lease.
		go readRelays()
	}
	ctx, cancel := activetime.WithTimeout(context.Background(), timeout)
	defer cancel()
	var err error
	if hasCursor {
		_, err = c.ListUpdatedDIDs(ctx, cursor)
	} else {
		select {
		case <-changed:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	hasTimedOut := err != nil && ctx.Err() != nil
	var relayErr error
	if err != nil {
		relayErr = readRelays()
	}
	c.lease.mutex.Lock()
	defer c.lease.mutex.Unlock()
	if c.lease.answeredAt.After(c.lease.renewedAt) { // The periodic poll has succeeded meanwhile.
		relayErr = nil
	}
	c.lease.isRenewing, c.lease.isUnreachable, c.lease.hasFailed, c.lease.relayErr = false, hasTimedOut, err != nil, relayErr
	// A directory that is down acknowledges no move within plc.MoveDelay either.
	if err != nil && c.lease.renewedAt.After(c.lease.startedAt) {
		c.lease.startedAt = c.lease.renewedAt
	}
	c.lease.notifyWaiters()
}
