package cache

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

const (
	blockAlignment = 16
	// A location has 16 bits for a block's offset, and 20 for its segment.
	offsetBits, locationBits = 16, 36
	minSegmentBytes          = 4 << 10
	maxSegmentBytes          = blockAlignment << offsetBits
	// minSegmentIndexes keeps a small cache from reusing an index while a reader is still looking at it.
	minSegmentIndexes = 1 << 13
)

// location names a block of an arena.
type location uint64

// segment is one allocation without pointers. It is never reused, so a string of an evicted cell stays valid.
type segment struct {
	index  int
	memory []byte // Its length is the allocated part.
	// liveBytes is the size of the blocks that have not been freed.
	liveBytes int
}

// arena allocates blocks from the end of its newest segment, and frees memory by the segment. Readers
// use getBlock concurrently with one writer.
type arena struct {
	segmentBytes int
	// starts has the memory of each segment. That at an odd index has one large block, and the others have
	// segmentBytes, so even an outdated location is within bounds.
	starts   []atomic.Pointer[byte]
	segments []*segment // Parallel to starts.
	// queue has the segments, oldest first.
	queue                 []*segment
	open                  *segment
	lastIndex             int
	totalBytes, liveBytes int64
}

func newArena(capacityBytes int64) arena {
	segmentBytes := min(max(capacityBytes/64, minSegmentBytes), maxSegmentBytes)
	indexCount := min(minSegmentIndexes+capacityBytes/segmentBytes*16, 1<<(locationBits-offsetBits))
	return arena{segmentBytes: int(segmentBytes), starts: make([]atomic.Pointer[byte], indexCount), segments: make([]*segment, indexCount)}
}

// getBlock returns nil if the segment has been removed.
func (a *arena) getBlock(at location) unsafe.Pointer {
	start := a.starts[at>>offsetBits].Load()
	if start == nil {
		return nil
	}
	return unsafe.Add(unsafe.Pointer(start), at&(1<<offsetBits-1)*blockAlignment)
}

// allocate returns a zeroed block. byteCount is a multiple of blockAlignment.
func (a *arena) allocate(byteCount int) location {
	owner := a.open
	if byteCount > a.segmentBytes/4 {
		owner = a.addSegment(byteCount, 1)
	} else if owner == nil || len(owner.memory)+byteCount > cap(owner.memory) {
		owner = a.addSegment(a.segmentBytes, 0)
		a.open = owner
	}
	offset := len(owner.memory)
	owner.memory, owner.liveBytes = owner.memory[:offset+byteCount], owner.liveBytes+byteCount
	a.liveBytes += int64(byteCount)
	return owner.getLocation(offset)
}

func (s *segment) getLocation(offset int) location {
	return location(s.index)<<offsetBits | location(offset/blockAlignment)
}

func (a *arena) free(at location, byteCount int) {
	a.segments[at>>offsetBits].liveBytes -= byteCount
	a.liveBytes -= int64(byteCount)
}

func (a *arena) addSegment(byteCount, parity int) *segment {
	for a.lastIndex%2 != parity || a.segments[a.lastIndex] != nil {
		a.lastIndex = (a.lastIndex + 1) % len(a.segments)
	}
	added := &segment{index: a.lastIndex, memory: make([]byte, 0, byteCount)}
	a.segments[added.index], a.queue = added, append(a.queue, added)
	a.starts[added.index].Store(unsafe.SliceData(added.memory))
	a.totalBytes += int64(byteCount)
	a.lastIndex = (a.lastIndex + 1) % len(a.segments)
	return added
}

// removeSegment calls freeBlocks, which may allocate, and then leaves the memory to the garbage collector.
func (a *arena) removeSegment(removed *segment, freeBlocks func()) {
	if a.open == removed {
		a.open = nil
	}
	index := slices.Index(a.queue, removed)
	a.queue = slices.Delete(a.queue, index, index+1)
	freeBlocks()
	a.starts[removed.index].Store(nil)
	a.segments[removed.index] = nil
	a.totalBytes -= int64(cap(removed.memory))
}

// findSparsest returns the segment, other than the open one, with the smallest share of live bytes, or nil.
func (a *arena) findSparsest() (sparsest *segment) {
	for _, candidate := range a.queue {
		if candidate != a.open && (sparsest == nil || candidate.liveBytes*cap(sparsest.memory) < sparsest.liveBytes*cap(candidate.memory)) {
			sparsest = candidate
		}
	}
	return sparsest
}
