package resize

import "encoding/binary"

const (
	// maxTablePoints is the limit of ICC.1 for a curve in a lookup table. It also applies to any other curve that is not ascending.
	maxTablePoints = 4096
	// maxCurvePoints is one point for each value of 16 bits.
	maxCurvePoints   = 1 << 16
	maxTableChannels = 4
)

// hasExcessiveCurves reports whether the library could need over a second for an ICC profile. It inverts each curve that is not
// ascending in quadratic time, and cannot be interrupted. Tags can overlap and contain curves, so every offset is examined.
func hasExcessiveCurves(profile []byte) bool {
	const headerBytes, entryCountsOffset = 12, 48
	for rest := profile; len(rest) >= headerBytes; rest = rest[1:] {
		switch string(rest[:4]) {
		case "curv":
			// The library refuses a truncated curve.
			if pointCount := int64(binary.BigEndian.Uint32(rest[8:])); pointCount > maxTablePoints && headerBytes+2*pointCount <= int64(len(rest)) {
				if pointCount > maxCurvePoints || !isAscending(rest[headerBytes:][:2*pointCount]) {
					return true
				}
			}
		case "mft2":
			if counts := rest[min(entryCountsOffset, len(rest)):]; len(counts) >= 4 && max(binary.BigEndian.Uint16(counts), binary.BigEndian.Uint16(counts[2:])) > maxTablePoints {
				return true
			}
			fallthrough
		case "mft1", "mAB ", "mBA ":
			if max(rest[8], rest[9]) > maxTableChannels {
				return true
			}
		}
	}
	return false
}

// isAscending compares big-endian numbers of 16 bits. Equal ones are permitted.
func isAscending(points []byte) bool {
	for ; len(points) >= 4; points = points[2:] {
		if binary.BigEndian.Uint16(points) > binary.BigEndian.Uint16(points[2:]) {
			return false
		}
	}
	return true
}
