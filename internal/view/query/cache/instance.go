package cache

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/query/feedindex"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxRoutedEvents is the number of events whose cache misses overlap.
const maxRoutedEvents = 64

// instance is the cache's state under one routing table and one set of feeds. An ended
// instance no longer changes, so the readers that still use it see a consistent state.
type instance struct {
	cache *Cache
	table *viewstate.Table
	// tableErr is the result of table.CheckComplete.
	tableErr  error
	feeds     []*feed // Parallel to table.Partitions.
	filler    *filler
	preloader preloader
	accounts  *accountid.Table
	feedIndex *feedindex.Index

	// latest is the snapshot that a new read pins. fillStart is the earliest from which a new fill may be answered.
	latest, fillStart atomic.Pointer[snapshot]
	hasStraggler      atomic.Bool
	// evictionCount grows after cells are evicted, and before others take their keys.
	evictionCount atomic.Int64
	// omissionCause is why the latest partial cell lacks a result.
	omissionCause atomic.Pointer[error]

	// ended is canceled when the instance stops, with the error for those that wait on it.
	ended context.Context
	end   context.CancelCauseFunc

	// writeMu serializes applying changes, publishing fills and evicting. The feeds' positions
	// advance only under it.
	writeMu sync.Mutex
	store   *store
	routed  []loggedEvent // Those that are not logged or applied yet.
	// logStart is the snapshot after which store.log has every event.
	logStart *snapshot
	unknown  unknownAccounts
	// lastExpiry is the latest validity.expiry, and lastWakeTime is when the watchers were woken because of one.
	lastExpiry, lastWakeTime clockTime
}

func newInstance(cache *Cache) *instance {
	x := &instance{cache: cache, table: cache.config.Routing.Table()}
	x.accounts = accountid.NewTable()
	x.accounts.OptionalBytes = cache.config.CapacityBytes / capacityPerOptionalIDByte
	x.feedIndex = feedindex.New(x.accounts, x.table.Partitions(), cache.config.Logger)
	x.tableErr = x.table.CheckComplete()
	x.ended, x.end = context.WithCancelCause(context.Background())
	for index, partition := range x.table.Partitions() {
		x.feeds = append(x.feeds, newFeed(x, index, partition))
	}
	x.logStart = &snapshot{time: readClock(), feeds: make([]feedSnapshot, len(x.feeds))}
	x.latest.Store(x.logStart)
	x.fillStart.Store(x.logStart)
	x.store = &store{arena: newArena(cache.config.CapacityBytes), pins: pinnedSnapshots{x.logStart}, capacityBytes: cache.config.CapacityBytes}
	x.filler, x.preloader = newFiller(x), preloader{instance: x, queued: make(chan struct{}, 1)}
	return x
}

// run returns the reason why the instance must end, after its goroutines have exited.
func (x *instance) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, feed := range x.feeds {
		group.Go(func() error { return feed.follow(ctx) })
		group.Go(func() error { return feed.runOverloadProbe(ctx) })
		group.Go(func() error { return feed.keepFilterLoaded(ctx) })
		for range barrierWorkers {
			group.Go(func() error { return feed.runBarrierWorker(ctx) })
		}
	}
	group.Go(func() error { return x.preloader.run(ctx) })
	group.Go(func() error {
		x.feedIndex.Run(ctx)
		return nil
	})
	group.Go(func() error {
		x.filler.run(ctx)
		return nil
	})
	group.Go(func() error {
		select {
		case <-x.table.Replaced():
			return errors.New("the routing table was replaced")
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return group.Wait()
}

func (x *instance) findFeed(did ids.DID) (*feed, error) {
	if index := x.table.IndexOfSlot(did.Slot()); index >= 0 {
		return x.feeds[index], nil
	}
	_, err := x.table.FindPartition(did)
	return nil, err
}

// applyBatch publishes the snapshot that ends with batch.
func (x *instance) applyBatch(feed *feed, batch viewstate.ChangeBatch) {
	barrierStart := readClock() - clockTime(batch.IdentityAge)
	x.preloader.preloadBatch(batch.Changes)

	x.writeMu.Lock()
	store, version := x.store, x.latest.Load().version+1
	routeEvent := func(key Key, event event) {
		store.directory.prefetchEntry(key)
		store.log.prefetchEvent(key, len(x.routed))
		event.accounts = x.accounts
		if x.routed = append(x.routed, loggedEvent{event: event, key: key, version: version, partition: feed.index}); len(x.routed) == maxRoutedEvents {
			x.applyRoutedEvents()
		}
	}
	for index := range batch.Changes {
		routeChange(&batch.Changes[index], x.cache.config.Indexes, routeEvent)
	}
	x.applyRoutedEvents()
	feed.addToFilter(batch.Changes)
	x.feedIndex.Apply(feed.index, &batch, version, store.pins.getOldest())
	if feed.applied.position.IsZero() {
		feed.applied.startVersion, feed.startPosition = version, batch.Position
	}
	feed.applied.position, feed.barrierStart = batch.Position, barrierStart
	feed.applied.unconfirmedDigest = batch.UnconfirmedDigest
	feed.updateUnknowns(batch)
	x.publishSnapshot(batch.Changes)
	feed.publishState(feedState{feedSnapshot: feed.applied, startPosition: feed.startPosition, updatedAt: time.Now()})
	now := x.latest.Load().time
	hasExpiredCells := x.lastWakeTime <= x.lastExpiry && now-x.lastWakeTime > provisionalLifetime
	if hasExpiredCells {
		x.lastWakeTime = now
	}
	x.writeMu.Unlock()

	x.cache.metrics.changes.Add(float64(len(batch.Changes)))
	if x.cache.watchers.wakeChanged(batch.Changes); hasExpiredCells {
		x.cache.watchers.wakeAll()
	}
	for index := range batch.Changes {
		if change := &batch.Changes[index]; !change.HasSameIdentity && change.Account.Handle != "" {
			x.cache.config.OnHandleVerified(change.Account.Handle)
		}
	}
}

// applyRoutedEvents waits for memory once for all events, instead of three times for each. It requires writeMu.
func (x *instance) applyRoutedEvents() {
	store := x.store
	for index := range x.routed {
		store.prefetchBlock(x.routed[index].key, headerBytes)
		store.log.addEvent(x.routed[index])
	}
	for index := range x.routed {
		if stored := store.findHeader(x.routed[index].key); stored != nil {
			store.applyEvent(stored, x.routed[index].event, x.routed[index].version)
		}
	}
	clear(x.routed)
	x.routed = x.routed[:0]
}

// reclaimMemory requires writeMu.
func (x *instance) reclaimMemory() {
	if evictedCount := x.store.reclaimMemory(); evictedCount > 0 {
		x.evictionCount.Add(int64(evictedCount))
		x.cache.metrics.evictions.Add(float64(evictedCount))
	}
}

// checkFeeds returns nil if every slot has a partition whose feed is being followed.
func (x *instance) checkFeeds() error {
	if err := x.table.CheckComplete(); err != nil {
		return err
	}
	for _, feed := range x.feeds {
		state := feed.state.Load()
		if err := feed.checkHealth(state); err != nil {
			return err
		}
		if time.Since(state.updatedAt) > silenceTimeout {
			return feed.wrapError(fmt.Errorf("its change feed has been silent for more than %s", silenceTimeout))
		}
		if state.position.IsZero() {
			return feed.wrapError(errors.New("its change feed is not connected yet"))
		}
	}
	return nil
}
