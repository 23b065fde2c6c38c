package cid

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
	"unsafe"
)

// hashMultiplier is secret, so that nobody can search for digests that share a slot.
var hashMultiplier = rand.Uint64() | 1

// Map is a hash table with defined CIDs as keys. Unlike a built-in map it needs no hash function, and a lookup is usually
// one cache miss. The zero value is empty. It is not safe for concurrent use.
type Map[Value any] struct {
	// The length is zero or a power of two. Invariant: no slot is empty between a key's home and its own.
	slots []mapSlot[Value]
	count int
}

type mapSlot[Value any] struct {
	key   CID
	value Value
}

func (m *Map[Value]) findHome(key *CID) int {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(key.digest[:])*hashMultiplier, uint64(len(m.slots)))
	return int(index)
}

// findSlot returns the index of key, or of the empty slot for it. It requires a slot.
func (m *Map[Value]) findSlot(key *CID) int {
	index := m.findHome(key)
	for m.slots[index].key.Defined() && m.slots[index].key != *key {
		index = (index + 1) & (len(m.slots) - 1)
	}
	return index
}

// Get returns the value of key.
func (m *Map[Value]) Get(key CID) (value Value, isPresent bool) {
	if m.count == 0 {
		return value, false
	}
	slot := &m.slots[m.findSlot(&key)]
	return slot.value, slot.key.Defined()
}

// Put sets the value of key.
func (m *Map[Value]) Put(key CID, value Value) {
	if m.count >= len(m.slots)*3/4 {
		m.resize(max(8, 2*len(m.slots)))
	}
	slot := &m.slots[m.findSlot(&key)]
	if !slot.key.Defined() {
		m.count++
	}
	slot.key, slot.value = key, value
}

func (m *Map[Value]) resize(slotCount int) {
	previous := m.slots
	m.slots = make([]mapSlot[Value], slotCount)
	for _, slot := range previous {
		if slot.key.Defined() {
			m.slots[m.findSlot(&slot.key)] = slot
		}
	}
}

// Delete removes key, and returns the value that it had.
func (m *Map[Value]) Delete(key CID) (value Value, wasPresent bool) {
	if m.count == 0 {
		return value, false
	}
	free, mask := m.findSlot(&key), len(m.slots)-1
	if value = m.slots[free].value; !m.slots[free].key.Defined() {
		return value, false
	}
	for next := (free + 1) & mask; m.slots[next].key.Defined(); next = (next + 1) & mask {
		if (next-m.findHome(&m.slots[next].key))&mask >= (next-free)&mask {
			m.slots[free], free = m.slots[next], next
		}
	}
	m.slots[free] = mapSlot[Value]{}
	m.count--
	return value, true
}

// Values yields a pointer to each value. No key may be added or deleted meanwhile.
func (m *Map[Value]) Values() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		for index := range m.slots {
			if m.slots[index].key.Defined() && !yield(&m.slots[index].value) {
				return
			}
		}
	}
}

// Reset empties the map and makes room for keyCount keys. Its time is proportional to keyCount, since it reuses a prefix of the memory.
func (m *Map[Value]) Reset(keyCount int) {
	slotCount := 8 << bits.Len(uint(keyCount/4))
	if m.count = 0; slotCount > cap(m.slots) {
		m.slots = make([]mapSlot[Value], slotCount)
	} else {
		m.slots = m.slots[:slotCount]
		clear(m.slots)
	}
}

// SizeBytes returns the memory of the table.
func (m *Map[Value]) SizeBytes() int { return cap(m.slots) * int(unsafe.Sizeof(mapSlot[Value]{})) }
