package cache

import (
	"slices"
	"sync"
	"sync/atomic"
)

// kind selects a slab.
type kind uint8

const (
	kindActor kind = iota
	kindHandle
	kindPost
	kindRecord
	kindList
	kindCount
	kindEdges
	kindLookup
	kindLimit
)

const (
	// clockPhases is the number of steps in which the eviction hand sweeps every slab once.
	clockPhases = 4096
	// maxEvictionBytes bounds what one eviction frees below the capacity, and thus its duration.
	maxEvictionBytes = 4 << 20
)

// store holds the cells. locate and getCell require a read lock or generation.writeMu, and the
// methods that modify it require the latter.
type store struct {
	// A reader holds one of the two read locks. A writer that modifies or frees cells excludes long
	// reads first, so short reads continue while it waits.
	longLock longReadLock
	shortMu  sync.RWMutex

	directory directory
	actors    slab[Actor]
	handles   slab[handleCell]
	posts     slab[Post]
	records   slab[Record]
	lists     slab[List]
	counts    slab[countCell]
	edges     slab[edgeSet]
	lookups   slab[lookupCell]
	slabs     [kindLimit]anySlab

	capacityBytes int64
	usedBytes     atomic.Int64
	clockPhase    uint64
}

func newStore(capacityBytes int64) *store {
	s := &store{capacityBytes: capacityBytes}
	s.slabs = [...]anySlab{&s.actors, &s.handles, &s.posts, &s.records, &s.lists, &s.counts, &s.edges, &s.lookups}
	return s
}

// excludeReaders requires that the long reads are already excluded.
func (s *store) excludeReaders() { s.shortMu.Lock() }

func (s *store) admitReaders() { s.shortMu.Unlock() }

func (s *store) getCell(at location) (*header, cell) { return s.slabs[at.kind()].getCell(at.index()) }

func (s *store) locate(key Key) (at location, isFound bool) {
	isFound = s.directory.find(key, func(candidate location) bool {
		at = candidate
		header, _ := s.getCell(candidate)
		return header.tag.Load() == key.low && header.high == key.high
	})
	return at, isFound
}

// locateAll returns the locations of those keys that are cached, each once.
func (s *store) locateAll(keys []Key) (locations []location) {
	for _, key := range keys {
		if at, isCached := s.locate(key); isCached {
			locations = append(locations, at)
		}
	}
	slices.Sort(locations)
	return slices.Compact(locations)
}

// insert publishes a cell that is up to date with every feed. Readers need not be excluded,
// because the cell belongs to the state that they already see.
func (s *store) insert(key Key, value cell, isReferenced bool) {
	at, exists := s.locate(key)
	if list, isList := value.(*List); isList && !list.head.after.IsZero() {
		if exists {
			_, owner := s.getCell(at)
			owner.(*List).addTail(&list.head)
			s.updateCharge(at)
		}
		return
	}
	if exists {
		return
	}
	at = newLocation(value.kind(), s.slabs[value.kind()].insert(value))
	header, _ := s.getCell(at)
	header.high, header.charge = key.high, 0
	s.updateCharge(at)
	if header.referenced.Store(0); isReferenced {
		header.referenced.Store(allReferences)
	}
	header.tag.Store(key.low)
	s.directory.add(key, at)
}

// updateCharge accounts for the current size of a cell.
func (s *store) updateCharge(at location) {
	header, value := s.getCell(at)
	charge := int32(s.slabs[at.kind()].getSlotBytes() + directoryEntryBytes + value.countBytes())
	s.usedBytes.Add(int64(charge - header.charge))
	header.charge = charge
}

func (s *store) isAboveCapacity() bool { return s.usedBytes.Load() > s.capacityBytes }

// evictExcess brings the store below its capacity, and returns the number of cells evicted. Long
// reads must be excluded.
func (s *store) evictExcess() int {
	if !s.isAboveCapacity() {
		return 0
	}
	targetBytes := s.capacityBytes - min(s.capacityBytes/32, maxEvictionBytes)
	var victims []location
	// Readers can set the referenced flags as fast as the hand clears them, so the second
	// revolution ignores the flags.
	for step := 0; s.usedBytes.Load() > targetBytes; step++ {
		victims = s.advanceClock(victims, step < clockPhases)
	}
	s.releaseSlots(victims)
	return len(victims)
}

// unpublish hides a cell from later lookups. The caller must then call releaseSlots.
func (s *store) unpublish(at location) {
	header, _ := s.getCell(at)
	s.directory.remove(Key{header.tag.Swap(0), header.high}, at)
	s.usedBytes.Add(-int64(header.charge))
}

// releaseSlots waits for the readers that may still hold the unpublished victims, and makes their
// slots reusable. Long reads must be excluded.
func (s *store) releaseSlots(victims []location) {
	s.excludeReaders()
	s.admitReaders()
	for _, victim := range victims {
		s.slabs[victim.kind()].release(victim.index())
	}
}

// advanceClock sweeps the same fraction of every slab, and unpublishes the cells that it evicts.
func (s *store) advanceClock(victims []location, spareReferenced bool) []location {
	phase := s.clockPhase
	s.clockPhase = (phase + 1) % clockPhases
	for slabKind, slab := range s.slabs {
		slotCount := uint64(slab.countSlots())
		for index := slotCount * phase / clockPhases; index < slotCount*(phase+1)/clockPhases; index++ {
			header, _ := slab.getCell(uint32(index))
			if header.tag.Load() == 0 || (header.takeReference(clockReference) && spareReferenced) {
				continue
			}
			at := newLocation(kind(slabKind), uint32(index))
			s.unpublish(at)
			victims = append(victims, at)
		}
	}
	return victims
}
