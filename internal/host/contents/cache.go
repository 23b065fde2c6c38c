package contents

import (
	"mumble.social/mumble/internal/cid"
)

// nodeCache maps CIDs to blocks. The blocks share one buffer and the map has no pointers, so the
// garbage collector's work does not grow with the number of nodes. The zero value is empty.
type nodeCache struct {
	// buffer is only appended to or replaced, so a block that get has returned stays valid.
	buffer    []byte
	spans     map[cid.CID]span
	liveBytes int
}

type span struct{ start, end int32 }

// get returns nil if the block is not cached.
func (c *nodeCache) get(id cid.CID) []byte {
	if at, found := c.spans[id]; found {
		return c.buffer[at.start:at.end:at.end]
	}
	return nil
}

func (c *nodeCache) put(id cid.CID, block []byte) {
	if c.spans == nil {
		c.spans = make(map[cid.CID]span)
	}
	c.remove(id)
	if c.liveBytes += len(block); len(c.buffer)+len(block) > cap(c.buffer) {
		c.compact()
	}
	c.spans[id] = c.appendBlock(block)
}

func (c *nodeCache) appendBlock(block []byte) span {
	c.buffer = append(c.buffer, block...)
	return span{start: int32(len(c.buffer) - len(block)), end: int32(len(c.buffer))}
}

func (c *nodeCache) remove(id cid.CID) {
	if at, found := c.spans[id]; found {
		c.liveBytes -= int(at.end - at.start)
		delete(c.spans, id)
	}
}

// compact moves the live blocks to a new buffer, with room for about as many bytes again.
func (c *nodeCache) compact() {
	const minBufferBytes = 4 << 10
	previous := c.buffer
	c.buffer = make([]byte, 0, max(2*c.liveBytes, minBufferBytes))
	for id, at := range c.spans {
		c.spans[id] = c.appendBlock(previous[at.start:at.end])
	}
}

// reset empties the cache and reuses its memory, which invalidates the blocks that get has returned.
func (c *nodeCache) reset() {
	c.buffer, c.liveBytes = c.buffer[:0], 0
	clear(c.spans)
}

func (c *nodeCache) estimateSize() int64 {
	const mapEntryBytes = 80
	return int64(cap(c.buffer) + len(c.spans)*mapEntryBytes)
}
