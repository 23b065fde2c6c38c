package admission

import (
	"container/list"
	"sync"
)

// slotPool divides the requests of one kind among clients. As in a scheduler.Budget, a client gets another slot only while
// it holds fewer than are free. A client that holds none takes one from whoever holds the most.
type slotPool struct {
	capacity int

	mutex   sync.Mutex
	slots   list.List // Of *slot, oldest first.
	holders map[string]*holder
}

// holder is an address or an account.
type holder struct {
	name      string
	slotCount int
}

type slot struct {
	holders []*holder
	abort   func()
	element *list.Element // Nil once it is released.
}

func (s *slot) countHeldSlots() (count int) {
	for _, holder := range s.holders {
		count = max(count, holder.slotCount)
	}
	return count
}

// tryAcquire returns nil if one of names has its share. abort ends the request, and is not called after release returns.
func (p *slotPool) tryAcquire(abort func(), names ...string) *slot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	heldCount := 0
	for _, name := range names {
		if existing := p.holders[name]; existing != nil {
			heldCount = max(heldCount, existing.slotCount)
		}
	}
	if heldCount >= p.capacity-p.slots.Len() && (heldCount > 0 || !p.preempt()) {
		return nil
	}
	acquired := &slot{abort: abort}
	for _, name := range names {
		if p.holders[name] == nil {
			p.holders[name] = &holder{name: name}
		}
		p.holders[name].slotCount++
		acquired.holders = append(acquired.holders, p.holders[name])
	}
	acquired.element = p.slots.PushBack(acquired)
	return acquired
}

// preempt aborts the newest request of the holder that has the most, unless each has only one.
func (p *slotPool) preempt() bool {
	var selected *slot
	for element, maxCount := p.slots.Back(), 1; element != nil; element = element.Prev() {
		if count := element.Value.(*slot).countHeldSlots(); count > maxCount {
			selected, maxCount = element.Value.(*slot), count
		}
	}
	if selected != nil {
		p.remove(selected)
		selected.abort()
	}
	return selected != nil
}

func (p *slotPool) release(released *slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remove(released)
}

func (p *slotPool) remove(removed *slot) {
	if removed.element == nil {
		return
	}
	p.slots.Remove(removed.element)
	removed.element = nil
	for _, holder := range removed.holders {
		if holder.slotCount--; holder.slotCount == 0 {
			delete(p.holders, holder.name)
		}
	}
}
