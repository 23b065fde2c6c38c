package endpoint

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// A notification has the time of its record, so a delayed one can precede "seenAt" without having been seen.
// The extension "seenSet" names the newest notifications that existed when the viewer last read them. It is
// a sort time, followed by the hash of the URI of each notification above that time.
const (
	seenSetLength    = 100
	seenSetTimeBytes = 8
	seenHashBytes    = 6
)

type seenHash [seenHashBytes]byte

func hashNotification(item *cache.Item) seenHash {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], xxhash.Sum64String(item.URI()))
	return seenHash(encoded[:])
}

// readState says which notifications the viewer has read.
type readState struct {
	seenAt int64 // No later sort time is read. It is -1 if none is.
	// allReadUntil is the last sort time that is read whether or not it is in hashes.
	allReadUntil int64
	hashes       []seenHash
}

func (s *readState) isRead(item *cache.Item) bool {
	return item.SortTime <= s.allReadUntil || item.SortTime <= s.seenAt && slices.Contains(s.hashes, hashNotification(item))
}

// parseReadState parses "seenAt" and "seenSet". It ignores a malformed set, because a host repeats it in every read.
func (c *Call) parseReadState() (state readState, err error) {
	text := c.Params.Get("seenAt")
	if text == "" {
		return readState{seenAt: -1, allReadUntil: -1}, nil
	}
	seenAt, err := syntax.ParseDatetimeTime(text)
	if err != nil {
		return state, xrpc.InvalidRequest("parameter \"seenAt\" is %.64q, expected a datetime", text)
	}
	state.seenAt, state.allReadUntil = seenAt.UnixMilli()*1000+999, math.MaxInt64 // Clients see times in milliseconds.
	set, err := base64.RawURLEncoding.DecodeString(c.Params.Get("seenSet"))
	if hashBytes := len(set) - seenSetTimeBytes; err == nil && hashBytes >= 0 && hashBytes%seenHashBytes == 0 && hashBytes <= seenSetLength*seenHashBytes {
		state.allReadUntil = int64(binary.BigEndian.Uint64(set))
		for hash := range slices.Chunk(set[seenSetTimeBytes:], seenHashBytes) {
			state.hashes = append(state.hashes, seenHash(hash))
		}
	}
	state.allReadUntil = min(state.allReadUntil, state.seenAt)
	return state, nil
}

// appendSeenSet appends the member "seenSet" and a comma. The set includes the notifications that are hidden now.
func (c *Call) appendSeenSet() {
	var merger cache.Merger
	merger.Reset(c.Reader, viewstate.Position{})
	c.addNotificationLists(&merger)
	set, allReadUntil := make([]byte, seenSetTimeBytes, seenSetTimeBytes+seenSetLength*seenHashBytes), int64(-1)
	last := c.VisitItems(&merger, seenSetLength, func(item *cache.Item) bool {
		hash := hashNotification(item)
		set = append(set, hash[:]...)
		return true
	})
	if last != nil {
		allReadUntil = last.SortTime
	}
	binary.BigEndian.PutUint64(set, uint64(allReadUntil))
	c.AppendIdentifier(`"seenSet":`, base64.RawURLEncoding.EncodeToString(set))
	c.Append(",")
}
