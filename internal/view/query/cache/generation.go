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

// generation is the cache's state under one routing table and one set of feeds. An ended
// generation no longer changes, so the readers that still use it see a consistent state.
type generation struct {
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
	// omissionCause is why the latest partial cell lacks a result.
	omissionCause atomic.Pointer[error]

	// ended is canceled when the generation stops, with the error for those that wait on it.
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

func newGeneration(cache *Cache) *generation {
	g := &generation{cache: cache, table: cache.config.Routing.Table()}
	g.accounts = accountid.NewTable()
	g.feedIndex = feedindex.New(g.accounts, g.table.Partitions(), cache.config.Logger)
	g.tableErr = g.table.CheckComplete()
	g.ended, g.end = context.WithCancelCause(context.Background())
	for index, partition := range g.table.Partitions() {
		g.feeds = append(g.feeds, newFeed(g, index, partition))
	}
	g.logStart = &snapshot{time: readClock(), feeds: make([]feedSnapshot, len(g.feeds))}
	g.latest.Store(g.logStart)
	g.fillStart.Store(g.logStart)
	g.store = &store{arena: newArena(cache.config.CapacityBytes), pins: pinnedSnapshots{g.logStart}, capacityBytes: cache.config.CapacityBytes}
	g.filler, g.preloader = newFiller(g), preloader{generation: g, queued: make(chan struct{}, 1)}
	return g
}

// run returns the reason why the generation must end, after its goroutines have exited.
func (g *generation) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, feed := range g.feeds {
		group.Go(func() error { return feed.follow(ctx) })
		for range barrierWorkers {
			group.Go(func() error { return feed.runBarrierWorker(ctx) })
		}
	}
	group.Go(func() error { return g.preloader.run(ctx) })
	group.Go(func() error {
		g.feedIndex.Run(ctx)
		return nil
	})
	group.Go(func() error {
		g.filler.run(ctx)
		return nil
	})
	group.Go(func() error {
		select {
		case <-g.table.Replaced():
			return errors.New("the routing table was replaced")
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return group.Wait()
}

func (g *generation) findFeed(did ids.DID) (*feed, error) {
	if index := g.table.IndexOfSlot(did.Slot()); index >= 0 {
		return g.feeds[index], nil
	}
	_, err := g.table.FindPartition(did)
	return nil, err
}

// applyBatch publishes the snapshot that ends with batch.
func (g *generation) applyBatch(feed *feed, batch viewstate.ChangeBatch) {
	barrierStart := readClock() - clockTime(batch.IdentityAge)
	g.preloader.preloadBatch(batch.Changes)

	g.writeMu.Lock()
	store, version := g.store, g.latest.Load().version+1
	routeEvent := func(key Key, event event) {
		store.directory.prefetchEntry(key)
		store.log.prefetchEvent(key, len(g.routed))
		event.accounts = g.accounts
		if g.routed = append(g.routed, loggedEvent{event: event, key: key, version: version, partition: feed.index}); len(g.routed) == maxRoutedEvents {
			g.applyRoutedEvents()
		}
	}
	for index := range batch.Changes {
		routeChange(&batch.Changes[index], g.cache.config.Indexes, routeEvent)
	}
	g.applyRoutedEvents()
	g.feedIndex.Apply(feed.index, &batch, version, store.pins.getOldest())
	if feed.applied.position.IsZero() {
		feed.applied.startVersion, feed.startPosition = version, batch.Position
	}
	feed.applied.position, feed.barrierStart = batch.Position, barrierStart
	feed.updateUnknowns(batch)
	g.publishSnapshot(batch.Changes)
	feed.publishState(feedState{feedSnapshot: feed.applied, startPosition: feed.startPosition, updatedAt: time.Now()})
	now := g.latest.Load().time
	hasExpiredCells := g.lastWakeTime <= g.lastExpiry && now-g.lastWakeTime > provisionalLifetime
	if hasExpiredCells {
		g.lastWakeTime = now
	}
	g.writeMu.Unlock()

	g.cache.metrics.changes.Add(float64(len(batch.Changes)))
	if g.cache.watchers.wakeChanged(batch.Changes); hasExpiredCells {
		g.cache.watchers.wakeAll()
	}
	for index := range batch.Changes {
		if change := &batch.Changes[index]; !change.HasSameIdentity && change.Account.Handle != "" {
			g.cache.config.OnHandleVerified(change.Account.Handle)
		}
	}
}

// applyRoutedEvents waits for memory once for all events, instead of three times for each. It requires writeMu.
func (g *generation) applyRoutedEvents() {
	store := g.store
	for index := range g.routed {
		store.prefetchBlock(g.routed[index].key, headerBytes)
		store.log.addEvent(g.routed[index])
	}
	for index := range g.routed {
		if stored := store.findHeader(g.routed[index].key); stored != nil {
			store.applyEvent(stored, g.routed[index].event, g.routed[index].version)
		}
	}
	clear(g.routed)
	g.routed = g.routed[:0]
}

// reclaimMemory requires writeMu.
func (g *generation) reclaimMemory() {
	if evictedCount := g.store.reclaimMemory(); evictedCount > 0 {
		g.cache.metrics.evictions.Add(float64(evictedCount))
	}
}

// checkFeeds returns nil if every slot has a partition whose feed is being followed.
func (g *generation) checkFeeds() error {
	if err := g.table.CheckComplete(); err != nil {
		return err
	}
	for _, feed := range g.feeds {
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
