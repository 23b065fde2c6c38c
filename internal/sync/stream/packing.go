package stream

import (
	"encoding/binary"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/repo"
)

const (
	// packedParameter, set to true, lets the server pack the blocks of each #commit that it does not announce.
	packedParameter = "packed"
	// packedCacheSize covers 60 ms of the peak stream, in at most 10 MiB.
	packedCacheSize = 512
)

// frameID identifies the frame of a commit that is not bulk.
type frameID struct {
	commit cid.CID
	seq    int64 // 0 for a provisional commit, which has been verified.
}

// packedCache lets the sessions at the live end share the work of packing a frame. It is safe for concurrent use.
type packedCache [packedCacheSize]atomic.Pointer[packedFrame]

type packedFrame struct {
	id    frameID
	frame []byte
}

// packFrame returns the packed form of frame, which must not be modified, or frame itself if it has none.
func (c *packedCache) packFrame(id frameID, frame []byte) []byte {
	digest := id.commit.Digest()
	slot := &c[binary.LittleEndian.Uint32(digest[:])%packedCacheSize]
	if cached := slot.Load(); cached != nil && cached.id == id {
		return cached.frame
	}
	packed, ok := repo.AppendPackedFrame(nil, frame)
	if !ok {
		return frame
	}
	slot.Store(&packedFrame{id, packed})
	return packed
}
