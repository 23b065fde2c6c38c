package cache

import (
	"sync/atomic"
	"unsafe"
)

const chunkSlots = 1024

const (
	// clockReference is the second chance of the CLOCK eviction policy.
	clockReference = 1 << iota
	// A cell is hot while it has one of these two, which Cache.AgeHotKeys clears alternately.
	evenHotReference
	oddHotReference

	allReferences = clockReference | evenHotReference | oddHotReference
)

// header identifies the cell in a slot.
type header struct {
	// tag is the low half of the key, or zero if the slot is free. It is stored last, so a reader
	// that loads the expected tag sees a complete cell.
	tag  atomic.Uint64
	high uint64
	// referenced has the bits of allReferences. A read sets them, and each has one user that clears it.
	referenced atomic.Uint32
	charge     int32 // Bytes counted toward the capacity; guarded by generation.writeMu.
}

// takeReference clears one bit of referenced, and reports whether it was set.
func (h *header) takeReference(bit uint32) bool { return h.referenced.And(^bit)&bit != 0 }

type slot[T any] struct {
	header
	value T
}

// slab stores the cells of one type in slots that never move. Readers use it concurrently with one
// writer, which holds generation.writeMu.
type slab[T any] struct {
	// A chunk is a slice because indexing a pointer to an array reads its first byte, as a nil
	// check, which would be a second cache miss.
	chunks    atomic.Pointer[[][]slot[T]]
	slotCount uint32
	freeSlots []uint32
}

// anySlab is what the writer needs from a slab of any type.
type anySlab interface {
	insert(value cell) (index uint32)
	getCell(index uint32) (*header, cell)
	release(index uint32)
	countSlots() uint32
	getSlotBytes() int
}

func (s *slab[T]) getSlot(index uint32) *slot[T] {
	chunks := s.chunks.Load()
	if chunks == nil || int(index/chunkSlots) >= len(*chunks) {
		return nil
	}
	return &(*chunks)[index/chunkSlots][index%chunkSlots]
}

// match returns the cell in the slot if its key is key, and marks it as referenced.
func (s *slab[T]) match(index uint32, key Key) *T {
	slot := s.getSlot(index)
	if slot == nil || slot.tag.Load() != key.low || slot.high != key.high {
		return nil
	}
	if slot.referenced.Load() != allReferences {
		slot.referenced.Store(allReferences)
	}
	return &slot.value
}

// insert copies value, which must be a *T, to a free slot. The caller publishes its header.
func (s *slab[T]) insert(value cell) (index uint32) {
	if last := len(s.freeSlots) - 1; last >= 0 {
		index, s.freeSlots = s.freeSlots[last], s.freeSlots[:last]
	} else {
		index = s.slotCount
		s.slotCount++
	}
	if s.getSlot(index) == nil {
		var chunks [][]slot[T]
		if previous := s.chunks.Load(); previous != nil {
			chunks = *previous
		}
		chunks = append(chunks, make([]slot[T], chunkSlots))
		s.chunks.Store(&chunks)
	}
	s.getSlot(index).value = *any(value).(*T)
	return index
}

func (s *slab[T]) getSlotBytes() int { return int(unsafe.Sizeof(slot[T]{})) }

func (s *slab[T]) getCell(index uint32) (*header, cell) {
	slot := s.getSlot(index)
	return &slot.header, any(&slot.value).(cell)
}

// release makes a slot reusable. No reader may still hold its cell.
func (s *slab[T]) release(index uint32) {
	var zero T
	s.getSlot(index).value = zero
	s.freeSlots = append(s.freeSlots, index)
}

func (s *slab[T]) countSlots() uint32 { return s.slotCount }
