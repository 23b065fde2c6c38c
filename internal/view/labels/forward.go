package labels

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// A count is one stored sum, so what every reader must omit has to leave the index. Each query node therefore
// copies the takedowns of the default labelers to the partitions. See journal/decisions/exact-counts.md.

const (
	// storeIDPollInterval bounds how long a partition that knows no claims, and has lost takedowns, goes unnoticed.
	storeIDPollInterval = 5 * time.Second
	// maxQueuedTakedowns bounds the live labels that wait for one partition. After an overflow, the tables are read again.
	maxQueuedTakedowns = 4096
	// rowsPerScan bounds how long an iterator stays open.
	rowsPerScan = 10_000
	// flushPollInterval is how often WaitUntilForwarded checks its condition.
	flushPollInterval = 2 * time.Millisecond
)

var errMustResend = errors.New("the partition may lack takedowns that were already sent")

// ForwardTakedowns keeps the partitions of routing supplied until ctx is canceled. Each must implement viewstate.LabelTakedownStore.
func (s *Set) ForwardTakedowns(ctx context.Context, routing *viewstate.Routing) {
	for ctx.Err() == nil {
		table := routing.Table()
		tableCtx, cancel := context.WithCancel(ctx)
		var forwarders []*forwarder
		for _, partition := range table.Partitions() {
			forwarders = append(forwarders, &forwarder{
				set: s, partition: partition.(viewstate.LabelTakedownStore), slots: partition.Slots(),
				queue: make(chan viewstate.LabelTakedown, maxQueuedTakedowns), expiring: make(map[viewstate.LabelTakedown]bool), flushSignal: make(chan struct{}, 1),
			})
		}
		s.forwarders.Store(&forwarders)
		var tasks sync.WaitGroup
		for _, f := range forwarders {
			tasks.Go(func() { f.run(tableCtx) })
		}
		select {
		case <-table.Replaced():
		case <-ctx.Done():
		}
		cancel()
		tasks.Wait()
	}
}

// WaitUntilForwarded returns once the partition of slots has every takedown that a read of this node would apply. Exports and
// streams call it, because they apply only the partition's takedowns, and a rebuilt partition starts without those of labelers.
func (s *Set) WaitUntilForwarded(ctx context.Context, slots ids.SlotRange) error {
	var requested *forwarder
	var flushNumber int64
	for _, source := range s.defaults {
		source.waitForCommit()
	}
	for len(s.defaults) > 0 {
		if f := s.findForwarder(slots); f != nil && !slices.ContainsFunc(s.defaults, func(chosen choice) bool { return chosen.isStarting.Load() }) {
			if f != requested {
				requested, flushNumber = f, f.requestFlush()
			}
			if f.completedFlush.Load() >= flushNumber || f.isUnsupported.Load() {
				break
			}
		}
		if syncutil.Sleep(ctx, flushPollInterval, nil) != nil {
			return fmt.Errorf("%w: the partition of slots %s may lack takedowns of the default labelers", viewstate.ErrUnavailable, slots)
		}
	}
	return nil
}

// findForwarder returns the forwarder of the partition that has the first of slots, or nil.
func (s *Set) findForwarder(slots ids.SlotRange) *forwarder {
	for _, f := range *cmp.Or(s.forwarders.Load(), new([]*forwarder)) {
		if f.slots.Contains(slots.First) {
			return f
		}
	}
	return nil
}

// queueTakedowns passes the takedowns that a default labeler's table has just stored to the forwarders.
func (s *Set) queueTakedowns(stored []viewstate.LabelTakedown) {
	forwarders := s.forwarders.Load()
	for index := 0; forwarders != nil && index < len(stored); index++ {
		takedown := stored[index]
		for _, f := range *forwarders {
			if f.slots.Contains(takedown.DID.Slot()) {
				select {
				case f.queue <- takedown:
				default:
					f.hasOverflowed.Store(true)
				}
			}
		}
	}
}

func convertTakedown(source label, orderTime int64) viewstate.LabelTakedown {
	takedown := viewstate.LabelTakedown{
		DID: ids.DID(source.getURI()), Labeler: ids.DID(source.Get("src").Text()), Value: source.Get("val").Text(), Version: source.getVersion(), CreatedAt: orderTime,
	}
	if strings.HasPrefix(source.getURI(), "at://") {
		takedown.DID, takedown.Path = bsky.SplitURI(source.getURI())
	}
	if source.Get("neg").Bool() {
		takedown.State = viewstate.LabelEnded
	} else if source.Get("exp").Exists() {
		takedown.ExpiresAt = max(source.getTime("exp"), 1)
	}
	return takedown
}

// forwarder supplies one partition. Other goroutines use only slots, the channels and the atomic fields.
type forwarder struct {
	set           *Set
	partition     viewstate.LabelTakedownStore
	slots         ids.SlotRange
	queue         chan viewstate.LabelTakedown
	hasOverflowed atomic.Bool
	// A flush sends the queue, and confirms the partition's store ID. Flushes are numbered from 1.
	requestedFlush, completedFlush atomic.Int64
	flushSignal                    chan struct{}
	// isUnsupported is set while the partition has a member of an earlier release, and so cannot store takedowns.
	isUnsupported atomic.Bool
	// store ID is the partition's at the start of the last pass over the tables, or empty.
	storeID string
	// expiring has the applied takedowns with an expiry. nextExpiry is the earliest, or zero.
	expiring   map[viewstate.LabelTakedown]bool
	nextExpiry int64
}

func (f *forwarder) requestFlush() (flushNumber int64) {
	flushNumber = f.requestedFlush.Add(1)
	select {
	case f.flushSignal <- struct{}{}:
	default:
	}
	return flushNumber
}

func (f *forwarder) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { f.claimLabelers(ctx) })
	formerLabelers, err := f.reviewStoredTakedowns(ctx)
	for labeler := range formerLabelers {
		tasks.Go(func() { f.withdrawTakedowns(ctx, labeler) })
	}
	for ctx.Err() == nil && len(f.set.defaults) > 0 {
		if err != nil && !errors.Is(err, errMustResend) {
			f.set.logger.Error("takedowns of labelers were not forwarded", "slots", f.slots, "error", err)
			_ = syncutil.Sleep(ctx, maxRetryDelay, nil)
		}
		if err = f.sendTables(ctx); err == nil {
			err = f.sendChanges(ctx)
		}
	}
}

// retryCall repeats call until it succeeds or ctx is canceled. Reads apply the labels meanwhile, and only counts lag.
func (f *forwarder) retryCall(ctx context.Context, call func() error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, storeIDPollInterval) {
		err := call()
		f.isUnsupported.Store(xrpc.HasErrorName(err, "MethodNotImplemented"))
		if err == nil || syncutil.Sleep(ctx, delay, nil) != nil {
			return err
		}
		if delay == storeIDPollInterval && len(f.set.defaults) > 0 {
			f.set.logger.Warn("partition does not accept the takedowns of labelers", "slots", f.slots, "error", err)
		}
	}
}

// visitStoredTakedowns passes each page of the partition's takedowns to visit.
func (f *forwarder) visitStoredTakedowns(ctx context.Context, visit func([]viewstate.LabelTakedown) error) error {
	for cursor := ""; ; {
		var page viewstate.LabelTakedownPage
		if err := f.retryCall(ctx, func() (err error) {
			page, err = f.partition.ListLabelTakedowns(ctx, cursor)
			return err
		}); err != nil {
			return err
		}
		if err := visit(page.Takedowns); err != nil || page.Cursor == "" {
			return err
		}
		cursor = page.Cursor
	}
}

// reviewStoredTakedowns ends the expired ones, which a labeler may no longer send. It returns the labelers that have
// takedowns there, and are no default ones of this node.
func (f *forwarder) reviewStoredTakedowns(ctx context.Context) (formerLabelers map[ids.DID]bool, err error) {
	formerLabelers = make(map[ids.DID]bool)
	return formerLabelers, f.visitStoredTakedowns(ctx, func(takedowns []viewstate.LabelTakedown) error {
		var updates []viewstate.LabelTakedown
		for _, takedown := range takedowns {
			if source := f.set.findLabeler(takedown.Labeler); source == nil || !source.isDefault {
				formerLabelers[takedown.Labeler] = true
			} else if takedown.State == viewstate.LabelApplied && takedown.ExpiresAt != 0 {
				updates = append(updates, takedown)
			}
		}
		return f.sendUpdates(ctx, updates)
	})
}

// sendTables sends every takedown that the node has for the partition.
func (f *forwarder) sendTables(ctx context.Context) (err error) {
	f.hasOverflowed.Store(false)
	if f.storeID, err = f.callUpdate(ctx, nil); err != nil {
		return err
	}
	for _, source := range f.set.defaults {
		for start := []byte(labelPrefix); start != nil && err == nil; {
			var updates []viewstate.LabelTakedown
			if updates, start, err = source.scanTakedowns(start); err == nil {
				err = f.sendUpdates(ctx, slices.DeleteFunc(updates, func(update viewstate.LabelTakedown) bool { return !f.slots.Contains(update.DID.Slot()) }))
			}
		}
	}
	return err
}

// scanTakedowns returns the takedowns in some rows from the key start on, and the next key, which is nil at the end.
func (t *table) scanTakedowns(start []byte) (takedowns []viewstate.LabelTakedown, next []byte, err error) {
	bounds, rowCount := store.PrefixBounds([]byte(labelPrefix)), 0
	bounds.LowerBound = start
	snapshot := t.db.NewSnapshot() // A row must not get the order time of its successor.
	defer snapshot.Close()
	err = store.Scan(snapshot, bounds, func(key, value []byte) error {
		if rowCount++; rowCount > rowsPerScan {
			next = slices.Clone(key)
			return store.ErrStopScan
		}
		if stored := (label{value}); stored.isTakedown() {
			orderTime, err := loadOrderTime(snapshot, key, stored)
			takedowns = append(takedowns, convertTakedown(stored, orderTime))
			return err
		}
		return nil
	})
	return takedowns, next, err
}

// sendChanges sends new labels and expiries. It never returns nil.
func (f *forwarder) sendChanges(ctx context.Context) error {
	for !f.hasOverflowed.Load() {
		timeout := storeIDPollInterval
		if f.nextExpiry != 0 {
			timeout = min(timeout, time.UnixMicro(f.nextExpiry).Sub(f.set.now()))
		}
		if f.completedFlush.Load() < f.requestedFlush.Load() {
			timeout = 0
		}
		var updates []viewstate.LabelTakedown
		select {
		case <-ctx.Done():
			return ctx.Err()
		case update := <-f.queue:
			updates = append(updates, update)
		case <-f.flushSignal:
		case <-time.After(timeout):
		}
		flushNumber := f.requestedFlush.Load()
		for range len(f.queue) {
			updates = append(updates, <-f.queue)
		}
		if updates = append(updates, f.takeExpired()...); len(updates) > 0 {
			if err := f.sendUpdates(ctx, updates); err != nil {
				return err
			}
		} else if err := f.sendBatch(ctx, nil); err != nil {
			return err
		}
		if !f.hasOverflowed.Load() {
			f.completedFlush.Store(flushNumber)
		}
	}
	return errMustResend
}

// takeExpired removes the takedowns that have expired from f.expiring, and returns them.
func (f *forwarder) takeExpired() (expired []viewstate.LabelTakedown) {
	now := f.set.now().UnixMicro()
	if f.nextExpiry == 0 || now < f.nextExpiry {
		return nil
	}
	f.nextExpiry = 0
	for takedown := range f.expiring {
		if takedown.ExpiresAt <= now {
			delete(f.expiring, takedown)
			expired = append(expired, takedown)
		} else {
			f.nextExpiry = min(cmp.Or(f.nextExpiry, math.MaxInt64), takedown.ExpiresAt)
		}
	}
	return expired
}

// sendUpdates ends the updates that have expired, schedules the end of the others, and sends all. It sends them also if it returns errMustResend.
func (f *forwarder) sendUpdates(ctx context.Context, updates []viewstate.LabelTakedown) (err error) {
	now := f.set.now().UnixMicro()
	for index, update := range updates {
		switch {
		case update.State != viewstate.LabelApplied || update.ExpiresAt == 0:
		case update.ExpiresAt <= now:
			updates[index].State = viewstate.LabelEnded
		default:
			f.expiring[update], f.nextExpiry = true, min(cmp.Or(f.nextExpiry, math.MaxInt64), update.ExpiresAt)
		}
	}
	for batch := range slices.Chunk(updates, viewstate.MaxLabelTakedowns) {
		err = cmp.Or(f.sendBatch(ctx, batch), err)
	}
	return err
}

func (f *forwarder) sendBatch(ctx context.Context, updates []viewstate.LabelTakedown) error {
	storeID, err := f.callUpdate(ctx, updates)
	if err == nil && f.storeID != "" && storeID != f.storeID {
		return errMustResend
	}
	return err
}

func (f *forwarder) callUpdate(ctx context.Context, updates []viewstate.LabelTakedown) (storeID string, err error) {
	err = f.retryCall(ctx, func() (err error) {
		storeID, err = f.partition.UpdateLabelTakedowns(ctx, updates)
		return err
	})
	return storeID, err
}
