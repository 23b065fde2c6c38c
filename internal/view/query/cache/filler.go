package cache

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// fillWorkers is the number of batches in flight. Misses that arrive while all workers are
	// busy form the next batch, so batches grow with the load.
	fillWorkers = 8
	// A call to a partition costs as much as many cells, on both sides, and most batches call every
	// partition. Beyond a burst, batches that are not full are therefore paced. The square root of the
	// partition count divides maxBatchesPerSecond and multiplies the size of a full batch. See journal/fill-cost.md.
	maxBatchesPerSecond = 600
	batchBurst          = 16
	// largeFillWorkers load the cells that need several pages, so that those delay no batch.
	largeFillWorkers = 2
	// maxBatchCells bounds a batch for a single partition, to which a cell sends at most four queries.
	maxBatchCells = viewstate.MaxFillQueries / 4
	// maxBatchCellsInAll leaves a quarter of a call to the queries that only one partition receives.
	maxBatchCellsInAll = 3 * maxBatchCells
	// maxFlights bounds the cells that are queued or being loaded.
	maxFlights = 65536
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
	err     error     // Owned by the worker that has the flight.
	// isLarge moves the flight to the large fill workers instead of completing it.
	isLarge bool
	// isPreload means that no read has missed the cell.
	isPreload bool
	// partition is that of validity. hasPartition is set once a query has been planned.
	partition    int16
	hasPartition bool
	// minVersion is the first for which the log has every change that concerns the cell.
	minVersion uint64
	// isUnconfirmed means that one of the cell's results was.
	isUnconfirmed bool
	// omissionCause is the failure of a query whose result the cell lacks.
	omissionCause error
}

// waiter is one round of one read. Its fields are guarded by filler.mu until done is closed.
type waiter struct {
	pendingCount int
	err          error
	done         chan struct{}
}

// filler loads missing cells in batches, with one flight per cell.
type filler struct {
	generation *generation
	// queued has a value whenever queue is not empty and no worker is about to take from it.
	queued     chan struct{}
	largeQueue chan *flight
	pacer      *rate.Limiter
	batchCells int // Of a full batch.

	mu      sync.Mutex
	flights map[flightKey]*flight
	queue   []*flight
}

func newFiller(generation *generation) *filler {
	scale := math.Sqrt(float64(max(len(generation.feeds), 1)))
	return &filler{
		pacer:      rate.NewLimiter(rate.Limit(maxBatchesPerSecond/scale), batchBurst),
		batchCells: min(int(maxBatchCells*scale), maxBatchCellsInAll),
		generation: generation,
		queued:     make(chan struct{}, 1),
		largeQueue: make(chan *flight, maxLargeFlights),
		flights:    make(map[flightKey]*flight),
	}
}

// fillMisses returns once every miss has been published, or as soon as one has failed.
func (f *filler) fillMisses(ctx context.Context, misses []miss) error {
	round, err := f.enqueueMisses(misses)
	if err != nil {
		return err
	}
	select {
	case <-round.done:
		return round.err
	case <-f.generation.ended.Done():
		return context.Cause(f.generation.ended)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (f *filler) enqueueMisses(misses []miss) (*waiter, error) {
	round := &waiter{pendingCount: len(misses), done: make(chan struct{})}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.flights)+len(misses) > maxFlights {
		return nil, errFillQueueFull
	}
	for _, miss := range misses {
		key := flightKey{miss.key, miss.after}
		pending := f.flights[key]
		if pending == nil {
			pending = &flight{miss: miss}
			f.flights[key] = pending
			f.queue = append(f.queue, pending)
		}
		pending.waiters = append(pending.waiters, round)
	}
	f.signalQueue()
	return round, nil
}

// signalQueue wakes a worker if there is work. The caller holds mu.
func (f *filler) signalQueue() {
	if len(f.queue) == 0 {
		return
	}
	select {
	case f.queued <- struct{}{}:
	default:
	}
}

func (f *filler) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range fillWorkers {
		workers.Go(func() { f.runBatchWorker(ctx) })
	}
	for range largeFillWorkers {
		workers.Go(func() { f.runLargeWorker(ctx) })
	}
	workers.Wait()
}

func (f *filler) runBatchWorker(ctx context.Context) {
	loader := newLoader(f.generation)
	for {
		select {
		case <-f.queued:
			if !f.hasFullBatch() && f.pacer.Wait(ctx) != nil {
				return
			}
			if flights := f.takeFlights(); len(flights) > 0 {
				if missing := f.selectMissing(flights); len(missing) > 0 {
					loader.loadBatch(ctx, missing)
				}
				f.completeFlights(ctx, flights)
			}
		case <-ctx.Done():
			return
		}
	}
}

// selectMissing omits the cells that an earlier flight published after a read had missed them. That
// flight ended before the present one began, so its cell is visible here.
func (f *filler) selectMissing(flights []*flight) []*flight {
	f.generation.writeMu.Lock()
	defer f.generation.writeMu.Unlock()
	return slices.DeleteFunc(slices.Clone(flights), func(queued *flight) bool {
		stored := f.generation.store.findHeader(queued.key)
		if isCached := stored != nil && !queued.pin.hasDiscarded(&stored.validity); !isCached || queued.after.IsZero() {
			return isCached
		}
		list, _ := stored.getCell(queued.pin.version).(*List)
		return list != nil && list.findWindow(queued.after) != nil
	})
}

func (f *filler) runLargeWorker(ctx context.Context) {
	loader := newLoader(f.generation)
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

func (f *filler) hasFullBatch() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.queue) >= f.batchCells
}

func (f *filler) takeFlights() []*flight {
	f.mu.Lock()
	defer f.mu.Unlock()
	count := min(len(f.queue), f.batchCells)
	flights := f.queue[:count:count]
	if f.queue = f.queue[count:]; len(f.queue) == 0 {
		f.queue = nil
	}
	f.signalQueue()
	return flights
}

func (f *filler) completeFlights(ctx context.Context, flights []*flight) {
	if ctx.Err() != nil {
		return // The waiters learn from generation.ended whether to retry.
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
	metrics := &f.generation.cache.metrics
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
