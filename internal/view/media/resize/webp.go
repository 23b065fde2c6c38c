package resize

import (
	"bytes"
	"encoding/binary"
	"image"
	"io"
	"slices"

	"golang.org/x/image/riff"
	"golang.org/x/image/webp"
)

// extractWebPFrame returns the first frame of an extended WebP as a still image, and its offset on the canvas. The decoder refuses
// animations, and a header whose alpha flag disagrees with the chunks. It returns any other input unchanged.
func extractWebPFrame(encoded []byte) (still []byte, offset image.Point) {
	// The chunk ANMF has a frame's offset, its size, its timing, and then the chunks of a still image.
	const frameSizeOffset, canvasSizeOffset, sizeBytes, chunksOffset, alphaFlag = 6, 4, 6, 16, 1 << 4
	_, chunks, err := riff.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return encoded, offset
	}
	var size, frame []byte
	for isComplete := false; !isComplete; {
		chunkID, _, reader, err := chunks.Next()
		if err != nil {
			return encoded, offset
		}
		name := string(chunkID[:])
		if !slices.Contains([]string{"VP8X", "ANMF", "ALPH", "VP8 ", "VP8L"}, name) {
			continue
		}
		content, err := io.ReadAll(reader)
		switch {
		case err != nil:
			return encoded, offset
		case name == "VP8X" && len(content) >= canvasSizeOffset+sizeBytes:
			size = content[canvasSizeOffset:][:sizeBytes]
		case size == nil:
			return encoded, offset
		case name == "ANMF" && len(content) >= chunksOffset:
			offset = image.Pt(parseUint24(content), parseUint24(content[3:])).Mul(2)
			size, frame, isComplete = content[frameSizeOffset:][:sizeBytes], content[chunksOffset:], true
		default:
			frame, isComplete = appendChunk(frame, name, content), name != "ALPH"
		}
	}
	var flags byte
	if bytes.HasPrefix(frame, []byte("ALPH")) {
		flags = alphaFlag
	}
	return appendChunk(nil, "RIFF", append(appendChunk([]byte("WEBP"), "VP8X", append([]byte{flags, 0, 0, 0}, size...)), frame...)), offset
}

func parseUint24(data []byte) int { return int(data[0]) | int(data[1])<<8 | int(data[2])<<16 }

func appendChunk(output []byte, name string, content []byte) []byte {
	output = append(binary.LittleEndian.AppendUint32(append(output, name...), uint32(len(content))), content...)
	return append(output, make([]byte, len(content)%2)...)
}

// decodeWebP expands the samples of a lossy image. VP8 has the limited range of BT.601, and image.YCbCr the full range.
func decodeWebP(input io.Reader) (image.Image, error) {
	decoded, err := webp.Decode(input)
	planes, _ := decoded.(*image.YCbCr)
	if transparent, hasAlpha := decoded.(*image.NYCbCrA); hasAlpha {
		planes = &transparent.YCbCr
	}
	if planes != nil {
		expandRange(planes.Y, 16, 0, 219)
		expandRange(planes.Cb, 128, 128, 224)
		expandRange(planes.Cr, 128, 128, 224)
	}
	return decoded, err
}

// expandRange maps origin to expandedOrigin, and stretches an interval of the length span to 255.
func expandRange(samples []byte, origin, expandedOrigin, span float64) {
	var table [256]byte
	for value := range table {
		table[value] = quantizeSample(((float64(value)-origin)*255/span + expandedOrigin) / 255)
	}
	for index, value := range samples {
		samples[index] = table[value]
	}
}
