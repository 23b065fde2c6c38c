package writeback

import (
	"bytes"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/storage/store"
)

// maxHeight makes the links of a bucket half a cache line. Each level has a quarter of the nodes of the one below.
const maxHeight = 8

// table is an ordered set of row versions and range deletions, to which nothing is ever done but insertion. Each bucket
// is a skip list. It is safe for concurrent use, except that concurrent insertions must concern different keys.
type table struct {
	arena
	layout   bucketLayout
	heads    []atomic.Uint32 // maxHeight links for each bucket.
	occupied bucketSet
	// publishedSeq is the last write that readers may see. The first is 1.
	publishedSeq atomic.Uint32

	rangeMutex sync.Mutex
	ranges     atomic.Pointer[[]rangeDeletion]
}

// rangeDeletion hides the keys in [start, end) that were written before seq, in its table or below it.
type rangeDeletion struct {
	start, end []byte
	seq        uint32
}

func newTable(layout bucketLayout) *table {
	bucketCount := layout.countBuckets()
	return &table{layout: layout, heads: make([]atomic.Uint32, bucketCount*maxHeight), occupied: make(bucketSet, bucketCount/64+1)}
}

// splice is a position in a bucket: at each level, the links of the node before it, and the target of that level's link.
// A target is never loaded before the one above it, so the targets do not descend from level to level.
type splice struct {
	bucket  int
	key     []byte // The position follows the newest version of this key. It is nil before the first search.
	links   [maxHeight][]atomic.Uint32
	targets [maxHeight]uint32
}

// search returns the last node of bucket that isBefore key and seq, and the next one. Each may be nil, as may position.
func (t *table) search(bucket int, key []byte, seq uint32, position *splice) (previous, next node) {
	return t.descend(t.heads[bucket*maxHeight:][:maxHeight], maxHeight-1, key, seq, position)
}

// descend is search from the links of a node that isBefore key and seq, in the levels up to topLevel.
func (t *table) descend(links []atomic.Uint32, topLevel int, key []byte, seq uint32, position *splice) (previous, next node) {
	var nextID uint32
	for level := topLevel; level >= 0; level-- {
		for id := links[level].Load(); id != nextID; id = links[level].Load() {
			if candidate := t.getNode(nodeID(id)); candidate != nil && candidate.isBefore(key, seq) {
				previous, links = candidate, candidate.getLinks()
			} else {
				next, nextID = candidate, id
				break
			}
		}
		if position != nil {
			position.links[level], position.targets[level] = links, nextID
		}
	}
	return previous, next
}

// advance moves position to key and seq, and returns the next node. For a higher key of the same bucket, it searches only
// the levels whose targets it passes. The result may skip nodes that were inserted after position was found.
func (t *table) advance(position *splice, key []byte, seq uint32) (next node) {
	if bucket := t.layout.findBucket(key); bucket != position.bucket || position.key == nil || bytes.Compare(position.key, key) >= 0 {
		position.bucket = bucket
		_, next = t.search(bucket, key, seq, position)
		return next
	}
	passedCount := 0
	for ; passedCount < maxHeight; passedCount++ {
		if next = t.getNode(nodeID(position.targets[passedCount])); next == nil || !next.isBefore(key, seq) {
			break
		}
	}
	if passedCount > 0 {
		_, next = t.descend(t.getNode(nodeID(position.targets[passedCount-1])).getLinks(), passedCount-1, key, seq, position)
	}
	return next
}

// findVersion returns the newest node of key up to seq, or nil.
func (t *table) findVersion(key []byte, seq uint32) node {
	if bucket := t.layout.findBucket(key); t.occupied.contains(bucket) {
		if _, next := t.search(bucket, key, seq, nil); next.hasKey(key) {
			return next
		}
	}
	return nil
}

func (t *table) listRanges() []rangeDeletion {
	if ranges := t.ranges.Load(); ranges != nil {
		return *ranges
	}
	return nil
}

// findRange returns the newest deletion up to seq that contains key, or nil.
func (t *table) findRange(key []byte, seq uint32) (newest *rangeDeletion) {
	ranges := t.listRanges()
	for index := range ranges {
		candidate := &ranges[index]
		if bytes.Compare(candidate.start, key) <= 0 && bytes.Compare(key, candidate.end) < 0 && candidate.seq <= seq && (newest == nil || newest.seq < candidate.seq) {
			newest = candidate
		}
	}
	return newest
}

// insertWrites gives the writes of batch from index start on the sequence numbers from firstSeq on.
func (t *table) insertWrites(batch *Batch, start int, firstSeq uint32) error {
	nodes := t.acquireAllocator()
	defer nodes.release()
	var position splice
	for index := start; index < len(batch.writes); index++ {
		if (index-start)%PrefetchCount == 0 {
			t.prefetchInsertions(batch, index)
		}
		kind, key, value := batch.getWrite(index)
		if seq := firstSeq + uint32(index-start); kind == kindDeleteRange {
			t.insertRange(rangeDeletion{bytes.Clone(key), bytes.Clone(value), seq})
		} else if err := t.insertRow(nodes, &position, kind, seq, key, value); err != nil {
			return err
		}
	}
	return nil
}

// prefetchInsertions loads what the insertions of the next writes of batch compare.
func (t *table) prefetchInsertions(batch *Batch, start int) {
	var keys [PrefetchCount][]byte
	count := min(PrefetchCount, len(batch.writes)-start)
	for index := range count {
		_, keys[index], _ = batch.getWrite(start + index)
	}
	t.prefetchSearches(keys[:count])
}

func (t *table) insertRange(deletion rangeDeletion) {
	t.rangeMutex.Lock()
	defer t.rangeMutex.Unlock()
	t.ranges.Store(new(append(t.listRanges(), deletion)))
}

// insertRow adds a counter's delta to the table's previous version, so that a read needs one node of each table. position is
// that of the batch's previous row. No concurrent insertion has this key, so advance does not skip a version of it.
func (t *table) insertRow(nodes *allocator, position *splice, kind writeKind, seq uint32, key, value []byte) (err error) {
	next := t.advance(position, key, seq)
	bucket := position.bucket
	if kind == kindMerge {
		var sum resolution
		if sum.delta, err = store.ParseCounter(value); err != nil {
			return err
		}
		if sum.hasDelta = true; !next.hasKey(key) {
			next = nil
		}
		if err := sum.addTable(next, t.findRange(key, seq)); err != nil {
			return err
		}
		var buffer [maxCounterBytes]byte
		if value, err = sum.appendCounter(buffer[:0]); err != nil {
			return err
		} else if sum.isFinal {
			kind = kindSet
		}
	}
	height := min(1+bits.TrailingZeros32(rand.Uint32())/2, maxHeight)
	id, added := nodes.newNode(kind, seq, height, key, value)
	links := added.getLinks()
	for level := 0; level < height; {
		if links[level].Store(position.targets[level]); position.links[level][level].CompareAndSwap(position.targets[level], uint32(id)) {
			level++
		} else {
			t.search(bucket, key, seq, position)
		}
	}
	for level := height - 1; level >= 0; level-- {
		position.links[level], position.targets[level] = links, links[level].Load()
	}
	position.key = added.getKey()
	if !t.occupied.contains(bucket) {
		t.occupied.add(bucket)
	}
	return nil
}

// layer is the writes of a table up to seq.
type layer struct {
	table *table
	seq   uint32
}

// cursor is at the newest version of one key in a layer.
type cursor struct {
	layer
	node                            node // Nil outside of the bounds.
	bucket, firstBucket, lastBucket int
}

func (c *cursor) setBounds(lower, upper []byte) {
	c.node, c.firstBucket, c.lastBucket = nil, c.table.layout.findBucket(lower), c.table.layout.findBucket(upper)
}

// seekGE moves to the first key in [key, upper).
func (c *cursor) seekGE(key, upper []byte) {
	if c.bucket, c.node = c.table.layout.findBucket(key), nil; c.table.occupied.contains(c.bucket) {
		_, c.node = c.table.search(c.bucket, key, c.seq, nil)
	}
	c.skipUnpublished(upper)
}

// next moves to the following key below upper.
func (c *cursor) next(upper []byte) {
	key := c.node.getKey()
	if c.node = c.table.getNode(nodeID(c.node.getLinks()[0].Load())); c.node.hasKey(key) {
		_, c.node = c.table.search(c.bucket, key, 0, nil)
	}
	c.skipUnpublished(upper)
}

func (c *cursor) skipUnpublished(upper []byte) {
	for {
		switch {
		case c.node == nil:
			if c.bucket = c.table.occupied.findFirst(c.bucket+1, c.lastBucket); c.bucket < 0 {
				return
			}
			c.node = c.table.getNode(nodeID(c.table.heads[c.bucket*maxHeight].Load()))
		case c.bucket >= c.lastBucket && bytes.Compare(c.node.getKey(), upper) >= 0:
			c.node = nil
			return
		case c.node.getSeq() > c.seq:
			_, c.node = c.table.search(c.bucket, c.node.getKey(), c.seq, nil)
		default:
			return
		}
	}
}

// seekLT moves to the last key in [lower, key).
func (c *cursor) seekLT(lower, key []byte) {
	c.node = nil
	for c.bucket = c.table.layout.findBucket(key); ; {
		if c.bucket = c.table.occupied.findLast(c.firstBucket, c.bucket); c.bucket < 0 {
			return
		}
		previous, _ := c.table.search(c.bucket, key, math.MaxUint32, nil)
		if previous == nil {
			c.bucket--
			continue
		}
		if key = previous.getKey(); bytes.Compare(key, lower) < 0 {
			return
		}
		if _, newest := c.table.search(c.bucket, key, c.seq, nil); newest.hasKey(key) {
			c.node = newest
			return
		}
	}
}
