package writeback

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"mumble.social/mumble/internal/platform/offheap"
)

const (
	// GroupSize is the number of keys that are searched together.
	GroupSize = 64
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
	current := t.getHead(bucket)
	var nextID uint32
	for level := maxHeight - 1; level >= 0; level-- {
		for id := current.getLink(level).Load(); id != nextID; id = current.getLink(level).Load() {
			if candidate := t.getNode(nodeID(id)); candidate != nil && candidate.isBefore(key, seq) {
				previous, current = candidate, candidate.getTower()
			} else {
				next, nextID = candidate, id
				break
			}
		}
		if position != nil {
			position.towers[level], position.targets[level] = current, nextID
		}
	}
	return previous, next
}

// prefetchSuccessors starts loading the nodes after n at each of its levels, for a scan. A table's nodes are in the order of
// their insertion, so a scan would otherwise wait for each one.
func (t *table) prefetchSuccessors(n node) {
	links := n.getLinks()
	for level := range links {
		t.getNode(nodeID(links[level].Load())).prefetch()
	}
}

// prefetch accepts a nil node.
func (n node) prefetch() { offheap.PrefetchBytes(n[:min(len(n), usualNodeBytes)]) }

// searchLane is a search that advances by one comparison at a time.
type searchLane struct {
	*splice
	tower     tower
	level     int
	candidate node
	// boundID is the first node that is known to follow the position. A node is linked from its lowest level up, so every lower level has it too.
	candidateID, boundID uint32
}

// selectCandidate starts loading the node to compare next, and reports whether there is one.
func (l *searchLane) selectCandidate(t *table) bool {
	for ; l.level >= 0; l.level-- {
		if l.candidateID = l.tower.getLink(l.level).Load(); l.candidateID != l.boundID {
			l.candidate = t.getNode(nodeID(l.candidateID))
			l.candidate.prefetch()
			return true
		}
		l.towers[l.level], l.targets[l.level] = l.tower, l.boundID
	}
	return false
}

// searchGroup completes up to GroupSize splices that have a key and a seq. A search alone waits for each node before
// it knows the next. Here the cache misses of all keys overlap.
func (t *table) searchGroup(splices []splice) {
	var lanes [GroupSize]searchLane
	for index := range splices {
		s := &splices[index]
		s.bucket = t.layout.findBucket(s.key)
		lanes[index] = searchLane{splice: s, tower: t.getHead(s.bucket), level: maxHeight - 1}
		lanes[index].tower.first.Load()
	}
	active := make([]uint8, 0, GroupSize)
	for index := range splices {
		if lanes[index].selectCandidate(t) {
			active = append(active, uint8(index))
		}
	}
	for len(active) > 0 {
		remaining := active[:0]
		for _, index := range active {
			lane := &lanes[index]
			if lane.candidate.isBefore(lane.key, lane.seq) {
				lane.tower = lane.candidate.getTower()
			} else {
				lane.boundID = lane.candidateID
			}
			if lane.selectCandidate(t) {
				remaining = append(remaining, index)
			}
		}
		active = remaining
	}
}
