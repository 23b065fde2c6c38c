// Package feedhead has the compact form of the newest items of an author feed, which indexers send and query nodes
// keep for every account. See journal/decisions/timeline-index.md. Its functions are pure.
package feedhead

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
)

// A head keeps minItems, and up to maxItems of those within recentMicroseconds of its newest. So its size follows
// the account's rate, as does the account's share of a timeline.
const (
	minItems, maxItems = 4, 48
	recentMicroseconds = int64(6 * time.Hour / time.Microsecond)

	postWords, repostWords = 2, 5
	// MaxWords is the length of the largest Head.
	MaxWords = 1 + maxItems*repostWords
)

// Head has every item of an author feed whose sort time is at least its RestBound, in list order, and no other.
// Its first word is unknownFlag | RestBound<<8 | the number of words that follow. The slice may continue after those.
type Head []uint64

const unknownFlag = 1 << 63

// IsUnknown is that of the account, whose feed may then lack items that it has published.
func (h Head) IsUnknown() bool { return h[0]&unknownFlag != 0 }

// SetUnknown sets the result of IsUnknown.
func (h Head) SetUnknown(isUnknown bool) {
	if h[0] &^= unknownFlag; isUnknown {
		h[0] |= unknownFlag
	}
}

// NewEmpty returns the head of a feed without items, in the memory of buffer.
func NewEmpty(buffer []uint64) Head { return append(buffer[:0], 0) }

// CountWords returns the length of the head.
func (h Head) CountWords() int { return 1 + int(uint8(h[0])) }

// RestBound is above the sort time of every item that the head lacks. It is zero if there is none.
func (h Head) RestBound() int64 { return int64(h[0] &^ unknownFlag >> 8) }

// Items returns the items, newest first.
func (h Head) Items() Items { return Items(h[1:h.CountWords()]) }

// GetNewestBound is above the sort time of every item that the account may have published. It is zero if there is none.
func (h Head) GetNewestBound() int64 {
	if h.IsUnknown() {
		return math.MaxInt64 / 2
	}
	if items := h.Items(); len(items) > 0 {
		return items.SortTime() + 1
	}
	return h.RestBound()
}

// Items is a sequence of items, whose methods describe the first. An item is SortTime<<8 | Flags, its record key and,
// for a repost, the DID and the record key of the post.
type Items []uint64

// SortTime returns that of the first item.
func (i Items) SortTime() int64 { return int64(i[0] >> 8) }

// Flags returns those of the first item.
func (i Items) Flags() bsky.FeedFlags { return bsky.FeedFlags(i[0]) }

func (i Items) isRepost() bool { return i.Flags()&bsky.FeedRepost != 0 }

func (i Items) countWords() int {
	if i.isRepost() {
		return repostWords
	}
	return postWords
}

// Next returns the items after the first.
func (i Items) Next() Items { return i[i.countWords():] }

// AppendPath appends the path of the first item's record.
func (i Items) AppendPath(dst []byte) []byte {
	if i.isRepost() {
		return ids.TID(i[1]).Append(append(dst, bsky.RepostCollection+"/"...))
	}
	return ids.TID(i[1]).Append(append(dst, bsky.PostCollection+"/"...))
}

// AppendRepostedURI appends the URI of the post that the first item reposts, if it is a repost.
func (i Items) AppendRepostedURI(dst []byte) []byte {
	if !i.isRepost() {
		return dst
	}
	dst = ids.PackedPLC(i[2:]).Append(append(dst, "at://"...))
	return ids.TID(i[4]).Append(append(dst, "/"+bsky.PostCollection+"/"...))
}

// compare returns a negative number if the first item of i is listed before that of other. The path of a repost is above that of a post.
func (i Items) compare(other Items) int {
	return cmp.Or(cmp.Compare(other.SortTime(), i.SortTime()), cmp.Compare(other.Flags()&bsky.FeedRepost, i.Flags()&bsky.FeedRepost), cmp.Compare(other[1], i[1]))
}

// parseRecordKey returns the TID of a path in collection.
func parseRecordKey(path, collection string) (recordKey uint64, isTID bool) {
	text, hasCollection := strings.CutPrefix(path, collection)
	if !hasCollection || len(text) != 1+ids.TIDLength || text[0] != '/' {
		return 0, false
	}
	tid, err := ids.ParseTID(text[1:])
	return uint64(tid), err == nil
}

// encodeItem returns nil for an entry with a record key that is no TID, or that reposts a post outside a did:plc.
func encodeItem(buffer *[repostWords]uint64, sortTime int64, path string, value []byte) Items {
	flags, repostedURI := bsky.ParseFeedValue(value)
	buffer[0] = uint64(sortTime)<<8 | uint64(flags)
	var isTID, isPostTID bool
	if flags&bsky.FeedRepost == 0 {
		if buffer[1], isTID = parseRecordKey(path, bsky.PostCollection); !isTID {
			return nil
		}
		return buffer[:postWords]
	}
	did, postPath := bsky.SplitURI(repostedURI)
	packed, isPLC := did.Pack()
	buffer[2], buffer[3] = packed[0], packed[1]
	buffer[1], isTID = parseRecordKey(path, bsky.RepostCollection)
	if buffer[4], isPostTID = parseRecordKey(postPath, bsky.PostCollection); !isTID || !isPostTID || !isPLC {
		return nil
	}
	return buffer[:]
}

// Apply adds or removes an entry of bsky.IndexAuthorFeed, in the memory of h, which must have no words after its own.
func (h Head) Apply(sortTime int64, path string, value []byte, isRemoved bool) Head {
	if sortTime < h.RestBound() {
		return h
	}
	var buffer [repostWords]uint64
	item := encodeItem(&buffer, sortTime, path, value)
	if item == nil {
		return h.trim(sortTime + 1)
	}
	rest := Items(h[1:])
	for len(rest) > 0 && rest.compare(item) < 0 {
		rest = rest.Next()
	}
	start := len(h) - len(rest)
	end := start
	if len(rest) > 0 && rest.compare(item) == 0 {
		end += rest.countWords()
	}
	if isRemoved {
		item = nil
	}
	h = slices.Replace(h, start, end, item...)
	return h.trim(max(h.RestBound(), findExcessBound(Items(h[1:]))))
}

// findExcessBound returns a bound above the items that a head does not keep, or zero.
func findExcessBound(items Items) int64 {
	for itemCount, rest := 0, items; len(rest) > 0; itemCount, rest = itemCount+1, rest.Next() {
		if itemCount == maxItems || itemCount >= minItems && items.SortTime()-rest.SortTime() > recentMicroseconds {
			return rest.SortTime() + 1
		}
	}
	return 0
}

// trim removes the items below restBound, and sets the first word.
func (h Head) trim(restBound int64) Head {
	rest := Items(h[1:])
	for len(rest) > 0 && rest.SortTime() >= restBound {
		rest = rest.Next()
	}
	h = h[:len(h)-len(rest)]
	h[0] = h[0]&unknownFlag | uint64(restBound)<<8 | uint64(len(h)-1)
	return h
}
