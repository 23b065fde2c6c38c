// Package admission limits how many requests run at once, so that the excess waits in a queue that
// can be bounded and ordered, instead of in the scheduler's and the kernel's, where it would delay
// everything else in the process. A Gate is safe for concurrent use.
package admission

import (
	"container/list"
	"sync"
	"time"
)

const (
	// tickInterval is the period at which a gate with waiters checks their deadlines.
	tickInterval = 5 * time.Millisecond
	// burstDuration is how long a queue can exist before the gate is overloaded.
	burstDuration = 50 * time.Millisecond
)

// Config configures a Gate.
type Config struct {
	// Concurrency is the number of requests that run at once.
	Concurrency int
	// MaxWaiters bounds the queue. A request that finds it full is refused at once.
	MaxWaiters int
	// Timeout is how long a request waits before it is refused.
	Timeout time.Duration
	// ForgetsSlowHolders stops counting a request that has run for a whole tick while others wait.
	// It suits a limit on CPU: such a request is probably blocked, for example by a slow client.
	ForgetsSlowHolders bool
	// IsPaused, if set, stops admissions while it returns true. Call Resume when that ends.
	IsPaused func() bool
}

// Gate admits waiters oldest first during a burst. Under sustained overload it admits the newest
// first, so the requests that succeed stay fast, and the oldest time out.
type Gate struct {
	config Config

	mu sync.Mutex
	// holderCounts is indexed by the parity of the epoch in which the holder was admitted.
	holderCounts [2]int
	epoch        uint64
	waiters      list.List // Of *waiter, oldest first.
	isTicking    bool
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

// Enter waits for a turn, for at most about Config.Timeout. If the ticket IsHeld, the caller must
// call Release.
func (g *Gate) Enter() Ticket {
	g.mu.Lock()
	if g.hasCapacity() {
		defer g.mu.Unlock()
		return g.issueTicket()
	}
	if g.waiters.Len() >= g.config.MaxWaiters {
		g.mu.Unlock()
		return Ticket{}
	}
	queued := &waiter{arrival: time.Now(), result: make(chan Ticket, 1)}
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
		if time.Since(next.Value.(*waiter).arrival) > burstDuration {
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
	for oldest := g.waiters.Front(); oldest != nil && time.Since(oldest.Value.(*waiter).arrival) >= g.config.Timeout; oldest = g.waiters.Front() {
		g.waiters.Remove(oldest).(*waiter).result <- Ticket{}
	}
	if g.isTicking = g.waiters.Len() > 0; g.isTicking {
		time.AfterFunc(tickInterval, g.tick)
	}
}
