package resize

import (
	"encoding/binary"
	"hash/crc32"
	"image"
	"iter"
	"slices"
)

const pngSignatureBytes = 8

// listPNGChunks yields the type and the content of each chunk. It cuts the last one at the end of encoded.
func listPNGChunks(encoded []byte) iter.Seq2[[]byte, []byte] {
	const overheadBytes = 12
	return func(yield func(name, content []byte) bool) {
		for rest := encoded[pngSignatureBytes:]; len(rest) >= overheadBytes; {
			end := min(int64(len(rest)), overheadBytes+int64(binary.BigEndian.Uint32(rest)))
			if !yield(rest[4:8], rest[8:end-4]) {
				return
			}
			rest = rest[end:]
		}
	}
}

func appendPNGChunk(output []byte, name string, content []byte) []byte {
	start := len(output) + 4
	output = append(append(binary.BigEndian.AppendUint32(output, uint32(len(content))), name...), content...)
	return binary.BigEndian.AppendUint32(output, crc32.ChecksumIEEE(output[start:]))
}

// extractPNGFrame returns the first frame of an animated PNG as a still image, and its offset on the canvas, if IDAT is only a
// fallback for decoders without animation. It returns any other input unchanged. The library's decoder would hold every frame.
func extractPNGFrame(encoded []byte) (still []byte, offset image.Point) {
	// The chunks fcTL and fdAT start with a sequence number. In fcTL, the frame's size and offset follow.
	const headerBytes, controlBytes, sequenceBytes, sizeBytes = 13, 26, 4, 8
	var header, palette, transparency, control, data []byte
	var isAnimated, hasFallback bool
	for nameBytes, content := range listPNGChunks(encoded) {
		name := string(nameBytes)
		if !isAnimated && name == "IDAT" || name == "fcTL" && (!hasFallback || control != nil) || name == "IEND" {
			break
		}
		switch name {
		case "IHDR":
			header = content
		case "PLTE":
			palette = appendPNGChunk(nil, name, content)
		case "tRNS":
			transparency = appendPNGChunk(nil, name, content)
		case "acTL":
			isAnimated = len(content) >= 4 && binary.BigEndian.Uint32(content) > 0 // Browsers show the fallback if num_frames is 0.
		case "IDAT":
			hasFallback = true
		case "fcTL":
			control = content
		case "fdAT":
			data = append(data, content[min(len(content), sequenceBytes):]...)
		}
	}
	if len(header) != headerBytes || len(control) != controlBytes || len(data) == 0 {
		return encoded, offset
	}
	size, origin := control[sequenceBytes:][:sizeBytes], control[sequenceBytes+sizeBytes:]
	offset = image.Pt(int(binary.BigEndian.Uint32(origin)), int(binary.BigEndian.Uint32(origin[4:])))
	still = slices.Concat(encoded[:pngSignatureBytes], appendPNGChunk(nil, "IHDR", slices.Concat(size, header[sizeBytes:])), palette, transparency)
	return appendPNGChunk(appendPNGChunk(still, "IDAT", data), "IEND", nil), offset
}
