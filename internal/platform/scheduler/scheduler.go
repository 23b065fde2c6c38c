package scheduler

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/overload"
	"mumble.social/mumble/internal/platform/syncutil"
)

// The time constants follow from two targets: a read p99 of 20 ms, and a freshness p99 of 2 s.
const (
	readLatencyTarget = 20 * time.Millisecond
	freshnessTarget   = 2 * time.Second

	// Slice is how long work holds a processor between calls of Ticket.Yield. A read waits for several.
	Slice = readLatencyTarget / 20
	// TickInterval is the period of Machine.Tick and of the probe. Either takes two periods to act.
	TickInterval = readLatencyTarget / 4
	// MaxPollDelay is how long input may be unread before every class is limited to its share.
	MaxPollDelay = readLatencyTarget / 2
	// congestionTicks covers the time until the storage has applied the background work that was already started.
	congestionTicks = 20
	// stallThreshold exceeds every ordinary turn, and every delay of a tick in a process that runs.
	stallThreshold = 20 * TickInterval
	// RequestTimeout is how long Admit waits. The wait also limits each connection to one refusal per
	// RequestTimeout, which keeps clients that retry at once from consuming the processors.
	RequestTimeout = freshnessTarget / 2
	// maxRefusedShare allows two refusals without that wait for each turn.
	maxRefusedShare = 2.0 / 3
	// sheddingDelay is the duration of an excess after which it is refused. At twice the capacity, the wait in a client's pool
	// and that for a turn are then about RequestTimeout together.
	sheddingDelay = RequestTimeout * 8 / 5
)

// ErrOverloaded is the refusal of a request by Admit.
var ErrOverloaded = errors.New("the node is overloaded")

// Scheduler gives goroutines turns on the processors. It is safe for concurrent use.
type Scheduler struct {
	origin    time.Time
	congested syncutil.Signal // Background work has finished a turn while input was delayed.
	// These are reported by GetIndexerLoad.
	commitCount, liveBacklogCount, startedBacklogCount atomic.Int64

	mu        sync.Mutex
	machine   *Machine[chan Grant]
	probe     pollProbe
	shedder   overload.QueueShedder
	isTicking bool
	tryCount  uint64 // Calls of TryAcquire.
	totals    [classCount]classTotals
	// lastEventAt is the time of the latest arrival, release or tick, and resumedAt that of the latest one that
	// followed stallThreshold without any.
	lastEventAt, resumedAt                            time.Duration
	lateReadsUntil, delayedReadsUntil, lateFillsUntil time.Duration
	livePriorityUntil                                 time.Duration
}

// New returns an idle Scheduler. A daemon also calls Run.
func New(processorCount int) *Scheduler {
	s := &Scheduler{origin: time.Now(), congested: syncutil.NewSignal(), machine: NewMachine[chan Grant](processorCount)}
	s.shedder.Tolerance, s.shedder.MaxShare = sheddingDelay, maxRefusedShare
	return s
}

// Acquire waits for a processor until ctx is canceled. It is for work that is never refused. The
// caller bounds the number of its goroutines.
func (s *Scheduler) Acquire(ctx context.Context, key Key) (Ticket, error) {
	return s.acquire(ctx, key, false)
}

// TryAcquire is Acquire for short work that need not wait. Its turns share the probes of the poll delay, each of which
// costs a wake-up: the delay is long only if many turns come in a row.
func (s *Scheduler) TryAcquire(key Key) (_ Ticket, isAcquired bool) {
	const turnsPerProbe = 16
	arrival := time.Since(s.origin)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recordEvent(arrival)
	var pollDelay time.Duration
	if s.tryCount++; s.tryCount%turnsPerProbe == 0 || s.probe.isOutstanding {
		pollDelay = s.probe.measureDelay(arrival)
	}
	grant, isAcquired := s.machine.TryStart(key, pollDelay)
	if !isAcquired {
		return Ticket{}, false
	}
	return Ticket{scheduler: s, grant: grant, arrival: arrival, start: arrival}, true
}

// Admit is Acquire for a client's request. It returns ErrOverloaded after RequestTimeout, or at once
// if it is part of an excess that has lasted for sheddingDelay. The node's limit of connections bounds the waiting requests.
func (s *Scheduler) Admit(ctx context.Context, key Key) (Ticket, error) {
	return s.acquire(ctx, key, true)
}

func (s *Scheduler) acquire(ctx context.Context, key Key, isRequest bool) (Ticket, error) {
	if err := ctx.Err(); err != nil {
		return Ticket{}, err
	}
	arrival := time.Since(s.origin)
	s.mu.Lock()
	s.recordEvent(arrival)
	if queueLength, isLong := s.machine.CompareTenant(key); isRequest && s.shedder.RefusesArrival(arrival, queueLength, isLong) {
		s.totals[key.Class].refusalCount++
		s.mu.Unlock()
		return Ticket{}, ErrOverloaded
	}
	if grant, ok := s.machine.TryStart(key, s.probe.measureDelay(arrival)); ok {
		s.mu.Unlock()
		return Ticket{scheduler: s, grant: grant, arrival: arrival, start: arrival, isRequest: isRequest}, nil
	}
	var timeout chan struct{}
	if isRequest {
		expired := make(chan struct{})
		timer := activetime.NewTimer(func() { close(expired) })
		timer.Reset(RequestTimeout)
		defer timer.Stop()
		timeout = expired
	}
	entry := s.machine.Enqueue(key, make(chan Grant, 1))
	s.scheduleTick()
	s.mu.Unlock()

	grant, err := s.awaitGrant(ctx, entry, timeout)
	if err != nil {
		return Ticket{}, err
	}
	return Ticket{scheduler: s, grant: grant, arrival: arrival, start: time.Since(s.origin), isRequest: isRequest}, nil
}

func (s *Scheduler) awaitGrant(ctx context.Context, entry *Entry[chan Grant], timeout <-chan struct{}) (Grant, error) {
	select {
	case grant := <-entry.Value:
		return grant, nil
	case <-ctx.Done():
	case <-timeout:
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := ctx.Err(); err != nil && s.machine.Remove(entry) {
		return Grant{}, err
	}
	if !s.machine.Expire(entry) {
		return <-entry.Value, nil // It was sent while this goroutine waited for the mutex.
	}
	s.totals[entry.Key.Class].refusalCount++
	s.shedder.RecordWait(RequestTimeout)
	s.observeWait(entry.Key.Class, RequestTimeout, time.Since(s.origin))
	return Grant{}, ErrOverloaded
}

// recordEvent requires s.mu. Ticks continue while work waits, so during a long interval without an event either
// nothing waited or the process was paused. A turn delayed no one then, and is not charged for it.
func (s *Scheduler) recordEvent(now time.Duration) {
	if now-s.lastEventAt > stallThreshold {
		s.resumedAt = now
	}
	s.lastEventAt = max(s.lastEventAt, now)
	s.machine.hasLivePriority = s.lastEventAt < s.livePriorityUntil
}

// startWaiters requires s.mu.
func (s *Scheduler) startWaiters(now time.Duration) {
	for s.machine.Len() > 0 {
		waiter, grant, ok := s.machine.StartNext(s.probe.measureDelay(now))
		if !ok {
			return
		}
		waiter <- grant
	}
}

// scheduleTick requires s.mu.
func (s *Scheduler) scheduleTick() {
	if s.isTicking || s.machine.Len() == 0 {
		return
	}
	s.isTicking = true
	time.AfterFunc(TickInterval, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.isTicking = false
		now := time.Since(s.origin)
		s.recordEvent(now)
		s.machine.Tick()
		s.startWaiters(now)
		s.scheduleTick()
	})
}

// Ticket is one goroutine's turn on a processor. The holder releases it before it waits for a peer, an
// fsync or another ticket. The zero Ticket holds nothing.
type Ticket struct {
	scheduler      *Scheduler
	grant          Grant
	arrival, start time.Duration // Since scheduler.origin.
	laterCost      time.Duration
	isRequest      bool
}

// Charge adds the estimated CPU time that this turn's work causes later without a ticket, such as that of storage.
func (t *Ticket) Charge(cost time.Duration) { t.laterCost += cost }

// WasDelayed reports whether the turn began so late that whoever asked for it may have left.
func (t *Ticket) WasDelayed() bool { return t.start-t.arrival >= TickInterval }

// Release ends the turn and charges its duration. It does nothing if the ticket is not held.
func (t *Ticket) Release() {
	s := t.scheduler
	if s == nil {
		return
	}
	t.scheduler = nil
	now := time.Since(s.origin)
	s.mu.Lock()
	defer s.mu.Unlock()
	totals := &s.totals[t.grant.key.Class]
	totals.turnCount++
	totals.waitTime += t.start - t.arrival
	totals.runTime += now - t.start
	s.observeWait(t.grant.key.Class, t.start-t.arrival, now)
	if t.isRequest {
		s.shedder.RecordWait(t.start - t.arrival)
	}
	s.recordEvent(now)
	activeTime := max(now-max(t.start, s.resumedAt), 0)
	t.grant.blockedTime = max(activeTime-stallThreshold, 0)
	if s.machine.Finish(t.grant, activeTime+t.laterCost); t.grant.key.Class.IsBackground() && s.machine.isCongested() {
		s.congested.Notify()
	}
	s.startWaiters(now)
}

// Yield waits for a new turn if this one has lasted a Slice. Long work calls it between its steps. After
// an error, which is that of ctx, the ticket is not held.
func (t *Ticket) Yield(ctx context.Context) (err error) {
	s := t.scheduler
	if s == nil || time.Since(s.origin)-t.start+t.laterCost < Slice {
		return nil
	}
	t.Release()
	*t, err = s.Acquire(ctx, t.grant.key)
	return err
}
