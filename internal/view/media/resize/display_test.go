package resize

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// displayedImages has what Chromium displays for files in testdata: the size, and the colors at the centers of the top left and the top right quarter.
var displayedImages = []struct {
	name        string
	size        image.Point
	left, right [3]int
}{
	{"fallback.png", image.Pt(128, 64), [3]int{255, 255, 255}, [3]int{200, 100, 50}}, // Animated, with a first frame in the right half.
	{"alpha-flag.webp", image.Pt(128, 64), [3]int{201, 100, 50}, [3]int{48, 48, 48}},
	{"code-points.png", image.Pt(128, 64), [3]int{215, 93, 31}, [3]int{48, 48, 48}},
	{"fill-byte.jpg", image.Pt(64, 128), [3]int{160, 160, 160}, [3]int{200, 100, 50}},
	{"first-frame.png", image.Pt(128, 64), [3]int{48, 48, 48}, [3]int{48, 48, 48}}, // Animated, without a fallback.
	{"gray-profile.png", image.Pt(128, 64), [3]int{143, 143, 143}, [3]int{63, 63, 63}},
	{"linear.png", image.Pt(128, 64), [3]int{229, 168, 122}, [3]int{120, 120, 120}},
	{"lossy.webp", image.Pt(128, 64), [3]int{201, 100, 50}, [3]int{48, 48, 48}},
	{"orientation.png", image.Pt(64, 128), [3]int{160, 160, 160}, [3]int{200, 100, 50}},
	{"profile.jpg", image.Pt(128, 64), [3]int{224, 113, 49}, [3]int{63, 63, 63}},
	{"profile.png", image.Pt(128, 64), [3]int{224, 113, 49}, [3]int{63, 63, 63}},
	{"profile.webp", image.Pt(128, 64), [3]int{225, 113, 49}, [3]int{63, 63, 63}},
	{"unequal-sampling.jpg", image.Pt(64, 32), [3]int{220, 40, 41}, [3]int{40, 180, 81}},
}

func readTestImage(t *testing.T, name string) []byte {
	encoded, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func checkColor(t *testing.T, converted image.Image, x, y int, expected [3]int) {
	t.Helper()
	actual := color.RGBAModel.Convert(converted.At(x, y)).(color.RGBA)
	for channel, value := range []uint8{actual.R, actual.G, actual.B} {
		if difference := int(value) - expected[channel]; max(difference, -difference) > 5 {
			t.Fatalf("the color at %d,%d is %v, expected %v", x, y, actual, expected)
		}
	}
}

func TestImagesLookAsInChromium(t *testing.T) {
	for _, test := range displayedImages {
		t.Run(test.name, func(t *testing.T) {
			converted := convertAndDecode(t, readTestImage(t, test.name), 200)
			if size := converted.Bounds().Size(); size != test.size {
				t.Fatalf("the size is %v, expected %v", size, test.size)
			}
			checkColor(t, converted, test.size.X/4, test.size.Y/4, test.left)
			checkColor(t, converted, test.size.X*3/4, test.size.Y/4, test.right)
		})
	}
}

func TestHDRFramesLookAsInChromium(t *testing.T) {
	const bt2020Primaries, pq, hlg = 9, 16, 18
	for _, test := range []struct {
		transfer uint8
		signal   [3]byte
		expected [3]int
	}{
		{hlg, [3]byte{48, 48, 48}, [3]int{29, 29, 29}},
		{hlg, [3]byte{192, 192, 192}, [3]int{189, 189, 189}},
		{hlg, [3]byte{223, 223, 223}, [3]int{227, 227, 227}},
		{hlg, [3]byte{29, 150, 91}, [3]int{0, 125, 65}},
		{pq, [3]byte{128, 128, 128}, [3]int{132, 132, 132}},
		{pq, [3]byte{160, 160, 160}, [3]int{213, 213, 213}},
		{pq, [3]byte{223, 223, 223}, [3]int{255, 255, 255}},
		{pq, [3]byte{149, 90, 34}, [3]int{235, 0, 0}},
	} {
		var encoded bytes.Buffer
		_ = png.Encode(&encoded, &image.RGBA{Pix: append(test.signal[:], 0xff), Stride: 4, Rect: image.Rect(0, 0, 1, 1)})
		converted, err := ConvertWithMetadata(encoded.Bytes(), NewVideoMetadata(bt2020Primaries, test.transfer), Limits{MaxSide: 1, MaxBytes: 10_000}, continueWork)
		if err != nil {
			t.Fatal(err)
		}
		checkColor(t, convertAndDecode(t, converted, 1), 0, 0, test.expected)
	}
}

func TestPNGChunksThatChromiumIgnoresHaveNoEffect(t *testing.T) {
	encodeGray := func(brightness byte) (header, data []byte) {
		var encoded bytes.Buffer
		_ = png.Encode(&encoded, &image.Gray{Pix: []byte{brightness}, Stride: 1, Rect: image.Rect(0, 0, 1, 1)})
		chunks := make(map[string][]byte)
		for name, content := range listPNGChunks(encoded.Bytes()) {
			chunks[string(name)] = content
		}
		return appendPNGChunk(encoded.Bytes()[:pngSignatureBytes:pngSignatureBytes], "IHDR", chunks["IHDR"]), chunks["IDAT"]
	}
	header, still := encodeGray(140)
	_, frame := encodeGray(255)
	for name, chunks := range map[string][]string{
		"narrow range": {"cICP\x09\x10\x00\x00", "IDAT" + string(still), "IEND"},
		"no frames": {
			"acTL\x00\x00\x00\x00\x00\x00\x00\x00", "IDAT" + string(still),
			"fcTL\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x01\x00\x00", "fdAT\x00\x00\x00\x01" + string(frame), "IEND",
		},
	} {
		t.Run(name, func(t *testing.T) {
			encoded := bytes.Clone(header)
			for _, chunk := range chunks {
				encoded = appendPNGChunk(encoded, chunk[:4], []byte(chunk[4:]))
			}
			checkColor(t, convertAndDecode(t, encoded, 1), 0, 0, [3]int{140, 140, 140})
		})
	}
}

func TestFirstFrameKeepsItsOffsetOnTheCanvas(t *testing.T) {
	for _, name := range []string{"margin.gif", "margin.webp"} {
		t.Run(name, func(t *testing.T) {
			converted := convertAndDecode(t, readTestImage(t, name), 200)
			if size := converted.Bounds().Size(); size != image.Pt(128, 64) {
				t.Fatalf("the size is %v, expected 128 by 64", size)
			}
			checkColor(t, converted, 96, 40, [3]int{255, 0, 0})
			checkColor(t, converted, 96, 16, [3]int{255, 255, 255})
			checkColor(t, converted, 32, 48, [3]int{255, 255, 255})
		})
	}
}

func TestJPEGNeedsNoEndMarker(t *testing.T) {
	encoded := encodeMarkedJPEG(1)
	checkColor(t, convertAndDecode(t, encoded[:len(encoded)-2], 100), 60, 28, [3]int{255, 255, 255})
}

func TestImagesWithDamagedMetadataAreConvertedOrRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, test := range displayedImages {
		encoded := readTestImage(t, test.name)
		for range 200 {
			damaged := slices.Clone(encoded)
			damaged[random.IntN(len(damaged))] = byte(random.Uint32())
			checkConversion(t, damaged)
		}
	}
}
