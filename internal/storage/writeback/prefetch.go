package writeback

import (
	"math"
	"sync/atomic"

	"mumble.social/mumble/internal/platform/offheap"
)

// PrefetchCount is the number of keys whose searches are prefetched together.
const PrefetchCount = 32

// usualNodeBytes covers the header, the links and the key of most nodes.
const usualNodeBytes = 64

// searchLane is a search that advances by one comparison at a time.
type searchLane struct {
	key         []byte
	links       []atomic.Uint32
	level       int
	boundID     uint32 // The first node that is known not to be before key.
	candidateID uint32
	candidate   node
}

// selectCandidate starts loading the node to compare next, and reports whether there is one.
func (l *searchLane) selectCandidate(t *table) bool {
	for ; l.level >= 0; l.level-- {
		if id := l.links[l.level].Load(); id != l.boundID && id != 0 {
			l.candidate, l.candidateID = t.getNode(nodeID(id)), id
			offheap.PrefetchBytes(l.candidate[:min(len(l.candidate), usualNodeBytes)])
			return true
		}
	}
	return false
}

// prefetchSearches loads the nodes that searches of up to PrefetchCount keys will compare. A search alone waits for each node
// before it knows the next. Here the cache misses of all keys overlap. It has no effect on any result.
func (t *table) prefetchSearches(keys [][]byte) {
	var laneArray [PrefetchCount]searchLane
	for index, key := range keys {
		laneArray[index] = searchLane{key: key, links: t.heads[t.layout.findBucket(key)*maxHeight:][:maxHeight], level: maxHeight - 1}
	}
	lanes := laneArray[:len(keys)]
	for index := range lanes {
		lanes[index].links[0].Load()
	}
	for len(lanes) > 0 {
		for index := 0; index < len(lanes); {
			if lane := &lanes[index]; lane.selectCandidate(t) {
				index++
			} else {
				*lane, lanes = lanes[len(lanes)-1], lanes[:len(lanes)-1]
			}
		}
		for index := range lanes {
			if lane := &lanes[index]; lane.candidate.isBefore(lane.key, math.MaxUint32) {
				lane.links = lane.candidate.getLinks()
			} else {
				lane.boundID, lane.level = lane.candidateID, lane.level-1
			}
		}
	}
}

// KeyPrefetcher is an Iterator or a Batch.
type KeyPrefetcher interface {
	// PrefetchKeys speeds up the next calls of Get, with up to PrefetchCount keys.
	PrefetchKeys(keys [][]byte)
}

// PrefetchKeys implements KeyPrefetcher.
func (it *Iterator) PrefetchKeys(keys [][]byte) { prefetchLayers(it.layers, keys) }

// PrefetchKeys implements KeyPrefetcher. The next Get reports an error.
func (b *Batch) PrefetchKeys(keys [][]byte) {
	if b.openCommitted() == nil {
		prefetchLayers(b.committed.layers[:b.committed.layerCount], keys)
	}
}

func prefetchLayers(layers []layer, keys [][]byte) {
	for _, l := range layers {
		l.table.prefetchSearches(keys)
	}
}
