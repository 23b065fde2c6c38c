package cache

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A partition serves every query node, so calls that only wait there must wait in the node instead, where their cells
// merge into fewer calls. See journal/decisions/calls-in-flight.md.

const (
	// The limit starts at initialCallLimit. Only refusals take it below callLimiter.busyLimit.
	minCallLimit, initialCallLimit, maxCallLimit = 2, 8, 96
	// minCallsInAll keeps the processors of a view with few partitions busy, where a slow call is often just a large one.
	minCallsInAll = 16
	// A call has waited in the partition if it took longer than twice the fastest recent one, plus queueingMargin.
	queueingMargin = clockTime(2 * time.Millisecond)
	// The fastest call is remembered for one to two of latencyWindow.
	latencyWindow = clockTime(30 * time.Second)
)

// callLimiter bounds the calls in flight from all lanes to one partition. The limit grows while it delays calls that the
// partition answers without queueing, as a distant one does. Bulk calls take at most half of it.
type callLimiter struct {
	mu    sync.Mutex
	limit float64
	// busyLimit is what remains of limit while calls wait in the partition.
	busyLimit            float64
	callCount, bulkCount int
	// isSuspended grants every permit.
	isSuspended bool
	waiters     []*callPermit
	// minDurations is for the window that began at windowStart, and the one before. Zero means that there was no call.
	minDurations [2]clockTime
	windowStart  clockTime
	// reductionTime is when a refusal last halved the limit. The calls that were in flight then do not halve it again.
	reductionTime clockTime
	// answerTime is when a call last succeeded.
	answerTime clockTime
}

// callPermit is one call's part of the limit.
type callPermit struct {
	limiter *callLimiter
	isBulk  bool
	granted chan struct{}
}

func newCallLimiter(partitionCount int) *callLimiter {
	now := readClock()
	return &callLimiter{limit: initialCallLimit, busyLimit: float64(min(max(minCallsInAll/partitionCount, minCallLimit), initialCallLimit)), windowStart: now, reductionTime: now, answerTime: now}
}

// acquirePermit waits in order of arrival. If ctx ends first, the permit exceeds the limit, and its call fails at once.
func (l *callLimiter) acquirePermit(ctx context.Context, isBulk bool) *callPermit {
	permit := &callPermit{limiter: l, isBulk: isBulk}
	l.mu.Lock()
	if l.hasCapacity(permit) {
		l.addCall(permit, 1)
		l.mu.Unlock()
		return permit
	}
	permit.granted = make(chan struct{})
	l.waiters = append(l.waiters, permit)
	l.mu.Unlock()
	select {
	case <-permit.granted:
	case <-ctx.Done():
		l.mu.Lock()
		defer l.mu.Unlock()
		if index := slices.Index(l.waiters, permit); index >= 0 {
			l.waiters = slices.Delete(l.waiters, index, index+1)
			l.addCall(permit, 1)
		}
	}
	return permit
}

func (l *callLimiter) hasCapacity(permit *callPermit) bool {
	return l.isSuspended || l.callCount < int(l.limit) && (!permit.isBulk || l.bulkCount < int(l.limit)/2)
}

func (l *callLimiter) addCall(permit *callPermit, delta int) {
	if l.callCount += delta; permit.isBulk {
		l.bulkCount += delta
	}
}

// release may be called more than once.
func (p *callPermit) release() {
	l := p.limiter
	if p.limiter = nil; l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.addCall(p, -1)
	l.grantWaiters()
}

func (l *callLimiter) setSuspended(isSuspended bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isSuspended = isSuspended
	l.grantWaiters()
}

// grantWaiters requires mu.
func (l *callLimiter) grantWaiters() {
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter *callPermit) bool {
		if !l.hasCapacity(waiter) {
			return false
		}
		l.addCall(waiter, 1)
		close(waiter.granted)
		return true
	})
}

// recordAnswer adapts the limit to a call that succeeded. It precedes the release of its permit.
func (l *callLimiter) recordAnswer(start, end clockTime) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if end-l.windowStart > latencyWindow {
		l.windowStart, l.minDurations = end, [2]clockTime{0, l.minDurations[0]}
	}
	duration := max(end-start, 1)
	if l.minDurations[0] == 0 || duration < l.minDurations[0] {
		l.minDurations[0] = duration
	}
	minDuration := l.minDurations[0]
	if l.minDurations[1] != 0 {
		minDuration = min(minDuration, l.minDurations[1])
	}
	switch l.answerTime = end; {
	case l.limit < l.busyLimit:
		l.limit += 1 / (l.limit * l.limit)
	case duration > 2*minDuration+queueingMargin:
		l.limit = max(l.limit-0.5, l.busyLimit)
	case l.limit < initialCallLimit:
		l.limit += 1 / l.limit
	case l.callCount >= int(l.limit)/2:
		l.limit = min(l.limit+1, maxCallLimit)
	}
}

// recordRefusal halves the limit, at most once per round trip.
func (l *callLimiter) recordRefusal(start, end clockTime) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if start >= l.reductionTime {
		l.limit, l.reductionTime = max(l.limit/2, minCallLimit), end+1
	}
}

func (l *callLimiter) hasAnsweredSince(start clockTime) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.answerTime > start
}
