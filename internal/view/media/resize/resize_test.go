package resize

import (
	"bytes"
	_ "embed"
	"errors"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"slices"
	"testing"
)

func continueWork() error { return nil }

// encodeMarkedJPEG returns a white image of 64 by 32 pixels whose top left corner is black.
func encodeMarkedJPEG(orientation byte) []byte {
	marked := image.NewGray(image.Rect(0, 0, 64, 32))
	draw.Draw(marked, marked.Rect, image.White, image.Point{}, draw.Src)
	draw.Draw(marked, image.Rect(0, 0, 16, 16), image.Black, image.Point{}, draw.Src)
	var encoded bytes.Buffer
	_ = jpeg.Encode(&encoded, marked, nil)
	exif := []byte("\xff\xe1\x00\x1eExif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00")
	return slices.Concat(encoded.Bytes()[:2], exif, []byte{orientation, 0, 0}, encoded.Bytes()[2:])
}

func convertAndDecode(t *testing.T, encoded []byte, maxSide int) image.Image {
	t.Helper()
	converted, err := Convert(encoded, Limits{MaxSide: maxSide, MaxBytes: 10_000}, continueWork)
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := jpeg.Decode(bytes.NewReader(converted))
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}

func getBrightness(source image.Image, at image.Point) uint8 {
	return color.GrayModel.Convert(source.At(at.X, at.Y)).(color.Gray).Y
}

func TestEveryOrientationIsApplied(t *testing.T) {
	for index, expectedCorner := range []image.Point{{0, 0}, {47, 0}, {47, 23}, {0, 23}, {0, 0}, {23, 0}, {23, 47}, {0, 47}} {
		upright, expectedSize := convertAndDecode(t, encodeMarkedJPEG(byte(index+1)), 48), image.Pt(48, 24)
		if index >= 4 {
			expectedSize = image.Pt(24, 48)
		}
		if upright.Bounds().Size() != expectedSize || getBrightness(upright, expectedCorner) > 50 {
			t.Errorf("orientation %d gives the size %v, expected %v with a black corner at %v", index+1, upright.Bounds().Size(), expectedSize, expectedCorner)
		}
	}
}

func TestTransparentImageIsWhiteAndNotEnlarged(t *testing.T) {
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, image.NewNRGBA(image.Rect(0, 0, 7, 5)))
	if converted := convertAndDecode(t, encoded.Bytes(), 100); converted.Bounds().Size() != image.Pt(7, 5) || getBrightness(converted, image.Pt(6, 4)) < 250 {
		t.Errorf("the result has the size %v and the color %v, expected 7 by 5 and white", converted.Bounds().Size(), converted.At(6, 4))
	}
}

//go:embed testdata/black-then-white.webp
var animatedWebP []byte

func TestAnimatedWebPBecomesItsFirstFrame(t *testing.T) {
	if converted := convertAndDecode(t, animatedWebP, 100); converted.Bounds().Size() != image.Pt(8, 6) || getBrightness(converted, image.Pt(4, 3)) > 50 {
		t.Errorf("the result has the size %v and the color %v, expected 8 by 6 and black", converted.Bounds().Size(), converted.At(4, 3))
	}
}

func checkConversion(t *testing.T, encoded []byte) {
	if pixelCount, _ := CountPixels(encoded); pixelCount > 1<<20 {
		return
	}
	if converted, err := Convert(encoded, Limits{MaxSide: 20, MaxBytes: 1000}, continueWork); len(converted) > 1000 || err != nil && !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrTooLarge) {
		t.Errorf("Convert(%x) gives %d bytes, error = %v", encoded, len(converted), err)
	}
}

func TestDamagedImagesAreConvertedOrRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		damaged := encodeMarkedJPEG(6)
		damaged[random.IntN(40)] = byte(random.Uint32())
		checkConversion(t, damaged)
		damaged = slices.Clone(animatedWebP)
		damaged[random.IntN(len(damaged))] = byte(random.Uint32())
		checkConversion(t, damaged)
	}
}

func FuzzConvert(f *testing.F) {
	f.Add(encodeMarkedJPEG(6))
	f.Add(animatedWebP)
	f.Fuzz(checkConversion)
}
