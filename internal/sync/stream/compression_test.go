package stream

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"

	"mumble.social/mumble/internal/atproto/firehose"
)

// newRepetitiveFrame returns size bytes in which each run of random bytes occurs twice.
func newRepetitiveFrame(size int) []byte {
	frame, run, random := []byte{0}, make([]byte, 64), rand.NewChaCha8([32]byte{})
	for len(frame) < size {
		_, _ = random.Read(run)
		frame = append(append(frame, run...), run...)
	}
	return frame[:size]
}

func TestOnlyLargeFramesAreCompressed(t *testing.T) {
	for name, test := range map[string]struct {
		frame    []byte
		expected bool
	}{
		"below the minimum":         {newRepetitiveFrame(minCompressedBytes - 1), false},
		"at the minimum":            {newRepetitiveFrame(minCompressedBytes), true},
		"largest":                   {newRepetitiveFrame(firehose.MaxFrameSize), true},
		"above the expansion limit": {make([]byte, minCompressedBytes), false},
	} {
		message := new(compressor).compress(test.frame)
		if actual := len(message) < len(test.frame); actual != test.expected {
			t.Errorf("%s: sent %d bytes of %d, expected compression = %t", name, len(message), len(test.frame), test.expected)
		}
		if frame, err := decompress(bytes.Clone(message)); err != nil || !bytes.Equal(frame, test.frame) {
			t.Errorf("%s: decompress() = %d bytes, %v, expected the frame", name, len(frame), err)
		}
	}
}

func TestDecompressionIsBounded(t *testing.T) {
	for name, block := range map[string][]byte{
		"too large":     s2.Encode(nil, newRepetitiveFrame(firehose.MaxFrameSize+1)),
		"expands a lot": s2.Encode(nil, make([]byte, 1<<20)),
		"truncated":     s2.Encode(nil, newRepetitiveFrame(1000))[:500],
	} {
		if frame, err := decompress(append([]byte(compressedPrefix), block...)); err == nil {
			t.Errorf("%s: decompress() = %d bytes, expected an error", name, len(frame))
		}
	}
}
