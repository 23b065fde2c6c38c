package resize

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"golang.org/x/image/riff"
)

// extractFirstFrame returns the first frame of an animated WebP as a still one, because the decoder refuses animations.
// It returns any other input unchanged.
func extractFirstFrame(encoded []byte) []byte {
	// A frame has its position, its size, its timing, and then the chunks of a still image.
	const sizeOffset, sizeBytes, chunksOffset, alphaFlag = 6, 6, 16, 1 << 4
	formType, chunks, err := riff.NewReader(bytes.NewReader(encoded))
	if err != nil || string(formType[:]) != "WEBP" {
		return encoded
	}
	for {
		chunkID, _, content, err := chunks.Next()
		if err != nil {
			return encoded
		} else if string(chunkID[:]) != "ANMF" {
			continue
		}
		frame, err := io.ReadAll(content)
		if err != nil || len(frame) < chunksOffset {
			return encoded
		}
		var flags byte
		if bytes.HasPrefix(frame[chunksOffset:], []byte("ALPH")) {
			flags = alphaFlag
		}
		form := slices.Concat([]byte("WEBPVP8X\x0a\x00\x00\x00"), []byte{flags, 0, 0, 0}, frame[sizeOffset:][:sizeBytes], frame[chunksOffset:])
		return append(binary.LittleEndian.AppendUint32([]byte("RIFF"), uint32(len(form))), form...)
	}
}
