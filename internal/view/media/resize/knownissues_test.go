package resize

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"image/png"
	"slices"
	"testing"

	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueProgressiveJPEGWithRestartMarkersNeedsFFmpeg(t *testing.T) {
	_, err := Convert(readTestImage(t, "../../../testdata/progressive-with-restarts.jpg"), Limits{MaxSide: 100, MaxBytes: 10_000}, continueWork)
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueHDRThumbnailHasAnotherToneMapping(t *testing.T) {
	const bt2020Primaries, hlgTransfer, chromiumBrightness = 9, 18, 29
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, &image.Gray{Pix: []byte{48}, Stride: 1, Rect: image.Rect(0, 0, 1, 1)})
	converted, err := ConvertWithMetadata(encoded.Bytes(), NewVideoMetadata(bt2020Primaries, hlgTransfer), Limits{MaxSide: 1, MaxBytes: 10_000}, continueWork)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if brightness := int(getBrightness(convertAndDecode(t, converted, 1), image.Point{})); max(brightness-chromiumBrightness, chromiumBrightness-brightness) > 8 {
		violation = fmt.Errorf("brightness=%d, expected %d", brightness, chromiumBrightness)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueAnimatedPNGIsServedAsItsFallbackImage(t *testing.T) {
	encodeGray := func(brightness byte) (header, data []byte) {
		var encoded bytes.Buffer
		_ = png.Encode(&encoded, &image.Gray{Pix: []byte{brightness}, Stride: 1, Rect: image.Rect(0, 0, 1, 1)})
		const headerBytes, chunkPrefixBytes, suffixBytes = 33, 8, 16 // The suffix is the checksum of IDAT, and IEND.
		return encoded.Bytes()[:headerBytes], encoded.Bytes()[headerBytes+chunkPrefixBytes : encoded.Len()-suffixBytes]
	}
	animation, fallback := encodeGray(0)
	_, frame := encodeGray(255)
	animation = slices.Clone(animation)
	for _, chunk := range []string{
		"acTL\x00\x00\x00\x01\x00\x00\x00\x00", "IDAT" + string(fallback),
		"fcTL\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x01\x00\x00", "fdAT\x00\x00\x00\x01" + string(frame), "IEND",
	} {
		animation = append(binary.BigEndian.AppendUint32(animation, uint32(len(chunk)-4)), chunk...)
		animation = binary.BigEndian.AppendUint32(animation, crc32.ChecksumIEEE([]byte(chunk)))
	}
	var violation error
	if brightness := getBrightness(convertAndDecode(t, animation, 1), image.Point{}); brightness < 200 {
		violation = fmt.Errorf("brightness=%d, expected the white of the first frame", brightness)
	}
	knownissue.ExpectFailure(t, violation)
}
