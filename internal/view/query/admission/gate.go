// Package admission limits how many requests run at once, so that the excess waits in a queue that
// can be bounded and ordered, instead of in the scheduler's and the kernel's, where it would delay
// everything else in the process. A Gate is safe for concurrent use.
package admission

import (
	"container/list"
	"math"
	"sync"
	"time"
)

const (
	// tickInterval is the period at which a gate with waiters checks their deadlines.
	tickInterval = 5 * time.Millisecond
	// trendInterval is the period over which a queue must shrink to count as a burst.
	trendInterval = 500 * time.Millisecond
	// burstTimeoutFactor extends Config.Timeout during a burst.
	burstTimeoutFactor = 4
)

// Config configures a Gate.
type Config struct {
	// Concurrency is the number of requests that run at once.
	Concurrency int
	// MaxWaiters bounds the queue. A request that finds it full is refused at once.
	MaxWaiters int
	// Timeout is how long a request waits before an overloaded gate refuses it.
	Timeout time.Duration
	// ForgetsSlowHolders stops counting a request that has run for a whole tick while others wait.
	// It suits a limit on CPU: such a request is probably blocked, for example by a slow client.
	ForgetsSlowHolders bool
	// IsPaused, if set, stops admissions while it returns true. Call Resume when that ends.
	IsPaused func() bool
}

// Gate admits waiters oldest first during a burst, such as the backlog after a stall, and lets them
// wait for burstTimeoutFactor times the timeout. It is overloaded from when its queue is full, or
// is older than the timeout and not shrinking, until the queue is empty. It then admits the newest
// first, so the requests that succeed stay fast, and the oldest time out.
type Gate struct {
	config Config

	mu sync.Mutex
	// holderCounts is indexed by the parity of the epoch in which the holder was admitted.
	holderCounts [2]int
	epoch        uint64
	waiters      list.List // Of *waiter, oldest first.
	isTicking    bool
	isOverloaded bool
	// trendLength was the length of the queue at trendStart.
	trendLength int
	trendStart  time.Time
}

type waiter struct {
	arrival time.Time
	result  chan Ticket // Receives the zero Ticket as a refusal.
}

// Ticket is the permission to run. The zero Ticket holds nothing.
type Ticket struct {
	gate  *Gate
	epoch uint64
}

// NewGate returns an idle gate.
func NewGate(config Config) *Gate { return &Gate{config: config} }

// Enter waits for a turn, or for a timeout. If the ticket IsHeld, the caller must call Release.
func (g *Gate) Enter() Ticket {
	g.mu.Lock()
	if g.hasCapacity() {
		defer g.mu.Unlock()
		return g.issueTicket()
	}
	if g.waiters.Len() >= g.config.MaxWaiters {
		g.isOverloaded = true
		g.mu.Unlock()
		return Ticket{}
	}
	queued := &waiter{arrival: time.Now(), result: make(chan Ticket, 1)}
	if g.waiters.Len() == 0 {
		g.isOverloaded, g.trendLength, g.trendStart = false, math.MaxInt, queued.arrival
	}
	g.waiters.PushBack(queued)
	if !g.isTicking {
		g.isTicking = true
		time.AfterFunc(tickInterval, g.tick)
	}
	g.mu.Unlock()
	return <-queued.result
}

// IsHeld reports whether the request was admitted and the ticket has not been released.
func (t *Ticket) IsHeld() bool { return t.gate != nil }

// Release lets another request run. It does nothing if the ticket is not held.
func (t *Ticket) Release() {
	g := t.gate
	if g == nil {
		return
	}
	t.gate = nil
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.epoch-t.epoch < uint64(len(g.holderCounts)) {
		g.holderCounts[t.epoch%2]--
		g.admitWaiters()
	}
}

// Resume admits the requests that waited only because of Config.IsPaused.
func (g *Gate) Resume() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.admitWaiters()
}

func (g *Gate) hasCapacity() bool {
	return g.holderCounts[0]+g.holderCounts[1] < g.config.Concurrency && (g.config.IsPaused == nil || !g.config.IsPaused())
}

func (g *Gate) issueTicket() Ticket {
	g.holderCounts[g.epoch%2]++
	return Ticket{gate: g, epoch: g.epoch}
}

func (g *Gate) admitWaiters() {
	for g.waiters.Len() > 0 && g.hasCapacity() {
		next := g.waiters.Front()
		if g.isOverloaded {
			next = g.waiters.Back()
		}
		g.waiters.Remove(next).(*waiter).result <- g.issueTicket()
	}
}

// tick runs periodically, for as long as there are waiters.
func (g *Gate) tick() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.config.ForgetsSlowHolders {
		g.epoch++
		g.holderCounts[g.epoch%2] = 0
		g.admitWaiters()
	}
	g.observeTrend()
	timeout := g.config.Timeout
	if !g.isOverloaded {
		timeout *= burstTimeoutFactor
	}
	for g.waiters.Len() > 0 && g.measureOldestAge() >= timeout {
		g.waiters.Remove(g.waiters.Front()).(*waiter).result <- Ticket{}
		g.isOverloaded = true
	}
	if g.isTicking = g.waiters.Len() > 0; g.isTicking {
		time.AfterFunc(tickInterval, g.tick)
	}
}

// observeTrend compares the queue with its length one trendInterval earlier. The first interval, in
// which any burst grows, is not judged.
func (g *Gate) observeTrend() {
	if g.waiters.Len() == 0 || time.Since(g.trendStart) < trendInterval {
		return
	}
	if g.waiters.Len() >= g.trendLength && g.measureOldestAge() >= g.config.Timeout {
		g.isOverloaded = true
	}
	g.trendLength, g.trendStart = g.waiters.Len(), time.Now()
}

// measureOldestAge requires a waiter.
func (g *Gate) measureOldestAge() time.Duration {
	return time.Since(g.waiters.Front().Value.(*waiter).arrival)
}
