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
	var group [GroupSize]splice
	for groupStart := start; groupStart < len(batch.writes); groupStart += GroupSize {
		splices := group[:min(GroupSize, len(batch.writes)-groupStart)]
		for index := range splices {
			_, splices[index].key, _ = batch.getWrite(groupStart + index)
			splices[index].seq = firstSeq + uint32(groupStart+index-start)
		}
		t.searchGroup(splices)
		var previous *splice
		for index := range splices {
			position := &splices[index]
			kind, key, value := batch.getWrite(groupStart + index)
			if kind == kindDeleteRange {
				t.insertRange(rangeDeletion{bytes.Clone(key), bytes.Clone(value), position.seq})
				continue
			}
			t.refreshSplice(position, previous)
			if err := t.insertRow(nodes, position, kind, value); err != nil {
				return err
			}
			previous = position
		}
	}
	return nil
}

// refreshSplice makes the lowest target of s current, after the insertions that followed its search. previous, which may
// be nil, is just after the last of those.
func (t *table) refreshSplice(s, previous *splice) {
	if previous != nil && s.follows(previous) {
		for level := range maxHeight {
			if s.targets[level] == previous.targets[level] {
				s.towers[level] = previous.towers[level]
			}
		}
	}
	if s.towers[0].first.Load() != s.targets[0] {
		t.search(s.bucket, s.key, s.seq, s)
	}
}

func (t *table) insertRange(deletion rangeDeletion) {
	t.rangeMutex.Lock()
	defer t.rangeMutex.Unlock()
	t.ranges.Store(new(append(t.listRanges(), deletion)))
}

// insertRow adds a counter's delta to the table's previous version, so that a read needs one node of each table.
// No concurrent insertion has this key, so position stays just before that version. Afterwards it follows the new one.
func (t *table) insertRow(nodes *allocator, position *splice, kind writeKind, value []byte) (err error) {
	key, seq, bucket := position.key, position.seq, position.bucket
	if kind == kindMerge {
		var sum resolution
		if sum.delta, err = store.ParseCounter(value); err != nil {
			return err
		}
		next := t.getNode(nodeID(position.targets[0]))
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
		if links[level].Store(position.targets[level]); position.towers[level].getLink(level).CompareAndSwap(position.targets[level], uint32(id)) {
			level++
		} else {
			t.search(bucket, key, seq, position)
		}
	}
	for level := range height {
		position.towers[level], position.targets[level] = added.getTower(), links[level].Load()
	}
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
