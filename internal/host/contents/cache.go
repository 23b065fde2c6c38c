package contents

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/mst"
)

// nodeCache maps CIDs to blocks. The blocks share one buffer and the index has no pointers, so the
// garbage collector's work does not grow with the number of nodes. The zero value is empty.
type nodeCache struct {
	// A block that get has returned stays valid until replace or reset.
	buffer    []byte
	spans     cid.Map[span]
	liveBytes int
}

// span locates a block, which could grow up to limit.
type span struct{ start, end, limit int32 }

func (s span) getCapacity() int { return int(s.limit - s.start) }

// get returns nil if the block is not cached.
func (c *nodeCache) get(id cid.CID) []byte {
	if at, found := c.spans.Get(id); found {
		return c.buffer[at.start:at.end:at.end]
	}
	return nil
}

func (c *nodeCache) put(id cid.CID, block []byte) {
	c.remove(id)
	if c.liveBytes += len(block); len(c.buffer)+len(block) > cap(c.buffer) {
		c.compact()
	}
	c.spans.Put(id, c.appendBlock(block))
}

func (c *nodeCache) appendBlock(block []byte) span {
	c.buffer = append(c.buffer, block...)
	return span{start: int32(len(c.buffer) - len(block)), end: int32(len(c.buffer)), limit: int32(len(c.buffer))}
}

// replace applies the changes of a commit, whose added nodes were not in the tree and so are not cached. Most of them
// are no larger than a removed one, whose memory they take.
func (c *nodeCache) replace(changes mst.Changes) {
	free := make([]span, 0, typicalDepth)
	for _, id := range changes.Removed {
		if at, found := c.remove(id); found {
			free = append(free, at)
		}
	}
	slices.SortFunc(free, func(a, b span) int { return cmp.Compare(a.getCapacity(), b.getCapacity()) })
	appended := make([]int, 0, typicalDepth) // Appending can move every block, so it comes last.
	for nodeIndex, node := range changes.Added {
		index, _ := slices.BinarySearchFunc(free, len(node.Data), func(at span, length int) int { return cmp.Compare(at.getCapacity(), length) })
		if index == len(free) {
			appended = append(appended, nodeIndex)
			continue
		}
		at := free[index]
		free = slices.Delete(free, index, index+1)
		at.end = at.start + int32(copy(c.buffer[at.start:], node.Data))
		c.spans.Put(node.CID, at)
		c.liveBytes += len(node.Data)
	}
	for _, nodeIndex := range appended {
		c.put(changes.Added[nodeIndex].CID, changes.Added[nodeIndex].Data)
	}
}

// remove returns the span that the block had.
func (c *nodeCache) remove(id cid.CID) (at span, found bool) {
	at, found = c.spans.Delete(id)
	c.liveBytes -= int(at.end - at.start)
	return at, found
}

// compact moves the live blocks to a new buffer, with room for half as many bytes again.
func (c *nodeCache) compact() {
	const minBufferBytes = 1 << 10
	previous := c.buffer
	c.buffer = make([]byte, 0, max(c.liveBytes*3/2, minBufferBytes))
	for at := range c.spans.Values() {
		*at = c.appendBlock(previous[at.start:at.end])
	}
}

// reset empties the cache and reuses its memory, which invalidates the blocks that get has returned.
func (c *nodeCache) reset() {
	c.buffer, c.liveBytes = c.buffer[:0], 0
	c.spans.Reset(typicalDepth)
}

func (c *nodeCache) estimateSize() int64 { return int64(cap(c.buffer) + c.spans.SizeBytes()) }
