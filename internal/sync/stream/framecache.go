package stream

import (
	"encoding/binary"
	"sync"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
)

const (
	// packedParameter, set to true, lets the server pack the blocks of each #commit that it does not announce.
	packedParameter = "packed"
	// packedCacheSize covers 60 ms of the peak stream, in at most 10 MiB.
	packedCacheSize = 512
	// summaryCacheSize is also the number of events by which a session that uses the cache may be behind.
	summaryCacheSize = 4096
)

// frameID identifies the frame of a commit that is not bulk.
type frameID struct {
	commit cid.CID
	seq    int64 // 0 for a provisional commit, which has been verified.
}

// frameCache lets the sessions at the live end share the work of reading and packing a frame. They wake together, so each
// holds the mutex for a whole batch, or all would miss the same frames. The methods also accept nil, which caches nothing.
type frameCache struct {
	mutex     sync.Mutex
	packed    [packedCacheSize]packedFrame
	summaries [summaryCacheSize]firehose.Summary // Only results of peekAnnounceable that are commits.
}

type packedFrame struct {
	id    frameID
	frame []byte
}

func (c *frameCache) lock() {
	if c != nil {
		c.mutex.Lock()
	}
}

func (c *frameCache) unlock() {
	if c != nil {
		c.mutex.Unlock()
	}
}

// peekEvent is peekAnnounceable for the frame of the log's event with seq.
func (c *frameCache) peekEvent(seq int64, frame []byte) (summary firehose.Summary, isCommit bool) {
	if c == nil {
		return peekAnnounceable(frame)
	}
	cached := &c.summaries[seq%summaryCacheSize]
	if cached.Seq == seq {
		return *cached, true
	}
	if summary, isCommit = peekAnnounceable(frame); isCommit && summary.Seq == seq {
		*cached = summary
	}
	return summary, isCommit
}

// packFrame returns the packed form of frame, which must not be modified, or frame itself if it has none.
func (c *frameCache) packFrame(id frameID, frame []byte) []byte {
	cached := &packedFrame{}
	if c != nil {
		digest := id.commit.Digest()
		cached = &c.packed[binary.LittleEndian.Uint32(digest[:])%packedCacheSize]
	}
	if cached.frame == nil || cached.id != id {
		packed, ok := repo.AppendPackedFrame(nil, frame)
		if !ok {
			return frame
		}
		*cached = packedFrame{id, packed}
	}
	return cached.frame
}
