package cache

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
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
	// rowMargin is added to a partition's share of a list.
	rowMargin = 10
)

// partitionFill is one partition's share of a batch.
type partitionFill struct {
	queries  []viewstate.Query
	owners   []*flight // Parallel to queries.
	rowCount int

	response viewstate.FillResponse
	before   *feedState // Its log leads to every change after response.Position.
	err      error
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
	// byKey holds the flights of the batch that is being published. The deep windows of one list
	// share a key.
	byKey map[Key][]*flight
}

func newLoader(generation *generation) *loader {
	l := &loader{fills: make([]partitionFill, len(generation.feeds)), byKey: make(map[Key][]*flight)}
	l.planner = planner{generation: generation, addQuery: l.addToFill}
	return l
}

func (l *loader) addToFill(partitionIndex int, query viewstate.Query) {
	fill := &l.fills[partitionIndex]
	fill.queries, fill.owners = append(fill.queries, query), append(fill.owners, l.current)
	fill.rowCount += query.RowCount()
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
	fillCtx := ctx
	if len(flights) > 1 {
		fillCtx = viewstate.WithMaxFillBytes(ctx, int64(max(maxBatchBytes/max(len(l.fills), 1), minPartitionBatchBytes)))
	}
	if fits := l.planFills(flights) && l.executeFills(fillCtx); !fits && len(flights) > 1 {
		l.resetFills()
		l.loadBatch(ctx, flights[:len(flights)/2])
		l.loadBatch(ctx, flights[len(flights)/2:])
		return
	}
	l.loadResults()
	for _, loaded := range flights {
		if set, isSet := loaded.cell.(*edgeSet); isSet && set.nextPath != "" {
			loaded.isLarge = true
		}
		if handle, isHandle := loaded.cell.(*handleCell); isHandle && len(handle.owners) > 1 {
			l.generation.cache.config.OnHandleVerified(handle.handle)
		}
	}
	l.publishFlights(flights)
}

// loadFollowList loads a set of follows page by page. The pages come from successive snapshots;
// replaying every change after the first one makes the set exact.
func (l *loader) loadFollowList(ctx context.Context, large *flight) {
	ctx, cancel := activetime.WithTimeout(ctx, largeFillTimeout)
	defer cancel()
	defer l.resetFills()
	set, flights := large.cell.(*edgeSet), []*flight{large}
	*set = edgeSet{index: set.index, owner: set.owner}
	fill := &l.fills[l.generation.table.IndexOfSlot(set.owner.Slot())]
	var first partitionFill
	for large.err == nil && (first.before == nil || set.nextPath != "") {
		l.resetFills()
		l.planFills(flights)
		l.executeFills(ctx)
		l.loadResults()
		if first.before == nil {
			first = *fill
		}
	}
	fill.before, fill.response.Position = first.before, first.response.Position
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

// executeFills calls the partitions in parallel, and returns false if a response was too large.
func (l *loader) executeFills(ctx context.Context) (fits bool) {
	l.generation.cache.metrics.fillBatches.Inc()
	var calls sync.WaitGroup
	last := -1
	for index := range l.fills {
		if len(l.fills[index].queries) == 0 {
			continue
		}
		if previous := last; previous >= 0 {
			calls.Go(func() { l.executeFill(ctx, previous) })
		}
		last = index
	}
	if last >= 0 {
		l.executeFill(ctx, last)
	}
	calls.Wait()
	for index := range l.fills {
		if errors.Is(l.fills[index].err, viewstate.ErrResponseTooLarge) {
			return false
		}
	}
	return true
}

func (l *loader) executeFill(ctx context.Context, partitionIndex int) {
	fill, metrics := &l.fills[partitionIndex], &l.generation.cache.metrics
	start := time.Now()
	call := func(partition viewstate.Partition, applied viewstate.FeedPosition) (_ viewstate.FeedPosition, err error) {
		fill.response, err = partition.Fill(ctx, applied, fill.queries)
		metrics.callDuration.Observe(time.Since(start).Seconds())
		start = time.Now()
		if err == nil && len(fill.response.Results) != len(fill.queries) {
			err = fmt.Errorf("fill returned %d results for %d queries", len(fill.response.Results), len(fill.queries))
		}
		return fill.response.Position, err
	}
	fill.before, fill.err = l.generation.feeds[partitionIndex].callPartition(ctx, call)
	metrics.feedWaitDuration.Observe(time.Since(start).Seconds())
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

// publishFlights brings the loaded cells to the cache's offsets and inserts them. Every feed has
// already reached the position of its fill.
func (l *loader) publishFlights(flights []*flight) {
	g := l.generation
	isPublished := func(f *flight) bool { return f.err == nil && !f.isLarge }
	for _, loaded := range flights {
		if set, isSet := loaded.cell.(*edgeSet); isSet && isPublished(loaded) {
			set.sortEdges()
		}
	}
	defer clear(l.byKey)
	replay := func(key Key, event event) {
		if len(l.byKey) == 0 {
			for _, loaded := range flights {
				l.byKey[loaded.key] = append(l.byKey[loaded.key], loaded)
			}
		}
		for _, loaded := range l.byKey[key] {
			if isPublished(loaded) {
				loaded.cell.applyEvent(event)
			}
		}
	}

	defer g.evictExcess()
	g.writeMu.Lock()
	defer g.writeMu.Unlock()
	for index := range l.fills {
		switch fill := &l.fills[index]; {
		case fill.before == nil || fill.err != nil:
		case fill.before.resetCount != g.feeds[index].state.Load().resetCount:
			for _, owner := range fill.owners {
				owner.err = errSuperseded
			}
		default:
			fill.replayChanges(g.cache.config.Indexes, replay)
		}
	}
	for _, loaded := range flights {
		if isPublished(loaded) {
			g.trackProvisionalCell(loaded)
			g.store.insert(loaded.key, loaded.cell, !loaded.isPreload)
		}
	}
}

// replayChanges routes the changes that the cache has applied after the fill's snapshot.
func (fill *partitionFill) replayChanges(indexes []viewstate.Index, visit func(Key, event)) {
	for node := fill.before.log.next; node != nil; node = node.next {
		for index := range node.changes {
			if change := &node.changes[index]; change.Offset > fill.response.Position.Offset {
				routeChange(change, indexes, func(key Key, event event) {
					event.batchNumber = node.batchNumber
					visit(key, event)
				})
			}
		}
	}
}
