// Package sharedgzip compresses responses, and reuses the work for the segments that several of them
// have in common. DEFLATE streams that were compressed independently can be concatenated.
//
// A segment is cached under the hash of its content, so no entry can be stale, and what differs
// between two viewers is never shared. See journal/decisions/response-compression.md. An Encoder is safe for
// concurrent use.
package sharedgzip

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/view/query/jsondeflate"
)

const (
	// gzipHeader has no name, no time and an unknown operating system (RFC 1952).
	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	// finalBlock is an empty block that ends a DEFLATE stream (RFC 1951).
	finalBlock = "\x03\x00"
	// entryBytes estimates the memory of a cached segment, apart from its data.
	entryBytes = 150
	// recentSegmentCount is about how many other segments may occur between two equal ones that are shared.
	recentSegmentCount = 1 << 14
)

// segmentKey cannot be made to collide, because the seed of hash never leaves the process.
type segmentKey struct {
	hash     uint64
	checksum uint32
}

// Encoder holds the compressed segments.
type Encoder struct {
	seed     maphash.Seed
	segments *otter.Cache[segmentKey, []byte]
	// recentChecksums keeps a segment that occurs once from being hashed, compressed alone and cached.
	recentChecksums [recentSegmentCount]atomic.Uint32
}

// NewEncoder returns an Encoder that keeps at most capacityBytes.
func NewEncoder(capacityBytes int64) *Encoder {
	return &Encoder{seed: maphash.MakeSeed(), segments: otter.Must(&otter.Options[segmentKey, []byte]{
		MaximumWeight: uint64(capacityBytes),
		Weigher:       func(_ segmentKey, deflated []byte) uint32 { return uint32(entryBytes + cap(deflated)) },
	})}
}

type stream struct{ output []byte }

var streamPool = sync.Pool{New: func() any { return new(stream) }}

// deflate appends blocks that refer to no earlier data and end at a byte boundary, and returns them.
func (s *stream) deflate(data []byte) []byte {
	start := len(s.output)
	if len(data) > 0 {
		s.output = jsondeflate.AppendBlocks(s.output, data)
	}
	return s.output[start:]
}

// CompressInPlace replaces the contents of body with their gzip encoding. segmentEnds are ascending
// offsets that divide body into segments. Adjacent segments that are not shared are compressed together.
func (e *Encoder) CompressInPlace(body []byte, segmentEnds []int) []byte {
	s := streamPool.Get().(*stream)
	defer streamPool.Put(s)
	s.output = append(s.output[:0], gzipHeader...)
	var checksum uint32
	encodedLength, start := 0, 0
	for index := range len(segmentEnds) + 1 {
		end := len(body)
		if index < len(segmentEnds) {
			end = segmentEnds[index]
		}
		checksum = crc32.ChecksumIEEE(body[start:end])
		if recent := &e.recentChecksums[checksum%recentSegmentCount]; recent.Load() != checksum {
			recent.Store(checksum)
		} else {
			s.deflate(body[encodedLength:start])
			e.writeSharedSegment(s, body[start:end], checksum)
			encodedLength = end
		}
		start = end
	}
	s.deflate(body[encodedLength:])
	if len(segmentEnds) > 0 {
		checksum = crc32.ChecksumIEEE(body)
	}
	encoded := append(append(body[:0], s.output...), finalBlock...)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, checksum), uint32(len(body)))
}

func (e *Encoder) writeSharedSegment(s *stream, segment []byte, checksum uint32) {
	key := segmentKey{maphash.Bytes(e.seed, segment), checksum}
	if deflated, isCached := e.segments.GetIfPresent(key); isCached {
		s.output = append(s.output, deflated...)
	} else {
		e.segments.Set(key, bytes.Clone(s.deflate(segment)))
	}
}
