package stream

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"mumble.social/mumble/internal/atproto/firehose"
)

const (
	// compressionParameter, set to compressionS2, lets the server replace a large frame by
	// compressedPrefix and its S2 block. A standard peer ignores the parameter.
	compressionParameter = "compression"
	compressionS2        = "s2"
	// compressedPrefix is the CBOR "break" code, with which no frame can start.
	compressedPrefix = "\xff"
	// minCompressedBytes leaves ordinary commits alone, so that only bulk traffic pays for
	// compression. See journal/decisions/purge-overload.md.
	minCompressedBytes = 20 << 10
	// maxExpansion bounds the work that a received byte can cause. A frame that would compress further is sent as it is.
	maxExpansion = 16
)

// compressor holds the scratch space for one compressed frame.
type compressor struct{ compressed []byte }

// compress returns the message for frame, which is valid until the next call.
func (s *compressor) compress(frame []byte) []byte {
	if len(frame) < minCompressedBytes {
		return frame
	}
	s.compressed = slices.Grow(append(s.compressed[:0], compressedPrefix...), s2.MaxEncodedLen(len(frame)))
	block := s2.Encode(s.compressed[len(compressedPrefix):cap(s.compressed)], frame)
	message := s.compressed[:len(compressedPrefix)+len(block)]
	if len(message) >= len(frame) || len(frame) > maxExpansion*len(block) {
		return frame
	}
	return message
}

// decompress returns the frame that message stands for, which is message itself unless it is compressed.
// The caller must not use message afterwards.
func decompress(message []byte) ([]byte, error) {
	block, isCompressed := bytes.CutPrefix(message, []byte(compressedPrefix))
	if !isCompressed {
		return message, nil
	}
	length, err := s2.DecodedLen(block)
	if err == nil && length > min(firehose.MaxFrameSize, maxExpansion*len(block)) {
		err = fmt.Errorf("%d bytes would expand to %d; the limits are %d bytes and a factor of %d", len(block), length, firehose.MaxFrameSize, maxExpansion)
	}
	var frame []byte
	if err == nil {
		frame, err = s2.Decode(AllocateFrame(length), block)
	}
	if err != nil {
		return nil, fmt.Errorf("decompressing a frame: %w", err)
	}
	RecycleFrame(message)
	return frame, nil
}
