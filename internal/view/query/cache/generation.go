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
	"mumble.social/mumble/internal/view/viewstate"
)

// maxMutationsPerLock is the number of cell updates after which readers are admitted again, at the
// next boundary between changes.
const maxMutationsPerLock = 256

// lookupBatchLength is the number of keys whose directory entries are prefetched together.
const lookupBatchLength = 32

// generation is the cache's state under one routing table and one set of feeds. An ended
// generation no longer changes, so the readers that still use it see a consistent state.
type generation struct {
	cache *Cache
	table *viewstate.Table
	// tableErr is the result of table.CheckComplete.
	tableErr error
	feeds    []*feed // Parallel to table.Partitions.
	filler   *filler

	// batchCount includes the batch that is being applied.
	batchCount    atomic.Uint64
	latestChanges atomic.Pointer[changeLog]
	sourceIndex   sourceIndex
	// resetCount rises before and after the cells of a feed are discarded.
	resetCount    atomic.Uint64
	positionToken atomic.Pointer[string]
	// omissionCause is why the latest partial cell lacks a result.
	omissionCause atomic.Pointer[error]
	unknown       atomic.Pointer[unknownAccounts] // Nil if no feed reports any.

	// ended is canceled when the generation stops, with the error for those that wait on it.
	ended context.Context
	end   context.CancelCauseFunc

	// writeMu serializes applying changes, publishing fills and evicting. The feeds' positions
	// advance only under it.
	writeMu               sync.Mutex
	store                 *store
	candidates, mutations []mutation
	unconfirmed, partial  provisionalCells
}

// mutation is an event together with the cell that it affects.
type mutation struct {
	key   Key
	at    location
	event event
}

func newGeneration(cache *Cache) *generation {
	g := &generation{cache: cache, table: cache.config.Routing.Table(), store: newStore(cache.config.CapacityBytes)}
	g.tableErr = g.table.CheckComplete()
	g.latestChanges.Store(new(changeLog))
	g.ended, g.end = context.WithCancelCause(context.Background())
	for _, partition := range g.table.Partitions() {
		g.feeds = append(g.feeds, newFeed(g, partition))
	}
	g.filler = newFiller(g)
	g.updatePositionToken()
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
	group.Go(func() error { return g.expireProvisionalCells(ctx) })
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

// applyBatch advances the cache to the end of batch.
func (g *generation) applyBatch(feed *feed, batch viewstate.ChangeBatch) {
	receivedAt := time.Now()
	defer g.evictExcess()
	if len(batch.Changes) > 0 {
		defer g.store.longLock.excludeReaders().admitReaders()
	}
	g.writeMu.Lock()
	if feed.visiblePosition != batch.Position {
		feed.visiblePosition = batch.Position
		g.updatePositionToken()
	}
	feed.prepareUnknownAccounts(batch)
	batchNumber := g.batchCount.Add(1)
	g.logBatch(batch.Changes, batchNumber)
	collect := func(key Key, event event) {
		event.batchNumber = batchNumber
		g.store.directory.prefetchEntry(key)
		if g.candidates = append(g.candidates, mutation{key: key, event: event}); len(g.candidates) == lookupBatchLength {
			g.selectCachedCandidates()
		}
	}
	for index := range batch.Changes {
		routeChange(&batch.Changes[index], g.cache.config.Indexes, collect)
		if len(g.mutations) >= maxMutationsPerLock {
			g.applyMutations()
		}
	}
	g.applyMutations()
	feed.finishUnknownAccounts(batch)
	g.schedulePreloads(batch.Changes)
	feed.advance(batch, receivedAt)
	g.writeMu.Unlock()

	g.cache.metrics.changes.Add(float64(len(batch.Changes)))
	g.cache.watchers.wakeChanged(batch.Changes)
	for index := range batch.Changes {
		if change := &batch.Changes[index]; !change.HasSameIdentity && change.Account.Handle != "" {
			g.cache.config.OnHandleVerified(change.Account.Handle)
		}
	}
}

// selectCachedCandidates moves the candidates whose cells are cached to the mutations.
func (g *generation) selectCachedCandidates() {
	for _, candidate := range g.candidates {
		if at, isCached := g.store.locate(candidate.key); isCached {
			candidate.at = at
			g.mutations = append(g.mutations, candidate)
		}
	}
	clear(g.candidates)
	g.candidates = g.candidates[:0]
}

// applyMutations must be called between changes only.
func (g *generation) applyMutations() {
	g.selectCachedCandidates()
	if len(g.mutations) == 0 {
		return
	}
	g.store.excludeReaders()
	for _, mutation := range g.mutations {
		_, value := g.store.getCell(mutation.at)
		value.applyEvent(mutation.event)
	}
	g.store.admitReaders()
	for _, mutation := range g.mutations {
		g.store.updateCharge(mutation.at)
	}
	clear(g.mutations)
	g.mutations = g.mutations[:0]
}

// evictExcess must be called without any lock.
func (g *generation) evictExcess() {
	if !g.store.isAboveCapacity() {
		return
	}
	defer g.store.longLock.excludeReaders().admitReaders()
	g.writeMu.Lock()
	defer g.writeMu.Unlock()
	g.cache.metrics.evictions.Add(float64(g.store.evictExcess()))
}

func (g *generation) getIdentityAge() time.Duration {
	var oldest time.Time
	for _, feed := range g.feeds {
		start := feed.state.Load().barrierStart
		if !start.IsZero() && (oldest.IsZero() || start.Before(oldest)) {
			oldest = start
		}
	}
	if oldest.IsZero() {
		return 0
	}
	return time.Since(oldest)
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
