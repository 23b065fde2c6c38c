package indexer

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// slowBatchDuration is the time to store a batch at which ingestion is about to fall behind.
	slowBatchDuration = 300 * time.Millisecond
	throttlePeriod    = time.Second
)

// fillThrottle runs fills one at a time while ingestion is slow. A cold query cache otherwise takes
// the processors that the state machine needs; see journal/full-size-runs.md.
type fillThrottle struct {
	until atomic.Pointer[time.Time]
	turn  chan struct{}
}

func newFillThrottle() *fillThrottle { return &fillThrottle{turn: make(chan struct{}, 1)} }

func (t *fillThrottle) observeBatch(duration time.Duration) {
	if duration >= slowBatchDuration {
		t.until.Store(new(time.Now().Add(throttlePeriod)))
	}
}

// acquireTurn blocks until a fill may run. The caller calls release unless err is set.
func (t *fillThrottle) acquireTurn(ctx context.Context) (release func(), err error) {
	if until := t.until.Load(); until == nil || time.Now().After(*until) {
		return func() {}, nil
	}
	select {
	case t.turn <- struct{}{}:
		return func() { <-t.turn }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
