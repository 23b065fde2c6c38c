// Package seenset implements the extension "seenSet", which names the notifications that existed when a viewer last read them.
// A notification has the time of its record, so a delayed one can precede "seenAt" without having been seen.
package seenset

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// PageLength is the number of notifications that a view names.
	PageLength = 100
	// maxHashCount leaves room for the hashes of earlier sets.
	maxHashCount = 2 * PageLength
	timeBytes    = 8
	hashBytes    = 6
)

type hash [hashBytes]byte

func hashURI(uri string) hash {
	return hash(binary.BigEndian.AppendUint64(nil, xxhash.Sum64String(uri)))
}

// Set is a time, and the hashes of the URIs of later notifications.
type Set struct {
	// AllSeenUntil is the last sort time, in microseconds, that is in the set whatever its URI.
	AllSeenUntil int64
	hashes       []hash
}

// GetLastSortTime returns the last microsecond that seenAt covers. Clients see times in milliseconds.
func GetLastSortTime(seenAt time.Time) int64 { return seenAt.UnixMilli()*1000 + 999 }

// Parse returns the part of text that applies up to the time seenAt. An empty or malformed text stands for all notifications.
func Parse(text string, seenAt int64) Set {
	set := Set{AllSeenUntil: seenAt}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if size := len(data) - timeBytes; err == nil && size >= 0 && size%hashBytes == 0 && size <= maxHashCount*hashBytes {
		set.AllSeenUntil = min(seenAt, int64(binary.BigEndian.Uint64(data)))
		for chunk := range slices.Chunk(data[timeBytes:], hashBytes) {
			set.hashes = append(set.hashes, hash(chunk))
		}
	}
	return set
}

// AddURI adds a notification that is older than those in the set.
func (s *Set) AddURI(uri string) { s.hashes = append(s.hashes, hashURI(uri)) }

// ContainsURI ignores AllSeenUntil.
func (s Set) ContainsURI(uri string) bool { return slices.Contains(s.hashes, hashURI(uri)) }

// Merge returns the union of both sets. If that is too large, it omits the last hashes of earlier.
func (s Set) Merge(earlier Set) Set {
	merged := Set{max(s.AllSeenUntil, earlier.AllSeenUntil), slices.Clone(s.hashes)}
	for _, value := range earlier.hashes {
		if len(merged.hashes) < maxHashCount && !slices.Contains(s.hashes, value) {
			merged.hashes = append(merged.hashes, value)
		}
	}
	return merged
}

// String returns the text that Parse reads.
func (s Set) String() string {
	data := binary.BigEndian.AppendUint64(nil, uint64(s.AllSeenUntil))
	for _, value := range s.hashes {
		data = append(data, value[:]...)
	}
	return base64.RawURLEncoding.EncodeToString(data)
}
