package cache

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// promptCallers bounds the calls of the prompt lane to each partition, including those that wait for its feed, and bulkWorkers the
	// batches of the bulk lane. Misses that arrive while all are busy, or at the partition's callLimiter, form the next one, so calls grow with the load.
	promptCallers, bulkWorkers = 8, 4
	// Calls to many machines vary more in latency, so those are multiplied by the partition count, up to maxWorkerFactor.
	// Their responses take memory, so each multiple needs cacheBytesPerWorkerFactor. See journal/decisions/fills-of-many-partitions.md.
	maxWorkerFactor           = 8
	cacheBytesPerWorkerFactor = 256 << 20
	// MaxPromptMisses is the number of cells up to which a read uses the prompt lane. Most reads miss fewer.
	MaxPromptMisses = 128
	// A call to a partition costs as much as many cells, on both sides, and most batches call every
	// partition. Beyond a burst, batches that are not full are therefore paced. The square root of the
	// partition count divides maxBatchesPerSecond and multiplies the size of a full batch. See journal/decisions/fill-cost.md.
	maxBatchesPerSecond = 600
	batchBurst          = 16
	// largeFillWorkers load the cells that need several pages, so that those delay no batch.
	largeFillWorkers = 2
	// maxBatchCells bounds a batch for a single partition, to which a cell sends at most four queries.
	maxBatchCells = viewstate.MaxFillQueries / 4
	// maxBatchCellsInAll leaves a quarter of a call to the queries that only one partition receives.
	maxBatchCellsInAll = 3 * maxBatchCells
	// maxCallQueries divides a large batch among several callers. A bulk call has fewer, because it occupies a permit that prompt ones share.
	maxCallQueries, maxBulkCallQueries = viewstate.MaxFillQueries / 2, viewstate.MaxFillQueries / 4
	// flightsPerWorkerFactor bounds the cells that are queued or being loaded.
	flightsPerWorkerFactor = 65536
	// maxLargeFlights bounds the queue of the large fill workers.
	maxLargeFlights = 256
)

var errFillQueueFull = fmt.Errorf("%w: too many reads are waiting for the indexers", viewstate.ErrUnavailable)

type flightKey struct {
	key   Key
	after viewstate.Position
}

// flight is the one fill of a cell that is queued or running.
type flight struct {
	miss
	waiters []*waiter // Guarded by filler.mu.
	// lane is the last one that has queued the flight, or nil once a worker has taken it. It is guarded by filler.mu.
	lane *lane
	// batch counts the unanswered flights of the bulk worker that has taken this one.
	batch *sync.WaitGroup
	// isLarge moves the flight to the large fill workers instead of completing it.
	isLarge bool
	// isContinuation means that a read has missed the cell after an earlier round. It does not change once lane is nil.
	isContinuation bool
	// isPreload means that no read has missed the cell.
	isPreload bool
	// start keeps the events after it in the log, from the first query until the publication.
	start *snapshot

	// mu guards the cell, err and the fields below while pendingCount partitions have yet to answer.
	mu           sync.Mutex
	pendingCount int
	plan
	shares []share // One for each partition of the plan.
	// minVersion is the first for which the log has every change that concerns the cell.
	minVersion uint64
	// isUnconfirmed means that one of the cell's results was.
	isUnconfirmed bool
	// mayBecomeUnconfirmed is the same for that field.
	mayBecomeUnconfirmed bool
	unconfirmedDigest    uint32 // The sum of those of the results.
	// omissionCause is the failure of a query whose result the cell lacks.
	omissionCause error
}

// waiter is one round of one read. Its fields are guarded by filler.mu until done is closed.
type waiter struct {
	pendingCount int
	err          error
	done         chan struct{}
}

// lane is a queue of flights with workers of its own.
type lane struct {
	// queued has a value whenever queue is not empty and no worker is about to take from it.
	queued chan struct{}
	pacer  *rate.Limiter
	queue  []*flight // Guarded by filler.mu.
}

// filler loads missing cells in batches, with one flight per cell. A read that needs a few cells never waits behind
// those that need thousands, such as a first unread count or a ranking.
type filler struct {
	instance     *instance
	prompt, bulk lane
	largeQueue   chan *flight
	batchCells   int // Of a full batch.
	workerFactor int

	mu      sync.Mutex
	flights map[flightKey]*flight
}

func newFiller(instance *instance) *filler {
	scale := math.Sqrt(float64(max(len(instance.feeds), 1)))
	newLane := func() lane {
		return lane{queued: make(chan struct{}, 1), pacer: rate.NewLimiter(rate.Limit(maxBatchesPerSecond/scale), batchBurst)}
	}
	return &filler{
		workerFactor: max(min(len(instance.feeds), int(instance.cache.config.CapacityBytes/cacheBytesPerWorkerFactor), maxWorkerFactor), 1),
		prompt:       newLane(),
		bulk:         newLane(),
		batchCells:   min(int(maxBatchCells*scale), maxBatchCellsInAll),
		instance:     instance,
		largeQueue:   make(chan *flight, maxLargeFlights),
		flights:      make(map[flightKey]*flight),
	}
}

// fillMisses returns once every miss has been published, or as soon as one has failed. missCount is that of the whole read.
// onStall, unless it is nil, is called once if the wait exceeds minStragglerDelay while a partition is a straggler.
func (f *filler) fillMisses(ctx context.Context, misses []miss, missCount int64, onStall func()) error {
	selected := &f.prompt
	if missCount > MaxPromptMisses {
		selected = &f.bulk
	}
	round, err := f.enqueueMisses(misses, selected, missCount > int64(len(misses)))
	if err != nil {
		return err
	}
	var stallCheck <-chan time.Time
	if onStall != nil {
		stallCheck = time.After(time.Duration(minStragglerDelay))
	}
	for {
		select {
		case <-round.done:
			return round.err
		case <-stallCheck:
			if f.instance.hasStraggler.Load() {
				onStall()
			} else {
				stallCheck = time.After(time.Duration(minStragglerDelay))
			}
		case <-f.instance.ended.Done():
			return context.Cause(f.instance.ended)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (f *filler) enqueueMisses(misses []miss, selected *lane, isContinuation bool) (*waiter, error) {
	round := &waiter{pendingCount: len(misses), done: make(chan struct{})}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.flights)+len(misses) > f.workerFactor*flightsPerWorkerFactor {
		return nil, errFillQueueFull
	}
	for _, miss := range misses {
		key := flightKey{miss.key, miss.after}
		pending := f.flights[key]
		isNew := pending == nil
		if isNew {
			pending = &flight{miss: miss}
			f.flights[key] = pending
		}
		if isNew || pending.lane == &f.bulk && selected == &f.prompt {
			pending.lane, selected.queue = selected, append(selected.queue, pending)
		}
		if isContinuation && pending.lane != nil {
			pending.isContinuation = true
		}
		pending.waiters = append(pending.waiters, round)
	}
	selected.signalQueue()
	return round, nil
}

// signalQueue wakes a worker if there is work. The caller holds filler.mu.
func (l *lane) signalQueue() {
	if len(l.queue) == 0 {
		return
	}
	select {
	case l.queued <- struct{}{}:
	default:
	}
}

func (f *filler) run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() {
		loader := f.newLaneLoader(ctx, f.workerFactor*promptCallers, false)
		f.serveLane(ctx, &f.prompt, loader.startFlights)
		loader.callers.Wait()
	})
	workers.Go(func() { f.runBulkWorkers(ctx) })
	for range largeFillWorkers {
		workers.Go(func() { f.runLargeWorker(ctx) })
	}
	workers.Wait()
}

// runBulkWorkers shares one loader among the workers, so that batches that wait for the same partition merge into one call.
// A worker waits for its batch, which leaves the backlog in the lane, from where a small read can move a cell to the prompt one.
func (f *filler) runBulkWorkers(ctx context.Context) {
	workerCount := (f.workerFactor + 1) / 2 * bulkWorkers // Their calls are long, and the indexers queue prompt ones behind them.
	loader := f.newLaneLoader(ctx, workerCount, true)
	var startMu sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			f.serveLane(ctx, &f.bulk, func(ctx context.Context, flights []*flight) {
				var batch sync.WaitGroup
				batch.Add(len(flights))
				for _, started := range flights {
					started.batch = &batch
				}
				startMu.Lock()
				loader.startFlights(ctx, flights)
				startMu.Unlock()
				batch.Wait()
			})
		})
	}
	workers.Wait()
	loader.callers.Wait()
}

func (f *filler) newLaneLoader(ctx context.Context, maxCallers int, isBulk bool) *loader {
	loader := newLoader(f.instance, maxCallers, isBulk)
	loader.onAnswered = func(flights []*flight) {
		f.instance.publishFlights(flights)
		f.completeFlights(ctx, flights)
		for index := 0; index < len(flights) && isBulk; index++ {
			flights[index].batch.Done()
		}
	}
	return loader
}

// serveLane passes the batches of a lane to load, until ctx is canceled.
func (f *filler) serveLane(ctx context.Context, own *lane, load func(context.Context, []*flight)) {
	for {
		select {
		case <-own.queued:
			if !f.hasFullBatch(own) && own.pacer.Wait(ctx) != nil {
				return
			}
			if flights := f.takeFlights(own); len(flights) > 0 {
				missing, cached := f.separateMissing(flights)
				if len(cached) > 0 {
					f.completeFlights(ctx, cached)
				}
				if len(missing) > 0 {
					load(ctx, missing)
				}
			}
		case <-ctx.Done():
			return
		}
	}
}

// separateMissing returns as cached the cells that an earlier flight published after a read had missed them. That
// flight ended before the present one began, so its cell is visible here.
func (f *filler) separateMissing(flights []*flight) (missing, cached []*flight) {
	f.instance.writeMu.Lock()
	defer f.instance.writeMu.Unlock()
	for _, queued := range flights {
		if f.isCached(queued) {
			cached = append(cached, queued)
		} else {
			missing = append(missing, queued)
		}
	}
	return missing, cached
}

// isCached requires instance.writeMu.
func (f *filler) isCached(queued *flight) bool {
	stored := f.instance.store.findHeader(queued.key)
	if isCached := stored != nil && !queued.pin.hasDiscarded(&stored.validity); !isCached || queued.after.IsZero() {
		return isCached && !isOverflowedFollowList(stored.getCell(queued.pin.version))
	}
	list, _ := stored.getCell(queued.pin.version).(*List)
	return list != nil && list.findWindow(queued.after) != nil
}

func (f *filler) runLargeWorker(ctx context.Context) {
	loader := newLoader(f.instance, 1, true)
	for {
		select {
		case large := <-f.largeQueue:
			loader.loadLargeSet(ctx, large)
			f.completeFlights(ctx, []*flight{large})
		case <-ctx.Done():
			return
		}
	}
}

func (f *filler) hasFullBatch(own *lane) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(own.queue) >= f.batchCells
}

func (f *filler) takeFlights(own *lane) []*flight {
	f.mu.Lock()
	defer f.mu.Unlock()
	count := min(len(own.queue), f.batchCells)
	flights := slices.DeleteFunc(own.queue[:count:count], func(queued *flight) bool { return queued.lane != own })
	for _, taken := range flights {
		taken.lane = nil
	}
	if own.queue = own.queue[count:]; len(own.queue) == 0 {
		own.queue = nil
	}
	own.signalQueue()
	return flights
}

func (f *filler) completeFlights(ctx context.Context, flights []*flight) {
	if ctx.Err() != nil {
		return // The waiters learn from instance.ended whether to retry.
	}
	failedCount := 0
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, completed := range flights {
		if completed.isLarge && completed.err == nil {
			completed.isLarge = false
			select {
			case f.largeQueue <- completed:
				continue
			default:
				completed.err = errFillQueueFull
			}
		}
		if completed.err != nil {
			failedCount++
		}
		delete(f.flights, flightKey{completed.key, completed.after})
		for _, round := range completed.waiters {
			round.recordResult(completed.err)
		}
	}
	metrics := &f.instance.cache.metrics
	metrics.failedCells.Add(float64(failedCount))
	metrics.filledCells.Add(float64(len(flights) - failedCount))
}

func (w *waiter) recordResult(err error) {
	if w.pendingCount == 0 {
		return
	}
	w.pendingCount--
	if err != nil {
		w.pendingCount, w.err = 0, err
	}
	if w.pendingCount == 0 {
		close(w.done)
	}
}
