package resize

import (
	"encoding/binary"
	"image"
)

// findTIFFOrientation returns the Exif orientation, from 1 to 8, in the first directory of a TIFF structure. The default is 1, upright.
func findTIFFOrientation(tiff []byte) int {
	const headerBytes, entryBytes, valueOffset, orientationTag = 8, 12, 8, 0x0112
	if len(tiff) < headerBytes {
		return 1
	}
	var order binary.ByteOrder = binary.BigEndian
	if tiff[0] == 'I' {
		order = binary.LittleEndian
	}
	offset := int64(order.Uint32(tiff[4:]))
	if offset+2 > int64(len(tiff)) {
		return 1
	}
	entries := tiff[offset+2:]
	for count := order.Uint16(tiff[offset:]); count > 0 && len(entries) >= entryBytes; count, entries = count-1, entries[entryBytes:] {
		if value := order.Uint16(entries[valueOffset:]); order.Uint16(entries) == orientationTag && 1 <= value && value <= 8 {
			return int(value)
		}
	}
	return 1
}

// applyOrientation returns source as it is meant to be seen.
func applyOrientation(source *image.RGBA, orientation int) *image.RGBA {
	if orientation <= 1 {
		return source
	}
	width, height := source.Rect.Dx(), source.Rect.Dy()
	isTransposed := orientation >= 5
	flipsX, flipsY := orientation%4 == 2 || orientation%4 == 3, orientation%4 == 3 || orientation%4 == 0
	if isTransposed {
		width, height = height, width
	}
	result := image.NewRGBA(image.Rect(0, 0, width, height))
	for y := range height {
		for x := range width {
			sourceX, sourceY := x, y
			if flipsX {
				sourceX = width - 1 - x
			}
			if flipsY {
				sourceY = height - 1 - y
			}
			if isTransposed {
				sourceX, sourceY = sourceY, sourceX
			}
			result.SetRGBA(x, y, source.RGBAAt(sourceX, sourceY))
		}
	}
	return result
}
