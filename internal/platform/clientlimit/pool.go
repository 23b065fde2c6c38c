// Package clientlimit divides what requests hold, such as slots or the memory of their bodies, among the clients of a node.
// No set of clients can exclude another one, because that preempts a request of the client that holds the most.
// Everything in it is safe for concurrent use. See journal/decisions/work-of-clients.md.
package clientlimit

import (
	"container/list"
	"sync"
)

// Pool divides a quantity among holders. As in a scheduler.Budget, a holder gets more only while it would hold no more
// than is free. One that holds nothing preempts reservations of whoever holds the most.
type Pool struct {
	capacity int64

	mutex        sync.Mutex
	usedAmount   int64
	reservations list.List // Of *reservation, oldest first.
	holders      map[string]*holder
}

// NewPool returns a Pool of which nothing is used.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, holders: make(map[string]*holder)}
}

// holder is an address or an account.
type holder struct {
	name             string
	amount           int64
	reservationCount int
}

type reservation struct {
	holders []*holder
	amount  int64
	abort   func()
	element *list.Element // Nil once it is released.
}

// getPreemptibleAmount returns the most that one of the holders has, or 0 if none has another reservation.
func (r *reservation) getPreemptibleAmount() (amount int64) {
	for _, holder := range r.holders {
		if holder.reservationCount > 1 {
			amount = max(amount, holder.amount)
		}
	}
	return amount
}

// tryAcquire returns nil if one of names has its share. abort ends the request, and is not called after release returns.
func (p *Pool) tryAcquire(amount int64, abort func(), names ...string) *reservation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var heldAmount int64
	for _, name := range names {
		if existing := p.holders[name]; existing != nil {
			heldAmount = max(heldAmount, existing.amount)
		}
	}
	for heldAmount+amount > p.capacity-p.usedAmount {
		if heldAmount > 0 || amount > p.capacity || !p.preempt() {
			return nil
		}
	}
	acquired := &reservation{amount: amount, abort: abort}
	for _, name := range names {
		if p.holders[name] == nil {
			p.holders[name] = &holder{name: name}
		}
		p.holders[name].amount += amount
		p.holders[name].reservationCount++
		acquired.holders = append(acquired.holders, p.holders[name])
	}
	acquired.element, p.usedAmount = p.reservations.PushBack(acquired), p.usedAmount+amount
	return acquired
}

// preempt aborts the newest request of the holder that has the most, unless each has only one.
func (p *Pool) preempt() bool {
	var selected *reservation
	for element, maxAmount := p.reservations.Back(), int64(0); element != nil; element = element.Prev() {
		if amount := element.Value.(*reservation).getPreemptibleAmount(); amount > maxAmount {
			selected, maxAmount = element.Value.(*reservation), amount
		}
	}
	if selected != nil {
		p.remove(selected)
		selected.abort()
	}
	return selected != nil
}

func (p *Pool) release(released *reservation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remove(released)
}

func (p *Pool) remove(removed *reservation) {
	if removed.element == nil {
		return
	}
	p.reservations.Remove(removed.element)
	removed.element, p.usedAmount = nil, p.usedAmount-removed.amount
	for _, holder := range removed.holders {
		holder.amount -= removed.amount
		if holder.reservationCount--; holder.reservationCount == 0 {
			delete(p.holders, holder.name)
		}
	}
}
