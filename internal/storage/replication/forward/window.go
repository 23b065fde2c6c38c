package forward

import (
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	// minWindowSize is the number of requests that may always be in progress.
	minWindowSize = 256
	// windowPeriod is the time in which the leader completes one window of requests. It keeps the leader busy,
	// and answers within a short client timeout.
	windowPeriod = scheduler.RequestTimeout / 2
	// maxQueueTime is the backlog of a burst that a leader absorbs without a refusal.
	maxQueueTime = 5 * scheduler.RequestTimeout
	// overloadDuration is how long the window applies after a request has exceeded that, has waited and failed, or has
	// found the window full.
	overloadDuration = 10 * scheduler.RequestTimeout
)

// Window lets a follower refuse the requests of one route for an overloaded leader. They would otherwise queue in the
// tunnel, ahead of their own cancellations. As in a scheduler.Budget, no caller holds more than is free. The zero value
// is ready for concurrent use.
type Window struct {
	mutex        sync.Mutex
	overloadedAt time.Time
	heldCounts   map[string]int // Requests in progress, by caller.
	totalCount   int
	periodStart  time.Time
	// Requests that the leader completed in the present period and in the previous one.
	completedCount, previousCount int
}

func (w *Window) tryAcquire(caller string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	freeCount := max(minWindowSize, w.completedCount, w.previousCount) - w.totalCount
	if w.heldCounts[caller] >= freeCount && time.Since(w.overloadedAt) < overloadDuration {
		if w.totalCount > 2*w.heldCounts[caller] { // Others fill the window, so lifting it would flood the tunnel again.
			w.overloadedAt = time.Now()
		}
		return false
	}
	if w.heldCounts == nil {
		w.heldCounts = make(map[string]int)
	}
	w.heldCounts[caller]++
	w.totalCount++
	return true
}

// release ends a request that took duration. isCompleted is false if the leader refused it or did not answer.
func (w *Window) release(caller string, duration time.Duration, isCompleted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	if now.Sub(w.periodStart) >= windowPeriod {
		w.periodStart, w.previousCount, w.completedCount = now, w.completedCount, 0
	}
	// A caller with this many requests waits for its own share, and must not cause the refusal of others.
	isLate := duration >= maxQueueTime || !isCompleted && duration >= scheduler.RequestTimeout
	if isLate && w.heldCounts[caller] < minWindowSize {
		w.overloadedAt = now
	}
	if isCompleted {
		w.completedCount++
	}
	w.totalCount--
	if w.heldCounts[caller]--; w.heldCounts[caller] == 0 {
		delete(w.heldCounts, caller)
	}
}
