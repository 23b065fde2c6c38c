package resize

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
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
