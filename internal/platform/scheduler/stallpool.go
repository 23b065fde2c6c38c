package scheduler

import (
	"container/list"
	"sync"
)

// progressStepBytes is the amount that a transfer must move to count as progressing, so that a trickle does not.
const progressStepBytes = 64 << 10

// StallPool bounds the memory of transfers whose pace a client controls. It refuses none: beyond its capacity, it aborts
// those that have gone longest without progress. So no number of stalled clients can exclude one that sends or reads.
// A StallPool is safe for concurrent use.
type StallPool struct {
	capacity int64

	mutex     sync.Mutex
	used      int64
	transfers list.List // Of *Transfer, from the least recent progress.
}

// NewStallPool returns an empty pool of capacity bytes.
func NewStallPool(capacity int64) *StallPool {
	return &StallPool{capacity: capacity}
}

// Transfer is one request body or response in a StallPool. The pool's mutex guards its fields.
type Transfer struct {
	pool  *StallPool
	abort func()

	element               *list.Element
	heldBytes, movedBytes int64
	hasEnded              bool
}

// Begin returns a transfer that holds nothing yet. abort must not block or call the pool, and is not called after End returns.
func (p *StallPool) Begin(abort func()) *Transfer {
	return &Transfer{pool: p, abort: abort}
}

// Update records that the transfer now holds heldBytes, and has moved movedBytes in all.
func (t *Transfer) Update(heldBytes, movedBytes int64) {
	p := t.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case t.hasEnded:
		return
	case t.element == nil:
		t.element = p.transfers.PushBack(t)
	case movedBytes-t.movedBytes >= progressStepBytes:
		t.movedBytes = movedBytes
		p.transfers.MoveToBack(t.element)
	}
	p.used, t.heldBytes = p.used+heldBytes-t.heldBytes, heldBytes
	for p.used > p.capacity && p.transfers.Len() > 1 {
		stalled := p.transfers.Front().Value.(*Transfer)
		stalled.remove()
		stalled.abort()
	}
}

// End releases what the transfer holds. It may be repeated.
func (t *Transfer) End() {
	t.pool.mutex.Lock()
	defer t.pool.mutex.Unlock()
	t.remove()
}

func (t *Transfer) remove() {
	if t.element != nil && !t.hasEnded {
		t.pool.transfers.Remove(t.element)
		t.pool.used -= t.heldBytes
	}
	t.hasEnded = true
}
