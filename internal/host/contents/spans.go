package contents

import (
	"encoding/binary"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
)

// span locates a block, which could grow up to limit.
type span struct{ start, end, limit int32 }

func (s span) getCapacity() int { return int(s.limit - s.start) }

const (
	// maxRecentSpans covers the paths to the ends of several collections, where most writes go.
	maxRecentSpans = 40
	// movedSpanCount is how many spans leave a full list at once.
	movedSpanCount = 8
)

// spanIndex maps CIDs to spans. The latest ones are in a short list, because a commit mostly reads the nodes that the
// previous ones wrote, and each access to a large map is a cache miss. The zero value is empty.
type spanIndex struct {
	recent []recentSpan // Oldest first.
	older  map[cid.CID]span
}

type recentSpan struct {
	digestPrefix uint64
	id           cid.CID
	span         span
}

func getDigestPrefix(id cid.CID) uint64 {
	digest := id.Digest()
	return binary.LittleEndian.Uint64(digest[:])
}

// findRecent returns an index into recent, or -1.
func (x *spanIndex) findRecent(id cid.CID) int {
	prefix := getDigestPrefix(id)
	for index := len(x.recent) - 1; index >= 0; index-- {
		if x.recent[index].digestPrefix == prefix && x.recent[index].id == id {
			return index
		}
	}
	return -1
}

func (x *spanIndex) get(id cid.CID) (at span, found bool) {
	if index := x.findRecent(id); index >= 0 {
		return x.recent[index].span, true
	}
	at, found = x.older[id]
	return at, found
}

// add requires that id is absent.
func (x *spanIndex) add(id cid.CID, at span) {
	if len(x.recent) == maxRecentSpans {
		if x.older == nil {
			x.older = make(map[cid.CID]span)
		}
		for _, moved := range x.recent[:movedSpanCount] {
			x.older[moved.id] = moved.span
		}
		x.recent = slices.Delete(x.recent, 0, movedSpanCount)
	}
	x.recent = append(x.recent, recentSpan{getDigestPrefix(id), id, at})
}

// remove returns the span that id had.
func (x *spanIndex) remove(id cid.CID) (at span, found bool) {
	if index := x.findRecent(id); index >= 0 {
		at = x.recent[index].span
		x.recent = slices.Delete(x.recent, index, index+1)
		return at, true
	}
	at, found = x.older[id]
	delete(x.older, id)
	return at, found
}

// updateAll replaces each span by the result of update.
func (x *spanIndex) updateAll(update func(span) span) {
	for id, at := range x.older {
		x.older[id] = update(at)
	}
	for index := range x.recent {
		x.recent[index].span = update(x.recent[index].span)
	}
}

func (x *spanIndex) reset() {
	x.recent = x.recent[:0]
	clear(x.older)
}

func (x *spanIndex) estimateSize() int {
	const listEntryBytes, mapEntryBytes = 56, 80
	return cap(x.recent)*listEntryBytes + len(x.older)*mapEntryBytes
}
