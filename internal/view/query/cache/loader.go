package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// fillTimeout bounds one call, and with it the changes that are retained for its replay.
	fillTimeout = 5 * time.Second
	// largeFillTimeout is the same for a cell of many pages.
	largeFillTimeout = 30 * time.Second
	// maxBatchBytes bounds the responses to one call of every partition, of which each gets an equal part and
	// at least minPartitionBatchBytes. A larger call of several cells is halved.
	maxBatchBytes          = 16 << 20
	minPartitionBatchBytes = 2 << 20
)

// answer describes the states of one partition from which the results of a cell are.
type answer struct {
	before *feedState // Of the feed, before the call.
	// The offsets differ if a cell is loaded from several responses.
	firstOffset, lastOffset int64
}

// share is what one partition has contributed to a flight.
type share struct {
	// answer is nil unless the partition has answered.
	*answer
	// failedQueries has a bit for each query whose result is an error.
	failedQueries uint8
}

// callQueue has the flights that wait for a call to one partition.
type callQueue struct {
	partitionIndex int
	// allowsDeferral is that of the queries.
	allowsDeferral bool
	limiter        *callLimiter

	mu      sync.Mutex
	flights []*flight
	// enqueueTime is when flights ceased to be empty.
	enqueueTime clockTime
	// callerCount is the number of goroutines that take from flights. hasIdleCaller means that one is about to.
	callerCount   int
	hasIdleCaller bool
	delay         delayMeter
}

// loader has a queue for each partition, so that a cell waits only for those that it needs. See
// journal/decisions/fill-queues.md. One goroutine at a time starts flights, and the last waits for callers.
type loader struct {
	planner
	// storeQueues is parallel to instance.feeds, and so is memoryQueues, which only the queries of a straggler use.
	storeQueues, memoryQueues []callQueue
	maxCallers                int // Of each queue.
	isBulk                    bool
	callers                   sync.WaitGroup
	// onAnswered, if set, takes over the flights that have all their results. Its calls are concurrent.
	onAnswered func([]*flight)
	// beforeFeedWait, if set, is called when a response is ahead of its feed.
	beforeFeedWait func()
}

func newLoader(instance *instance, maxCallers int, isBulk bool) *loader {
	l := &loader{planner: planner{instance: instance}, maxCallers: maxCallers, isBulk: isBulk}
	l.storeQueues, l.memoryQueues = make([]callQueue, len(instance.feeds)), make([]callQueue, len(instance.feeds))
	for index, feed := range instance.feeds {
		l.storeQueues[index].limiter, l.memoryQueues[index].limiter = feed.storeCalls, feed.memoryCalls
		l.storeQueues[index].partitionIndex = index
		l.memoryQueues[index].partitionIndex, l.memoryQueues[index].allowsDeferral = index, true
	}
	return l
}

// loadFlights returns once flights have all their results, and onAnswered has returned for them.
func (l *loader) loadFlights(ctx context.Context, flights []*flight) {
	l.startFlights(ctx, flights)
	l.callers.Wait()
}

// startFlights queues the queries of flights. The caller of instance.publishFlights ends their hold of the log.
func (l *loader) startFlights(ctx context.Context, flights []*flight) {
	x := l.instance
	x.cache.metrics.fillBatches.Inc()
	start := holdSnapshot(&x.fillStart, func(s *snapshot) *atomic.Int32 { return &s.fillCount })
	defer start.fillCount.Add(-1)
	l.markStragglers()
	filters := x.listUsableFilters(start)
	refusals := l.listRefusals(filters)
	var finished []*flight
	asked := make([]*flight, 0, len(flights))
	for _, started := range flights {
		if started.start == nil {
			started.start = start
			start.fillCount.Add(1)
		}
		if started.plan = l.planCell(started.cell); started.err == nil {
			first, end := started.getPartitionRange(len(x.feeds))
			started.shares = make([]share, end-first)
			started.pendingCount = end - first - x.answerFromFilters(started, filters)
			started.err = started.findRefusal(refusals)
		}
		if started.err != nil || started.pendingCount == 0 {
			finished = append(finished, started)
		} else {
			asked = append(asked, started)
		}
	}
	if l.reportAnswered(finished); refusals != nil && l.onAnswered != nil {
		var abandoned []*flight
		asked, abandoned = x.filler.separateAbandoned(asked)
		l.reportAnswered(abandoned)
	}
	for index, queued := range x.groupByPartition(asked) {
		if l.storeQueues[index].delay.isStraggler.Load() && !hasFilter(filters, index) {
			queued = l.divertToMemory(ctx, index, queued)
		}
		l.enqueueFlights(ctx, &l.storeQueues[index], queued)
	}
}

// groupByPartition returns the flights that each partition has yet to answer.
func (x *instance) groupByPartition(flights []*flight) [][]*flight {
	byPartition, askedCount := make([][]*flight, len(x.feeds)), 0
	for _, started := range flights {
		first, end := started.getPartitionRange(len(x.feeds))
		askedCount += started.pendingCount
		for index := first; index < end; index++ {
			if started.shares[index-first].answer == nil {
				byPartition[index] = append(byPartition[index], started)
			}
		}
	}
	x.cache.metrics.askedPartitions.Add(float64(askedCount))
	return byPartition
}

func (l *loader) reportAnswered(flights []*flight) {
	if len(flights) > 0 && l.onAnswered != nil {
		l.onAnswered(flights)
	}
}

func (l *loader) enqueueFlights(ctx context.Context, queue *callQueue, flights []*flight) {
	if len(flights) == 0 {
		return
	}
	queue.delay.flightCount.Add(int64(len(flights)))
	queue.mu.Lock()
	defer queue.mu.Unlock()
	if len(queue.flights) == 0 {
		queue.flights, queue.enqueueTime = flights, readClock()
	} else {
		queue.flights = append(queue.flights, flights...)
	}
	l.addCaller(ctx, queue)
}

// addCaller starts a goroutine for the queued flights, unless one will take them. It requires queue.mu.
func (l *loader) addCaller(ctx context.Context, queue *callQueue) {
	if len(queue.flights) == 0 || queue.hasIdleCaller || queue.callerCount == l.maxCallers {
		return
	}
	if queue.callerCount++; queue.callerCount == 1 {
		queue.delay.recordStart()
	}
	queue.hasIdleCaller = true
	l.callers.Go(func() {
		growStack(0)
		for hasFlights := true; hasFlights; hasFlights = queue.continueCaller() {
			permit := queue.limiter.acquirePermit(ctx, l.isBulk) // The queue grows meanwhile.
			flights, enqueueTime := l.takeFlights(ctx, queue)
			l.callPartition(ctx, queue, permit, flights)
			queue.delay.recordCall(enqueueTime, len(flights))
		}
	})
}

// continueCaller makes a caller that has finished a call the idle one, or returns false if it must exit.
func (q *callQueue) continueCaller() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.flights) > 0 && !q.hasIdleCaller {
		q.hasIdleCaller = true
		return true
	}
	if q.callerCount--; q.callerCount == 0 {
		q.delay.recordIdle()
	}
	return false
}

// growStack gives a new goroutine the stack of a call at once. Each doubling in the middle of a call would adjust all of its frames.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

// takeFlights returns as many flights as one call can load. Only the idle caller takes flights, so there is at least one.
func (l *loader) takeFlights(ctx context.Context, queue *callQueue) (_ []*flight, enqueueTime clockTime) {
	queue.mu.Lock()
	defer queue.mu.Unlock()
	queue.hasIdleCaller = false
	count, queryCount, rowCount, maxQueryCount := 0, 0, 0, maxCallQueries
	if l.isBulk {
		maxQueryCount = maxBulkCallQueries
	}
	for ; count < len(queue.flights); count++ {
		queries := queue.flights[count].selectQueries(queue.partitionIndex)
		for index := range queries {
			rowCount += queries[index].RowCount()
		}
		if queryCount += len(queries); count > 0 && (queryCount > maxQueryCount || rowCount > viewstate.MaxFillRows) {
			break
		}
	}
	taken := queue.flights[:count:count]
	if queue.flights = queue.flights[count:]; len(queue.flights) == 0 {
		queue.flights = nil
	}
	l.addCaller(ctx, queue)
	return taken, queue.enqueueTime
}

// callPartition loads the shares of flights, and releases permit. A partition that fails sets the error of those flights only that need it.
func (l *loader) callPartition(ctx context.Context, queue *callQueue, permit *callPermit, flights []*flight) {
	queryCount := 0
	for _, owner := range flights {
		queryCount += len(owner.selectQueries(queue.partitionIndex))
	}
	queries := make([]viewstate.Query, 0, queryCount)
	for _, owner := range flights {
		queries = append(queries, owner.selectQueries(queue.partitionIndex)...)
	}
	for index := 0; index < len(queries) && queue.allowsDeferral; index++ {
		queries[index].AllowsDeferral, queries[index].Encoding = true, nil
	}
	fillCtx := ctx
	if len(flights) > 1 {
		fillCtx = viewstate.WithMaxFillBytes(ctx, int64(max(maxBatchBytes/len(l.storeQueues), minPartitionBatchBytes)))
	}
	results, state, err := l.executeFill(fillCtx, queue, permit, queries)
	if errors.Is(err, viewstate.ErrResponseTooLarge) && len(flights) > 1 {
		for part := range slices.Chunk(flights, (len(flights)+1)/2) {
			l.callPartition(ctx, queue, queue.limiter.acquirePermit(ctx, l.isBulk), part)
		}
		return
	} else if err != nil {
		results = slices.Repeat([]viewstate.Result{{Err: err}}, len(queries))
	}
	var answered, deferred []*flight
	for _, owner := range flights {
		count := len(owner.selectQueries(queue.partitionIndex))
		if queue.allowsDeferral && results[0].IsDeferred() {
			deferred = append(deferred, owner)
		} else if owner.loadShare(queue.partitionIndex, state, results[:count]) {
			answered = append(answered, owner)
		}
		results = results[count:]
	}
	l.enqueueDeferred(ctx, &l.storeQueues[queue.partitionIndex], deferred)
	l.reportAnswered(answered)
}

// executeFill returns once the feed has reached the position of the response. The answer is nil after an error.
func (l *loader) executeFill(ctx context.Context, queue *callQueue, permit *callPermit, queries []viewstate.Query) ([]viewstate.Result, *answer, error) {
	defer permit.release()
	ctx, cancel := activetime.WithTimeout(ctx, fillTimeout)
	defer cancel()
	// No flight holds a later snapshot than start, so the log has every event after the response.
	feed, start, metrics := l.instance.feeds[queue.partitionIndex], l.instance.fillStart.Load(), &l.instance.cache.metrics
	var response viewstate.FillResponse
	startTime := readClock()
	answerTime := startTime
	before, err := feed.callPartition(ctx, func(before *feedState) (_ viewstate.FeedPosition, err error) {
		minPosition := start.feeds[feed.index].position
		if start.version < before.startVersion {
			minPosition = before.startPosition
		}
		response, err = feed.fillUntilAdmitted(viewstate.WithEarliestState(ctx), queue.limiter, minPosition, queries)
		permit.release() // The wait for the feed costs the partition nothing.
		answerTime = readClock()
		metrics.callDuration.Observe(time.Duration(answerTime - startTime).Seconds())
		if err == nil && len(response.Results) != len(queries) {
			err = fmt.Errorf("fill returned %d results for %d queries", len(response.Results), len(queries))
		}
		if l.beforeFeedWait != nil && response.Position.Offset > feed.state.Load().position.Offset {
			l.beforeFeedWait()
		}
		return response.Position, err
	})
	if metrics.feedWaitDuration.Observe(time.Duration(readClock() - answerTime).Seconds()); err != nil {
		return nil, nil, err
	}
	return response.Results, &answer{before, response.Position.Offset, response.Position.Offset}, nil
}

// loadShare merges the results of one partition, and reports whether they were the last.
func (f *flight) loadShare(partitionIndex int, state *answer, results []viewstate.Result) (isAnswered bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	queries, loaded := f.selectQueries(partitionIndex), f.findShare(partitionIndex)
	loaded.answer = state
	for index := 0; index < len(results) && f.err == nil; index++ {
		if f.loadResult(&queries[index], &results[index]); results[index].Err != nil {
			loaded.failedQueries |= 1 << index
		}
	}
	f.pendingCount--
	return f.pendingCount == 0
}

// refuseShare is loadShare for a partition that is not called. It fails even a cell that could do without the results.
func (f *flight) refuseShare(err error) (isAnswered bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.err = err
	f.pendingCount--
	return f.pendingCount == 0
}

// findShare returns nil if the plan does not include the partition.
func (f *flight) findShare(partitionIndex int) *share {
	if f.hasFanOut {
		return &f.shares[partitionIndex]
	} else if partitionIndex == int(f.owner) {
		return &f.shares[0]
	}
	return nil
}

func (f *flight) loadResult(query *viewstate.Query, result *viewstate.Result) {
	if result.Err == nil {
		f.cell.loadResult(query, result)
		f.isUnconfirmed = f.isUnconfirmed || result.IsUnconfirmed
		f.mayBecomeUnconfirmed = f.mayBecomeUnconfirmed || result.MayBecomeUnconfirmed
		f.unconfirmedDigest += result.UnconfirmedDigest
	} else if partial, isPartial := f.cell.(partialCell); isPartial && !errors.Is(result.Err, errSuperseded) && !errors.Is(result.Err, viewstate.ErrOverloaded) && partial.omitResult(query) {
		f.omissionCause = result.Err
	} else {
		f.err = result.Err
	}
}

// loadLargeSet loads a set again that was too large for a batch. A set of follows is loaded page by page. The pages can
// come from several states; applying every change after the earliest makes the set exact. It requires a nil onAnswered.
func (l *loader) loadLargeSet(ctx context.Context, large *flight) {
	ctx, cancel := activetime.WithTimeout(ctx, largeFillTimeout)
	defer cancel()
	set, flights := large.cell.(*edgeSet), []*flight{large}
	set.restartLoad()
	l.loadFlights(ctx, flights)
	for large.err == nil && set.getNextPath() != "" {
		earlier := large.shares[0].answer
		if l.loadFlights(ctx, flights); large.err == nil {
			page := large.shares[0].answer
			large.shares[0].answer = &answer{earlier.before, min(earlier.firstOffset, page.firstOffset), max(earlier.lastOffset, page.lastOffset)}
		}
	}
	l.instance.publishFlights(flights)
}
