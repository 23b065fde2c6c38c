// Package clockcache is a bounded cache of fixed-size rows with CLOCK eviction, for millions of rows that are read at
// random. It evicts nothing from a shard that is not full, and a lookup touches one index slot and one row. Memory is
// allocated as rows are added. If keys and values have no pointers, the garbage collector scans no row.
//
// A Cache is safe for concurrent use: each of its shards has a mutex.
package clockcache

import (
	"hash/maphash"
	"sync"
	"unsafe"
)

const (
	// shardCount keeps each step of an index's growth short.
	shardCount = 64
	pageRows   = 128
	minSlots   = 8
	// An index has at most slotsPerRow slots for each row of a full shard, and is never more than three quarters full.
	slotsPerRow = 2
)

// Cache maps keys to values.
type Cache[K comparable, V any] struct {
	seed          maphash.Seed
	shardCapacity int // In rows.
	shards        [shardCount]shard[K, V]
}

type row[K comparable, V any] struct {
	key          K
	hash         uint32
	isReferenced bool // Since the hand last passed.
	value        V
}

// slot is an element of an open-addressing index with linear probing. No empty slot lies between a slot and the
// position that its hash selects.
type slot struct {
	hash      uint32
	rowNumber uint32 // From 1. Zero marks an empty slot.
}

type shard[K comparable, V any] struct {
	mutex    sync.Mutex
	slots    []slot
	pages    [][]row[K, V]
	rowCount int // Including deleted rows, which wait for the hand.
	hand     int // The number of the last row that was considered for eviction.
}

// New returns an empty cache that grows to about maxBytes, and holds at least one row in each shard.
func New[K comparable, V any](maxBytes int64) *Cache[K, V] {
	rowBytes := int64(unsafe.Sizeof(row[K, V]{}) + slotsPerRow*unsafe.Sizeof(slot{}))
	c := &Cache[K, V]{seed: maphash.MakeSeed(), shardCapacity: int(max(1, maxBytes/rowBytes/shardCount))}
	for index := range c.shards {
		c.shards[index].slots = make([]slot, minSlots)
	}
	return c
}

// Capacity returns the number of rows of a full cache.
func (c *Cache[K, V]) Capacity() int { return shardCount * c.shardCapacity }

func (c *Cache[K, V]) lockShard(key K) (*shard[K, V], uint32) {
	hash := maphash.Comparable(c.seed, key)
	s := &c.shards[hash%shardCount]
	s.mutex.Lock()
	return s, uint32(hash >> 32)
}

// Get copies the value of key to output, and reports whether it was cached.
func (c *Cache[K, V]) Get(key K, output *V) bool {
	s, hash := c.lockShard(key)
	defer s.mutex.Unlock()
	_, found := s.findRow(key, hash)
	if found != nil {
		found.isReferenced, *output = true, found.value
	}
	return found != nil
}

// Put copies value into the cache, in place of any earlier value of key.
func (c *Cache[K, V]) Put(key K, value *V) {
	s, hash := c.lockShard(key)
	defer s.mutex.Unlock()
	_, found := s.findRow(key, hash)
	if found == nil {
		number := s.allocateRow(c.shardCapacity)
		s.insertSlot(slot{hash, number})
		found = s.getRow(number)
		found.key, found.hash = key, hash
	}
	found.value = *value
}

// Delete removes key, if it is cached.
func (c *Cache[K, V]) Delete(key K) {
	s, hash := c.lockShard(key)
	defer s.mutex.Unlock()
	if position, found := s.findRow(key, hash); found != nil {
		found.isReferenced = false
		s.removeSlot(position)
	}
}

func (s *shard[K, V]) getRow(number uint32) *row[K, V] {
	return &s.pages[(number-1)/pageRows][(number-1)%pageRows]
}

func (s *shard[K, V]) getHomePosition(hash uint32) int {
	return int(uint64(hash) * uint64(len(s.slots)) >> 32)
}

func (s *shard[K, V]) getNextPosition(position int) int {
	if position++; position == len(s.slots) {
		return 0
	}
	return position
}

// findRow returns the row of key and the position of its slot, or nil.
func (s *shard[K, V]) findRow(key K, hash uint32) (int, *row[K, V]) {
	for position := s.getHomePosition(hash); s.slots[position].rowNumber != 0; position = s.getNextPosition(position) {
		if s.slots[position].hash != hash {
			continue
		}
		if candidate := s.getRow(s.slots[position].rowNumber); candidate.key == key {
			return position, candidate
		}
	}
	return 0, nil
}

func (s *shard[K, V]) insertSlot(added slot) {
	position := s.getHomePosition(added.hash)
	for s.slots[position].rowNumber != 0 {
		position = s.getNextPosition(position)
	}
	s.slots[position] = added
}

// removeSlot inserts the slots that follow position again, so that no probe ends early at the gap.
func (s *shard[K, V]) removeSlot(position int) {
	s.slots[position] = slot{}
	for position = s.getNextPosition(position); s.slots[position].rowNumber != 0; position = s.getNextPosition(position) {
		moved := s.slots[position]
		s.slots[position] = slot{}
		s.insertSlot(moved)
	}
}

// allocateRow returns the number of a row that has no slot, and leaves the index with room for one.
func (s *shard[K, V]) allocateRow(capacity int) uint32 {
	if s.rowCount == capacity {
		return s.evictRow()
	}
	if s.rowCount%pageRows == 0 {
		s.pages = append(s.pages, make([]row[K, V], min(pageRows, capacity-s.rowCount)))
	}
	if s.rowCount++; 4*s.rowCount > 3*len(s.slots) {
		s.resizeIndex(min(2*len(s.slots), slotsPerRow*capacity))
	}
	return uint32(s.rowCount)
}

func (s *shard[K, V]) resizeIndex(slotCount int) {
	previous := s.slots
	s.slots = make([]slot, slotCount)
	for _, moved := range previous {
		if moved.rowNumber != 0 {
			s.insertSlot(moved)
		}
	}
}

func (s *shard[K, V]) evictRow() uint32 {
	for {
		s.hand = s.hand%s.rowCount + 1
		victim := s.getRow(uint32(s.hand))
		if victim.isReferenced {
			victim.isReferenced = false
			continue
		}
		// A deleted row has no slot, and its key may have been cached again in another row.
		if position, found := s.findRow(victim.key, victim.hash); found == victim {
			s.removeSlot(position)
		}
		return uint32(s.hand)
	}
}
