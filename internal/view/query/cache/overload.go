package cache

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

// A partition that refuses a call has the data, so the call is repeated, and its flights keep the other partitions' results.
// A cell without that partition's part would expire at once, and be asked of all partitions again.

// The pause before a refused call is repeated doubles between these bounds.
const minRefusalDelay, maxRefusalDelay = 4 * time.Millisecond, 250 * time.Millisecond

// fillUntilAdmitted returns ErrOverloaded only if ctx has ended. The caller holds a permit of limiter, which a pause keeps unused.
func (f *feed) fillUntilAdmitted(ctx context.Context, limiter *callLimiter, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	firstStart := readClock()
	var refusal error
	for delay := minRefusalDelay; ; delay = min(2*delay, maxRefusalDelay) {
		start := readClock()
		response, err := f.partition.Fill(ctx, minPosition, queries)
		switch {
		case err == nil:
			limiter.recordAnswer(start, readClock())
			return response, nil
		case errors.Is(err, viewstate.ErrOverloaded):
			refusal = err
			limiter.recordRefusal(start, readClock())
			f.instance.cache.metrics.refusedCalls.Inc()
		case refusal == nil || ctx.Err() == nil:
			return response, err
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
			if !limiter.hasAnsweredSince(firstStart) && f.refusesAllCalls.CompareAndSwap(false, true) {
				f.overloadStarted <- struct{}{}
			}
			return viewstate.FillResponse{}, refusal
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

// checkOverload fails a flight that needs a partition that refusesAllCalls, before any other partition works for it.
func (x *instance) checkOverload(started *flight) error {
	first, end := started.getPartitionRange(len(x.feeds))
	for index, feed := range x.feeds[first:end] {
		if started.shares[index].answer == nil && feed.refusesAllCalls.Load() {
			return feed.wrapError(viewstate.ErrOverloaded)
		}
	}
	return nil
}
