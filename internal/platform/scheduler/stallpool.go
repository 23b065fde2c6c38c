package scheduler

import (
	"container/list"
	"sync"
	"time"
)

const (
	// progressStepBytes is the amount that a transfer must move to count as progressing, so that a trickle does not.
	progressStepBytes = 64 << 10
	// A transfer is protected if it progresses after minProtectedAge, by when the socket's buffers are full. That holds for protectionTimeout.
	minProtectedAge   = time.Second
	protectionTimeout = 10 * time.Second
)

// StallPool bounds the memory of transfers whose pace a client controls. It refuses none: beyond its capacity, it aborts
// those that have gone longest without progress. It spares protected ones, which can hold half of the capacity. So stalled
// clients do not displace a slow one, and slow ones do not exclude a new one. A StallPool is safe for concurrent use.
type StallPool struct {
	capacity int64

	mutex                  sync.Mutex
	protected, unprotected transferList
}

type transferList struct {
	list.List // Of *Transfer, from the least recent progress.
	heldBytes int64
}

func (l *transferList) getOldest() *Transfer { return l.Front().Value.(*Transfer) }

// NewStallPool returns an empty pool of capacity bytes.
func NewStallPool(capacity int64) *StallPool {
	return &StallPool{capacity: capacity}
}

// Transfer is one request body or response in a StallPool. The pool's mutex guards its fields.
type Transfer struct {
	pool  *StallPool
	abort func()

	owner                 *transferList
	element               *list.Element
	startedAt, progressAt time.Time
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
		t.startedAt = time.Now()
		t.progressAt = t.startedAt
		t.moveTo(&p.unprotected)
	case movedBytes-t.movedBytes >= progressStepBytes:
		if t.movedBytes, t.progressAt = movedBytes, time.Now(); t.progressAt.Sub(t.startedAt) >= minProtectedAge {
			t.moveTo(&p.protected)
		} else {
			t.moveTo(&p.unprotected)
		}
	}
	t.owner.heldBytes += heldBytes - t.heldBytes
	t.heldBytes = heldBytes
	for p.protected.heldBytes+p.unprotected.heldBytes > p.capacity && p.protected.Len()+p.unprotected.Len() > 1 {
		stalled := p.selectStalled()
		stalled.remove()
		stalled.abort()
	}
}

func (p *StallPool) selectStalled() *Transfer {
	if p.protected.Len() > 0 {
		oldest := p.protected.getOldest()
		if p.unprotected.Len() > 0 {
			// The unprotected half is for new transfers, not for those that stalled before minProtectedAge.
			if stalled := p.unprotected.getOldest(); time.Since(stalled.progressAt) >= minProtectedAge && stalled.progressAt.Before(oldest.progressAt) {
				return stalled
			}
		}
		if p.protected.heldBytes > p.capacity/2 || p.unprotected.Len() <= 1 || time.Since(oldest.progressAt) > protectionTimeout {
			return oldest
		}
	}
	return p.unprotected.getOldest()
}

// moveTo makes the transfer the last of target, or only removes it from its list if target is nil.
func (t *Transfer) moveTo(target *transferList) {
	if t.owner != nil {
		t.owner.Remove(t.element)
		t.owner.heldBytes -= t.heldBytes
	}
	if t.owner = target; target != nil {
		t.element = target.PushBack(t)
		target.heldBytes += t.heldBytes
	}
}

// End releases what the transfer holds. It may be repeated.
func (t *Transfer) End() {
	t.pool.mutex.Lock()
	defer t.pool.mutex.Unlock()
	t.remove()
}

func (t *Transfer) remove() {
	t.moveTo(nil)
	t.hasEnded = true
}
