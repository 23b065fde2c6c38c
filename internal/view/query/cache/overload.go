package cache

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

// A partition that refuses a call has the data, so the call is repeated, and its flights keep the other partitions' results.
// A cell without that partition's part would expire at once, and be asked of all partitions again.

// The pause before a refused call is repeated doubles between these bounds.
const minRefusalDelay, maxRefusalDelay = 4 * time.Millisecond, 250 * time.Millisecond

// errAbandoned makes a read that has joined such a flight meanwhile ask again.
var errAbandoned = fmt.Errorf("no read waited for the cell: %w", errSuperseded)

// fillUntilAdmitted returns ErrOverloaded only if ctx has ended. The caller holds a permit of limiter, which a pause keeps unused.
func (f *feed) fillUntilAdmitted(ctx context.Context, limiter *callLimiter, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	firstStart := readClock()
	var lastRefusal error
	for delay := minRefusalDelay; ; delay = min(2*delay, maxRefusalDelay) {
		start := readClock()
		response, err := f.partition.Fill(ctx, minPosition, queries)
		switch {
		case err == nil:
			limiter.recordAnswer(start, readClock())
			return response, nil
		case errors.Is(err, viewstate.ErrOverloaded):
			lastRefusal = err
			limiter.recordRefusal(start, readClock())
			f.instance.cache.metrics.refusedCalls.Inc()
		case lastRefusal == nil || ctx.Err() == nil:
			return response, err
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
			if !limiter.hasAnsweredSince(firstStart) && f.refusesAllCalls.CompareAndSwap(false, true) {
				f.overloadStarted <- struct{}{}
			}
			return viewstate.FillResponse{}, lastRefusal
		}
	}
}

// runOverloadProbe clears refusesAllCalls once a call without queries is not refused.
func (f *feed) runOverloadProbe(ctx context.Context) error {
	for {
		select {
		case <-f.overloadStarted:
		case <-ctx.Done():
			return nil
		}
		for err := viewstate.ErrOverloaded; errors.Is(err, viewstate.ErrOverloaded); {
			select {
			case <-time.After(maxRefusalDelay):
			case <-ctx.Done():
				return nil
			}
			probeCtx, cancel := activetime.WithTimeout(ctx, fillTimeout)
			_, err = f.partition.Fill(probeCtx, f.state.Load().position, nil)
			cancel()
		}
		f.refusesAllCalls.Store(false)
	}
}

// refusal is why one partition takes no more flights, or the zero value.
type refusal struct {
	err error
	// allowsMemory excepts the flights that mayUseMemory, and allowsContinuation those of which that field is set.
	allowsMemory, allowsContinuation bool
}

// listRefusals returns nil, or a slice that is parallel to instance.feeds.
func (l *loader) listRefusals(filters []usableFilter) (refusals []refusal) {
	for index, feed := range l.instance.feeds {
		var found refusal
		if feed.refusesAllCalls.Load() {
			found.err = feed.wrapError(viewstate.ErrOverloaded)
		} else if queue := &l.storeQueues[index]; l.hasExcessiveBacklog(queue, false) {
			found = refusal{feed.wrapError(errStraggler), !hasFilter(filters, index), !l.hasExcessiveBacklog(queue, true)}
		} else {
			continue
		}
		if refusals == nil {
			refusals = make([]refusal, len(l.instance.feeds))
		}
		refusals[index] = found
	}
	return refusals
}

// findRefusal fails a flight before any partition works for it.
func (f *flight) findRefusal(refusals []refusal) error {
	if refusals == nil {
		return nil
	}
	first, end := f.getPartitionRange(len(refusals))
	for index := first; index < end; index++ {
		found := &refusals[index]
		if found.err != nil && f.shares[index-first].answer == nil && !(found.allowsContinuation && f.isContinuation) && !(found.allowsMemory && f.mayUseMemory(index)) {
			return found.err
		}
	}
	return nil
}

// separateAbandoned fails the flights whose reads have all failed. Most cells are read rarely, so loading those
// would take a busy partition's time from reads that can still be answered.
func (f *filler) separateAbandoned(flights []*flight) (awaited, abandoned []*flight) {
	f.mu.Lock()
	defer f.mu.Unlock()
	awaited = slices.DeleteFunc(flights, func(started *flight) bool {
		if slices.ContainsFunc(started.waiters, func(round *waiter) bool { return round.err == nil }) {
			return false
		}
		started.err, abandoned = errAbandoned, append(abandoned, started)
		return true
	})
	return awaited, abandoned
}
