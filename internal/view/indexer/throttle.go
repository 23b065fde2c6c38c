package indexer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// slowBatchDuration is the time to store a batch at which ingestion is about to fall behind.
	slowBatchDuration = 200 * time.Millisecond
	throttlePeriod    = time.Second
	// throttledWeight divides the processors that fills may use while ingestion is behind.
	throttledWeight = 3
)

// fillThrottle limits the goroutines that read the store for fills to three quarters of the
// processors, and to one quarter while ingestion is behind. A cold query cache otherwise takes the
// processors that the state machine needs; see journal/fill-cost.md.
type fillThrottle struct {
	capacity int64
	workers  *semaphore.Weighted
	until    atomic.Pointer[time.Time]
}

func newFillThrottle(processorCount int) *fillThrottle {
	capacity := int64(processorCount - processorCount/4)
	return &fillThrottle{capacity: capacity, workers: semaphore.NewWeighted(capacity)}
}

// observeBatch takes the time from proposing a batch until it was applied.
func (t *fillThrottle) observeBatch(duration time.Duration) {
	if duration >= slowBatchDuration {
		t.reportLag()
	}
}

// reportLag throttles the fills that start within throttlePeriod.
func (t *fillThrottle) reportLag() { t.until.Store(new(time.Now().Add(throttlePeriod))) }

// acquireWorker blocks until one more goroutine may read. The caller calls release unless err is set.
func (t *fillThrottle) acquireWorker(ctx context.Context) (release func(), err error) {
	weight := int64(1)
	if until := t.until.Load(); until != nil && time.Now().Before(*until) {
		weight = min(throttledWeight, t.capacity)
	}
	return func() { t.workers.Release(weight) }, t.workers.Acquire(ctx, weight)
}
