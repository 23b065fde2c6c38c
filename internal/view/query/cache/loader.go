package cache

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
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// fillTimeout bounds one batch, and with it the changes that are retained for its replay.
	fillTimeout = 5 * time.Second
	// largeFillTimeout is the same for a cell of many pages.
	largeFillTimeout = 30 * time.Second
	// maxBatchBytes bounds the responses to a batch of several cells, of which each partition gets an equal part and
	// at least minPartitionBatchBytes. A larger batch is halved.
	maxBatchBytes          = 16 << 20
	minPartitionBatchBytes = 2 << 20
	// provisionalLifetime is how long the snapshots accept a cell that records the lack of an answer.
	provisionalLifetime = clockTime(125 * time.Millisecond)
	// stragglerInterval is how long a cell of one partition waits for the other calls of its batch. Publishing after
	// every call would take the writer's lock once for each partition.
	stragglerInterval = 10 * time.Millisecond
	// rowMargin is added to a partition's share of a list.
	rowMargin = 10
)

// partitionFill is one partition's share of a batch.
type partitionFill struct {
	queries  []viewstate.Query
	owners   []*flight // Parallel to queries.
	rowCount int

	response viewstate.FillResponse
	before   *feedState // Of the feed, before the call.
	// firstOffset is that of the first response, if a cell is loaded from several.
	firstOffset int64
	err         error
}

// planner routes the queries of cells to partitions.
type planner struct {
	generation *generation
	addQuery   func(partitionIndex int, query viewstate.Query)
	current    *flight
}

// queryOwner sends query to the partition of did.
func (p *planner) queryOwner(did ids.DID, query viewstate.Query) {
	table := p.generation.table
	if index := table.IndexOfSlot(did.Slot()); index >= 0 {
		p.addQuery(index, query)
		return
	}
	_, p.current.err = table.FindPartition(did)
}

// queryAll sends query to every partition. Its Limit is for all of them together: each is asked for
// twice its share and a margin, so a list that is concentrated in one partition is loaded in part.
func (p *planner) queryAll(query viewstate.Query) {
	if err := p.generation.tableErr; err != nil {
		p.current.err = err
		return
	}
	query.Limit = min(query.Limit, 2*query.Limit/len(p.generation.feeds)+rowMargin)
	if len(p.generation.feeds) > 1 {
		query.Encoding = new(viewstate.SharedEncoding)
	}
	for index := range p.generation.feeds {
		p.addQuery(index, query)
	}
}

// queryKey sends query to the partitions that can hold entries for its key.
func (p *planner) queryKey(query viewstate.Query) {
	if !p.generation.cache.config.Indexes[query.Index].Local {
		p.queryAll(query)
		return
	}
	did, _, _ := strings.Cut(query.Key, "/")
	p.queryOwner(ids.DID(did), query)
}

// loader executes batches for one worker, and reuses its buffers between them.
type loader struct {
	planner
	fills []partitionFill // Parallel to generation.feeds.
	// beforeFeedWait, if set, is called when a response is ahead of its feed.
	beforeFeedWait func()
	// onLoaded, if set, takes over each flight of loadBatch once it is published, has failed or has proved large.
	onLoaded func([]*flight)
}

func newLoader(generation *generation) *loader {
	l := &loader{fills: make([]partitionFill, len(generation.feeds))}
	l.planner = planner{generation: generation, addQuery: l.addToFill}
	return l
}

func (l *loader) addToFill(partitionIndex int, query viewstate.Query) {
	fill := &l.fills[partitionIndex]
	fill.queries, fill.owners = append(fill.queries, query), append(fill.owners, l.current)
	fill.rowCount += query.RowCount()
	if owner := l.current; !owner.hasPartition {
		owner.partition, owner.hasPartition = int16(partitionIndex), true
	} else if int(owner.partition) != partitionIndex {
		owner.partition = allPartitions
	}
}

// holdFillStart keeps the events after its result in the log, until the caller decrements its fillCount.
func (l *loader) holdFillStart() *snapshot {
	return holdSnapshot(&l.generation.fillStart, func(s *snapshot) *atomic.Int32 { return &s.fillCount })
}

func (l *loader) resetFills() {
	for index := range l.fills {
		fill := &l.fills[index]
		clear(fill.queries)
		clear(fill.owners)
		*fill = partitionFill{queries: fill.queries[:0], owners: fill.owners[:0]}
	}
}

// loadBatch loads and publishes cells with one call per partition. A partition that fails sets the
// error of those flights only that need it.
func (l *loader) loadBatch(ctx context.Context, flights []*flight) {
	ctx, cancel := activetime.WithTimeout(ctx, fillTimeout)
	defer cancel()
	defer l.resetFills()
	start := l.holdFillStart()
	defer start.fillCount.Add(-1)
	fillCtx := ctx
	if len(flights) > 1 {
		fillCtx = viewstate.WithMaxFillBytes(ctx, int64(max(maxBatchBytes/max(len(l.fills), 1), minPartitionBatchBytes)))
	}
	plannedCount := len(flights)
	finishEarly := func(answered []int) { flights = l.finishAnsweredFlights(flights, answered) }
	if fits := l.planFills(flights) && l.executeFills(fillCtx, start, finishEarly); !fits && plannedCount > 1 {
		l.resetFills()
		for part := range slices.Chunk(flights, max((len(flights)+1)/2, 1)) {
			l.loadBatch(ctx, part)
		}
		return
	}
	l.finishFlights(flights)
}

// finishAnsweredFlights finishes the flights that need only one of the answered partitions, removes them from
// its fill, and returns the other flights. It does not access the fills of the partitions that are still being called.
func (l *loader) finishAnsweredFlights(flights []*flight, answered []int) (remaining []*flight) {
	early := &loader{planner: l.planner, fills: make([]partitionFill, len(l.fills)), onLoaded: l.onLoaded}
	for _, index := range answered {
		if fill := &l.fills[index]; fill.err == nil {
			early.fills[index] = fill.extractLocalQueries()
		}
	}
	var finished []*flight
	for _, planned := range flights {
		if planned.hasPartition && planned.partition != allPartitions && len(early.fills[planned.partition].owners) > 0 {
			finished = append(finished, planned)
		} else {
			remaining = append(remaining, planned)
		}
	}
	if len(finished) > 0 {
		early.finishFlights(finished)
	}
	return remaining
}

// extractLocalQueries moves the queries and results of the flights that need no other partition to a copy of fill.
func (fill *partitionFill) extractLocalQueries() partitionFill {
	whole := *fill
	fill.queries, fill.owners, fill.response.Results = nil, nil, nil
	local := *fill
	for index, owner := range whole.owners {
		target := &local
		if owner.partition == allPartitions {
			target = fill
		}
		target.queries, target.owners = append(target.queries, whole.queries[index]), append(target.owners, owner)
		target.response.Results = append(target.response.Results, whole.response.Results[index])
	}
	return local
}

// finishFlights requires that flights are the owners of all queries, and that every call has returned.
func (l *loader) finishFlights(flights []*flight) {
	l.loadResults()
	for _, loaded := range flights {
		if set, isSet := loaded.cell.(*edgeSet); isSet {
			// Followers can be looked up one by one instead, so they never fill the queue.
			canQueue := loaded.omissionCause == nil && len(l.generation.filler.largeQueue) < maxLargeFlights/2
			loaded.isLarge = set.getNextPath() != "" || set.mayFitWhenRepeated() && canQueue
		}
		if handle, isHandle := loaded.cell.(*handleCell); isHandle && len(handle.owners) > 1 {
			l.generation.cache.config.OnHandleVerified(handle.handle)
		}
	}
	if l.publishFlights(flights); l.onLoaded != nil {
		l.onLoaded(flights)
	}
}

// loadLargeSet loads a set again that was too large for a batch.
func (l *loader) loadLargeSet(ctx context.Context, large *flight) {
	set := large.cell.(*edgeSet)
	if set.restartLoad(); set.inbound {
		l.loadBatch(ctx, []*flight{large})
	} else {
		l.loadFollowList(ctx, large)
	}
}

// loadFollowList loads a set of follows page by page. The pages can come from several states;
// applying every change after the earliest makes the set exact.
func (l *loader) loadFollowList(ctx context.Context, large *flight) {
	ctx, cancel := activetime.WithTimeout(ctx, largeFillTimeout)
	defer cancel()
	defer l.resetFills()
	start := l.holdFillStart()
	defer start.fillCount.Add(-1)
	set, flights := large.cell.(*edgeSet), []*flight{large}
	fill := &l.fills[l.generation.table.IndexOfSlot(set.owner.Slot())]
	var first partitionFill
	var lastOffset int64
	for large.err == nil && (first.before == nil || set.getNextPath() != "") {
		l.resetFills()
		l.planFills(flights)
		l.executeFills(ctx, start, nil)
		l.loadResults()
		if first.before == nil {
			first = *fill
		}
		first.firstOffset, lastOffset = min(first.firstOffset, fill.firstOffset), max(lastOffset, fill.firstOffset)
	}
	fill.before, fill.firstOffset, fill.response.Position.Offset = first.before, first.firstOffset, lastOffset
	l.publishFlights(flights)
}

// planFills returns false if the queries exceed the limits of one call.
func (l *loader) planFills(flights []*flight) (fits bool) {
	for _, l.current = range flights {
		l.current.cell.planQueries(&l.planner)
	}
	l.current = nil
	for index := range l.fills {
		if fill := &l.fills[index]; fill.rowCount > viewstate.MaxFillRows || len(fill.queries) > viewstate.MaxFillQueries {
			return false
		}
	}
	return true
}

// executeFills calls the partitions in parallel, and returns false if a response was too large. While
// calls are outstanding, it passes the newly answered partitions to finishEarly after every stragglerInterval.
func (l *loader) executeFills(ctx context.Context, start *snapshot, finishEarly func(answered []int)) (fits bool) {
	l.generation.cache.metrics.fillBatches.Inc()
	var called []int
	for index := range l.fills {
		if len(l.fills[index].queries) > 0 {
			called = append(called, index)
		}
	}
	if len(called) == 1 {
		l.executeFill(ctx, start, called[0])
	} else if len(called) > 1 {
		l.executeParallelFills(ctx, start, called, finishEarly)
	}
	for index := range l.fills {
		if errors.Is(l.fills[index].err, viewstate.ErrResponseTooLarge) {
			return false
		}
	}
	return true
}

func (l *loader) executeParallelFills(ctx context.Context, start *snapshot, called []int, finishEarly func(answered []int)) {
	var calls sync.WaitGroup
	returned := make(chan int, len(called))
	for _, index := range called {
		calls.Go(func() {
			l.executeFill(ctx, start, index)
			returned <- index
		})
	}
	defer calls.Wait()
	ticker := time.NewTicker(stragglerInterval)
	defer ticker.Stop()
	var answered []int
	for pendingCount := len(called); pendingCount > 0; {
		select {
		case index := <-returned:
			answered, pendingCount = append(answered, index), pendingCount-1
		case <-ticker.C:
			if len(answered) > 0 {
				finishEarly(answered)
				answered = answered[:0]
			}
		}
	}
}

func (l *loader) executeFill(ctx context.Context, start *snapshot, partitionIndex int) {
	fill, feed, metrics := &l.fills[partitionIndex], l.generation.feeds[partitionIndex], &l.generation.cache.metrics
	startTime := time.Now()
	fill.before, fill.err = feed.callPartition(ctx, func(before *feedState) (_ viewstate.FeedPosition, err error) {
		minPosition := start.feeds[partitionIndex].position
		if start.version < before.startVersion {
			minPosition = before.startPosition
		}
		fill.response, err = feed.partition.Fill(viewstate.WithEarliestState(ctx), minPosition, fill.queries)
		metrics.callDuration.Observe(time.Since(startTime).Seconds())
		startTime, fill.firstOffset = time.Now(), fill.response.Position.Offset
		if err == nil && len(fill.response.Results) != len(fill.queries) {
			err = fmt.Errorf("fill returned %d results for %d queries", len(fill.response.Results), len(fill.queries))
		}
		if l.beforeFeedWait != nil && fill.firstOffset > feed.state.Load().position.Offset {
			l.beforeFeedWait()
		}
		return fill.response.Position, err
	})
	metrics.feedWaitDuration.Observe(time.Since(startTime).Seconds())
}

func (l *loader) loadResults() {
	for partitionIndex := range l.fills {
		fill := &l.fills[partitionIndex]
		failure := viewstate.Result{Err: fill.err}
		for index, owner := range fill.owners {
			result := &failure
			if fill.err == nil {
				result = &fill.response.Results[index]
			}
			if owner.err == nil {
				owner.loadResult(&fill.queries[index], result)
			}
		}
	}
}

func (f *flight) loadResult(query *viewstate.Query, result *viewstate.Result) {
	if result.Err == nil {
		f.cell.loadResult(query, result)
		f.isUnconfirmed = f.isUnconfirmed || result.IsUnconfirmed
	} else if partial, isPartial := f.cell.(partialCell); isPartial && !errors.Is(result.Err, errSuperseded) && partial.omitResult(query) {
		f.omissionCause = result.Err
	} else {
		f.err = result.Err
	}
}

// publishFlights inserts the loaded cells. Every feed has already reached the position of its fill.
func (l *loader) publishFlights(flights []*flight) {
	g := l.generation
	isPublished := func(f *flight) bool { return f.err == nil && !f.isLarge }
	for _, loaded := range flights {
		if value, hasWork := loaded.cell.(finishedCell); hasWork && isPublished(loaded) {
			value.finishLoad(g.accounts)
		}
	}
	g.writeMu.Lock()
	defer g.writeMu.Unlock()
	for index := range l.fills {
		if fill := &l.fills[index]; fill.before != nil && fill.err == nil {
			g.feeds[index].limitValidity(fill)
		}
	}
	for _, loaded := range flights {
		if isPublished(loaded) {
			l.publishCell(loaded)
			g.reclaimMemory()
		}
	}
}

// limitValidity keeps the cells of fill from the versions whose changes the feed may not have reported. It requires writeMu.
func (f *feed) limitValidity(fill *partitionFill) {
	pins := f.generation.store.pins
	for index, owner := range fill.owners {
		query := &fill.queries[index]
		if owner.minVersion = max(owner.minVersion, f.applied.startVersion); fill.before.startVersion != f.applied.startVersion {
			owner.err = errSuperseded
		}
		if owner.err != nil || query.Kind <= viewstate.QueryRecord || fill.response.Results[index].Err != nil {
			continue
		}
		offset := &f.indexOffsets[query.Index]
		if query.Kind == viewstate.QueryCounts {
			offset = &f.indexOffsets[viewstate.MaxIndexes]
		}
		*offset = min(cmp.Or(*offset, math.MaxInt64), fill.response.Position.Offset+1)
		first := slices.IndexFunc(pins, func(pin *snapshot) bool {
			return pin.version >= owner.minVersion && pin.feeds[f.index].position.Offset+1 >= *offset
		})
		owner.minVersion = pins[first].version
	}
}

// publishCell requires writeMu.
func (l *loader) publishCell(loaded *flight) {
	g, value := l.generation, loaded.cell
	latest, previous, valid := g.latest.Load(), g.store.findHeader(loaded.key), l.computeValidity(loaded)
	isCached := previous != nil && !latest.hasDiscarded(&previous.validity)
	if isTail := !loaded.after.IsZero(); isTail && !isCached || !isTail && isCached && previous.expiry == 0 {
		return
	} else if isTail {
		valid.firstVersion = g.store.pins.findFirstFrom(max(valid.firstVersion, previous.firstVersion))
	}
	for _, logged := range g.store.log.listEvents(loaded.key, 0) {
		if fill := &l.fills[logged.partition]; logged.version <= valid.firstVersion && fill.hasAnswerFor(logged) && logged.change.Offset > fill.firstOffset {
			value.applyEvent(logged.event)
		}
	}
	if !loaded.after.IsZero() {
		list := previous.getCell(valid.firstVersion).clone().(*List)
		list.addTail(value.(*List).head)
		value = list
	}
	if cause := loaded.omissionCause; cause != nil {
		g.omissionCause.Store(&cause)
	}
	references := uint32(allReferences)
	if g.lastExpiry = max(g.lastExpiry, valid.expiry); loaded.isPreload {
		references = 0
	}
	g.store.putCell(loaded.key, value, valid, references, previous)
}

// hasAnswerFor reports whether the partition has answered, from the uninterrupted feed that logged belongs to.
func (fill *partitionFill) hasAnswerFor(logged *loggedEvent) bool {
	return fill.before != nil && fill.err == nil && logged.version >= fill.before.startVersion
}

// computeValidity sets firstVersion to the oldest pinned version that has every change that the responses include.
func (l *loader) computeValidity(loaded *flight) validity {
	g, latest := l.generation, l.generation.latest.Load()
	valid := validity{firstVersion: loaded.minVersion, loadedVersion: latest.version, partition: loaded.partition, isPartial: loaded.omissionCause != nil && !loaded.isUnconfirmed}
	if valid.partition == allPartitions { // Also one that has not answered.
		valid.firstVersion = max(valid.firstVersion, latest.latestStart)
	}
	for _, logged := range g.store.log.listEvents(loaded.key, g.store.pins.getOldest()) {
		if fill := &l.fills[logged.partition]; fill.hasAnswerFor(logged) && logged.change.Offset <= fill.response.Position.Offset {
			valid.firstVersion = max(valid.firstVersion, logged.version)
		}
	}
	valid.firstVersion = g.store.pins.findFirstFrom(valid.firstVersion)
	if loaded.isUnconfirmed || loaded.omissionCause != nil {
		valid.expiry = readClock() + provisionalLifetime
	}
	return valid
}
