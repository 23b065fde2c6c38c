package resize

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"hash/crc32"
	"image"
	"image/png"
	"slices"
	"testing"
)

func encodePNGChunk(name string, content []byte) []byte {
	chunk := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(content))), []byte(name), content)
	return binary.BigEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk[4:]))
}

func encodeProfileChunk(profile []byte) []byte {
	content := bytes.NewBufferString("name\x00\x00")
	writer := zlib.NewWriter(content)
	_, _ = writer.Write(profile)
	_ = writer.Close()
	return encodePNGChunk("iCCP", content.Bytes())
}

// encodeGrayPNG returns one pixel with the value 48.
func encodeGrayPNG(chunks []byte) []byte {
	const headerBytes = 33
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, &image.Gray{Pix: []byte{48}, Stride: 1, Rect: image.Rect(0, 0, 1, 1)})
	return slices.Insert(encoded.Bytes(), headerBytes, chunks...)
}

// encodeGrayProfile returns a profile that maps nearly every value to white.
func encodeGrayProfile(pointCount int, isAscending bool) []byte {
	const headerBytes, curveOffset = 128, 144
	curve := append(binary.BigEndian.AppendUint32([]byte("curv\x00\x00\x00\x00"), uint32(pointCount)), bytes.Repeat([]byte{0xff}, 2*pointCount)...)
	if isAscending {
		curve[12] = 0
	} else {
		curve[len(curve)-2] = 0
	}
	profile := make([]byte, headerBytes)
	copy(profile[8:], "\x02\x10\x00\x00mntrGRAYXYZ ")
	copy(profile[36:], "acsp")
	_, _ = binary.Encode(profile[68:], binary.BigEndian, []int32{63190, 65536, 54061}) // D50.
	profile, _ = binary.Append(append(profile, "\x00\x00\x00\x01kTRC"...), binary.BigEndian, []int32{curveOffset, int32(len(curve))})
	return append(profile, curve...)
}

func TestProfileWithExcessiveCurveIsIgnored(t *testing.T) {
	for _, test := range []struct {
		pointCount  int
		isAscending bool
		expected    int
	}{{maxTablePoints, false, 255}, {maxTablePoints + 1, false, 48}, {maxCurvePoints, true, 255}, {maxCurvePoints + 1, true, 48}} {
		encoded := encodeGrayPNG(encodeProfileChunk(encodeGrayProfile(test.pointCount, test.isAscending)))
		checkColor(t, convertAndDecode(t, encoded, 1), 0, 0, [3]int{test.expected, test.expected, test.expected})
	}
}

func TestExcessiveLookupTablesAreFound(t *testing.T) {
	for _, test := range []struct {
		tagType      string
		channelCount byte
		pointCount   uint16
		expected     bool
	}{{"mft2", 4, 4096, false}, {"mft2", 4, 4097, true}, {"mft2", 5, 2, true}, {"mAB ", 4, 0, false}, {"mAB ", 255, 0, true}} {
		tag := append([]byte(test.tagType), make([]byte, 46)...)
		tag[8] = test.channelCount
		if actual := hasExcessiveCurves(binary.BigEndian.AppendUint16(tag, test.pointCount)); actual != test.expected {
			t.Errorf("hasExcessiveCurves = %v for %+v", actual, test)
		}
	}
}

func TestOnlyTheFirstProfileOfAPNGIsInflated(t *testing.T) {
	const chunkCount = 1000
	encoded := encodeGrayPNG(append(encodeProfileChunk([]byte("first")), bytes.Repeat(encodeProfileChunk([]byte("later")), chunkCount)...))
	if profile := ReadMetadata(encoded, continueWork).profile; string(profile) != "first" {
		t.Errorf("profile=%q, expected the first", profile)
	}
	if allocationCount := testing.AllocsPerRun(1, func() { ReadMetadata(encoded, continueWork) }); allocationCount >= chunkCount {
		t.Errorf("allocationCount=%v, expected less than one for each chunk", allocationCount)
	}
}

func TestPNGWithTheTransferOfVideoLooksAsInChromium(t *testing.T) {
	checkColor(t, convertAndDecode(t, encodeGrayPNG(encodePNGChunk("cICP", []byte{1, 1, 0, 1})), 1), 0, 0, [3]int{36, 36, 36})
}

func TestTransparencyIsBlendedInSRGB(t *testing.T) {
	const headerBytes = 33
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, &image.NRGBA{Pix: []byte{48, 48, 48, 128}, Stride: 4, Rect: image.Rect(0, 0, 1, 1)})
	for _, linearChunk := range [][]byte{encodePNGChunk("gAMA", binary.BigEndian.AppendUint32(nil, 100_000)), encodePNGChunk("cICP", []byte{1, 8, 0, 1})} {
		linear := slices.Concat(encoded.Bytes()[:headerBytes], linearChunk, encoded.Bytes()[headerBytes:])
		checkColor(t, convertAndDecode(t, linear, 1), 0, 0, [3]int{187, 187, 187}) // The linear value 48 is 120 in sRGB.
	}
}
