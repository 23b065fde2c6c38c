package writeback

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"mumble.social/mumble/internal/platform/offheap"
)

const (
	// GroupSize is the number of keys that are searched together.
	GroupSize = 32
	// sharedLevel and those above it have so few nodes that they stay in the processor's cache, and that neighboring
	// keys of a batch mostly have the same position in them.
	sharedLevel = 3
	// usualNodeBytes covers the header, the links and the key of most nodes.
	usualNodeBytes = 64
)

// tower is the links of a bucket or of a node.
type tower struct{ first *atomic.Uint32 }

// getLink requires a level below the tower's height.
func (t tower) getLink(level int) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Add(unsafe.Pointer(t.first), level*linkBytes))
}

func (t *table) getHead(bucket int) tower { return tower{&t.heads[bucket*maxHeight]} }

// splice is the position of a key and a sequence number: at each level, the tower before it, and that level's next node.
// Concurrent insertions can add nodes between the two.
type splice struct {
	key     []byte
	seq     uint32
	bucket  int
	towers  [maxHeight]tower
	targets [maxHeight]uint32
}

// follows reports whether s is later than previous in the same bucket.
func (s *splice) follows(previous *splice) bool {
	return s.bucket == previous.bucket && bytes.Compare(previous.key, s.key) < 0
}

// search returns the last node of bucket that isBefore key and seq, and the next one. Each may be nil, as may position.
func (t *table) search(bucket int, key []byte, seq uint32, position *splice) (previous, next node) {
	return t.descend(t.getHead(bucket), maxHeight-1, 0, key, seq, position)
}

// descend is search in a range of levels, from a tower that is before key and seq.
func (t *table) descend(start tower, topLevel, bottomLevel int, key []byte, seq uint32, position *splice) (previous, next node) {
	var nextID uint32
	for level := topLevel; level >= bottomLevel; level-- {
		for id := start.getLink(level).Load(); id != nextID; id = start.getLink(level).Load() {
			if candidate := t.getNode(nodeID(id)); candidate != nil && candidate.isBefore(key, seq) {
				previous, start = candidate, candidate.getTower()
			} else {
				next, nextID = candidate, id
				break
			}
		}
		if position != nil {
			position.towers[level], position.targets[level] = start, nextID
		}
	}
	return previous, next
}

// searchSharedLevels sets the levels of s from sharedLevel on. After previous, it searches only those whose targets it passes.
// A target is never loaded before the one above it, so no higher target is passed then.
func (t *table) searchSharedLevels(s, previous *splice) {
	if previous == nil || !s.follows(previous) {
		t.descend(t.getHead(s.bucket), maxHeight-1, sharedLevel, s.key, s.seq, s)
		return
	}
	s.towers, s.targets = previous.towers, previous.targets
	var passed node
	level := sharedLevel
	for ; level < maxHeight; level++ {
		next := t.getNode(nodeID(s.targets[level]))
		if next == nil || !next.isBefore(s.key, s.seq) {
			break
		}
		passed = next
	}
	if passed != nil {
		t.descend(passed.getTower(), level-1, sharedLevel, s.key, s.seq, s)
	}
}

// searchLane is a search below sharedLevel, which advances by one comparison at a time.
type searchLane struct {
	*splice
	tower       tower
	level       int32
	candidateID uint32
}

// selectCandidate starts loading the node to compare next, and reports whether there is one.
func (l *searchLane) selectCandidate(t *table) bool {
	for ; l.level >= 0; l.level-- {
		if l.candidateID = l.tower.getLink(int(l.level)).Load(); l.candidateID != l.targets[l.level+1] {
			candidate := t.getNode(nodeID(l.candidateID))
			offheap.PrefetchBytes(candidate[:min(len(candidate), usualNodeBytes)])
			return true
		}
		l.towers[l.level], l.targets[l.level] = l.tower, l.candidateID
	}
	return false
}

// searchGroup completes up to GroupSize splices that have a key and a seq. A search alone waits for each node before
// it knows the next. Here the cache misses of all keys overlap.
func (t *table) searchGroup(splices []splice) {
	for index := range splices {
		splices[index].bucket = t.layout.findBucket(splices[index].key)
		t.getHead(splices[index].bucket).first.Load()
	}
	var laneArray [GroupSize]searchLane
	var previous *splice
	lanes := laneArray[:0]
	for index := range splices {
		s := &splices[index]
		t.searchSharedLevels(s, previous)
		previous = s
		if lane := (searchLane{splice: s, tower: s.towers[sharedLevel], level: sharedLevel - 1}); lane.selectCandidate(t) {
			lanes = append(lanes, lane)
		}
	}
	for len(lanes) > 0 {
		remainingCount := 0
		for index := range lanes {
			lane := &lanes[index]
			if candidate := t.getNode(nodeID(lane.candidateID)); candidate.isBefore(lane.key, lane.seq) {
				lane.tower = candidate.getTower()
			} else {
				lane.towers[lane.level], lane.targets[lane.level] = lane.tower, lane.candidateID
				lane.level--
			}
			if lane.selectCandidate(t) {
				lanes[remainingCount] = *lane
				remainingCount++
			}
		}
		lanes = lanes[:remainingCount]
	}
}
