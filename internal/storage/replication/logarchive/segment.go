package logarchive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	segmentFormat = 1
	// maxSegmentBytes bounds the entries of a segment, unless it has only one.
	maxSegmentBytes = 8 << 20
	// maxDecodedBytes is above the size of the largest command.
	maxDecodedBytes = 256 << 20
)

// segment holds consecutive committed entries. One without entries is a fence.
//
// Its encoding is an S2 block of unsigned varints: the format, incarnation, offset and first index, and then the term,
// type, time and length of each entry, followed by its data.
type segment struct {
	incarnation uint64
	offset      int64 // Position.Offset at its end.
	entries     []*raftpb.Entry
	timesMicros []int64 // When the leader applied each entry, in Unix time.
}

func (s *segment) isFence() bool { return len(s.entries) == 0 }

// segmentBuffers is memory that one encoding at a time uses.
type segmentBuffers struct{ plain, compressed []byte }

var segmentBufferPool = sync.Pool{New: func() any { return new(segmentBuffers) }}

// encode returns a slice of buffers.
func (s *segment) encode(buffers *segmentBuffers) []byte {
	const maxHeaderBytes = 4 * binary.MaxVarintLen64
	var firstIndex uint64
	if !s.isFence() {
		firstIndex = s.entries[0].GetIndex()
	}
	encoded := slices.Grow(buffers.plain[:0], (1+len(s.entries))*maxHeaderBytes+countDataBytes(s.entries))
	appendFields := func(fields ...uint64) {
		for _, field := range fields {
			encoded = binary.AppendUvarint(encoded, field)
		}
	}
	appendFields(segmentFormat, s.incarnation, uint64(s.offset), firstIndex)
	for index, entry := range s.entries {
		appendFields(entry.GetTerm(), uint64(entry.GetType()), uint64(s.timesMicros[index]), uint64(len(entry.GetData())))
		encoded = append(encoded, entry.GetData()...)
	}
	buffers.plain, buffers.compressed = encoded, slices.Grow(buffers.compressed[:0], s2.MaxEncodedLen(len(encoded)))
	return s2.Encode(buffers.compressed, encoded)
}

func countDataBytes(entries []*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

var errTruncatedSegment = errors.New("it ends within an entry")

func decodeSegment(compressed []byte) (*segment, error) {
	if size, err := s2.DecodedLen(compressed); err == nil && size > maxDecodedBytes {
		return nil, fmt.Errorf("it has %d bytes, and the limit is %d", size, maxDecodedBytes)
	}
	encoded, err := s2.Decode(nil, compressed)
	readField := func() uint64 {
		value, size := binary.Uvarint(encoded)
		if size <= 0 && err == nil {
			err = errTruncatedSegment
		}
		encoded = encoded[max(size, 0):]
		return value
	}
	if format := readField(); err == nil && format != segmentFormat {
		return nil, fmt.Errorf("it has format %d, and this release reads format %d", format, segmentFormat)
	}
	decoded := &segment{incarnation: readField(), offset: int64(readField())}
	for index := readField(); err == nil && len(encoded) > 0; index++ {
		term, entryType, timeMicros, size := readField(), raftpb.EntryType(readField()), int64(readField()), readField()
		if size > uint64(len(encoded)) {
			return nil, errTruncatedSegment
		}
		decoded.entries = append(decoded.entries, &raftpb.Entry{Index: new(index), Term: &term, Type: &entryType, Data: encoded[:size:size]})
		decoded.timesMicros, encoded = append(decoded.timesMicros, timeMicros), encoded[size:]
	}
	return decoded, err
}
