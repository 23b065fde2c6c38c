// Package syncutil has the small building blocks of concurrent pipelines: a signal, a queue and delays.
package syncutil

import (
	"context"
	"slices"
	"time"
)

// MinRetryDelay is the first delay of ComputeRetryDelay.
const MinRetryDelay = 50 * time.Millisecond

// Signal wakes one goroutine, now or when it next waits. Notifications coalesce.
type Signal chan struct{}

// NewSignal returns a signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify does not block.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Sleep waits for duration, or for wake, which may be nil. It fails only if ctx is canceled.
func Sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error {
	// Go 1.26's race detector can crash if several threads of a synctest bubble select on expired timers.
	if duration <= 0 {
		return ctx.Err()
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// ComputeRetryDelay returns the exponential backoff after failureCount earlier failures.
func ComputeRetryDelay(failureCount int, maxDelay time.Duration) time.Duration {
	return min(MinRetryDelay<<min(failureCount, 20), maxDelay)
}

// SelectLatest returns the latest of at least one time.
func SelectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
