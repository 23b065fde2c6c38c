package resize

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"image"
	"io"
	"iter"
	"math"
	"net/http"
	"slices"

	"github.com/kovidgoyal/imaging/prism/meta"
	"github.com/kovidgoyal/imaging/prism/meta/icc"
	"github.com/kovidgoyal/imaging/prism/meta/webpmeta"
)

// maxProfileBytes is above the size of the profiles for printing presses, which are the largest.
const maxProfileBytes = 4 << 20

// videoTransfers are the code points of BT.709's transfer function. Chromium displays such a PNG with videoGamma, the exponent of
// BT.1886, whereas the library inverts the function of the camera.
var videoTransfers = []uint8{1, 6, 14, 15}

const srgbTransfer, videoGamma = 13, 1 / 2.4

// Metadata says how the pixels of an image are displayed. The zero value is upright sRGB.
type Metadata struct {
	orientation int // That of Exif, or 0.
	profile     []byte
	codePoints  meta.CodingIndependentCodePoints
	gamma       float64 // The exponent that a PNG has applied to linear light, or 0.
}

// NewVideoMetadata describes RGB pixels by the code points of ITU-T H.273.
func NewVideoMetadata(primaries, transfer uint8) Metadata {
	return Metadata{codePoints: meta.CodingIndependentCodePoints{ColorPrimaries: primaries, TransferCharacteristics: transfer, VideoFullRange: 1, IsSet: true}}
}

// ReadMetadata ignores what is damaged, as browsers do. Like Chromium, it also ignores the orientation of a WebP.
func ReadMetadata(encoded []byte, step StepFunc) (metadata Metadata) {
	switch http.DetectContentType(encoded) {
	case jpegType:
		return readJPEGMetadata(encoded)
	case pngType:
		return readPNGMetadata(encoded, step)
	case webpType:
		if parsed, _ := webpmeta.ExtractMetadata(&steppingStream{reader: bytes.NewReader(encoded), step: step}); parsed != nil {
			metadata.profile, _ = parsed.ICCProfileData()
		}
	}
	return metadata
}

// readPNGMetadata replaces the library's function, which ignores the chunk gAMA, and inflates every chunk iCCP to up to 64 MiB.
// Like browsers, it uses the first chunk of each type.
func readPNGMetadata(encoded []byte, step StepFunc) (metadata Metadata) {
	const srgbGamma, tolerance = 1 / 2.2, 0.05
	chunks := map[string][]byte{"eXIf": nil, "iCCP": nil, "cICP": nil, "sRGB": nil, "gAMA": nil}
	for name, content := range listPNGChunks(encoded) {
		if string(name) == "IDAT" {
			break
		} else if earlier, isUsed := chunks[string(name)]; isUsed && earlier == nil {
			chunks[string(name)] = content
		}
	}
	metadata.orientation = findTIFFOrientation(chunks["eXIf"])
	if _, compressed, hasName := bytes.Cut(chunks["iCCP"], []byte{0, 0}); hasName { // The second byte is the compression method.
		if reader, err := zlib.NewReader(&steppingStream{reader: bytes.NewReader(compressed), step: step}); err == nil {
			if profile, err := io.ReadAll(io.LimitReader(reader, maxProfileBytes+1)); err == nil {
				metadata.profile = profile
			}
		}
	}
	if points := chunks["cICP"]; len(points) == 4 && points[3] == 0 { // Chromium ignores code points without the full range.
		chunks["cICP"] = nil
	} else if len(points) == 4 {
		metadata.codePoints = meta.CodingIndependentCodePoints{ColorPrimaries: points[0], TransferCharacteristics: points[1], MatrixCoefficients: points[2], VideoFullRange: points[3], IsSet: true}
		if slices.Contains(videoTransfers, points[1]) {
			metadata.codePoints.TransferCharacteristics, metadata.gamma = srgbTransfer, videoGamma
		}
	}
	if len(chunks["gAMA"]) == 4 && chunks["sRGB"] == nil && chunks["iCCP"] == nil && chunks["cICP"] == nil {
		if gamma := float64(binary.BigEndian.Uint32(chunks["gAMA"])) / 100_000; math.Abs(gamma/srgbGamma-1) > tolerance {
			metadata.gamma = gamma
		}
	}
	return metadata
}

// applyGamma converts pixels to the transfer function of sRGB.
func applyGamma(pixels *image.RGBA, gamma float64) {
	var table [256]byte
	for value := range table {
		light := math.Pow(float64(value)/255, 1/gamma)
		if table[value] = quantizeSample(12.92 * light); light > 0.0031308 {
			table[value] = quantizeSample(1.055*math.Pow(light, 1/2.4) - 0.055)
		}
	}
	for index, value := range pixels.Pix {
		if index%4 != 3 { // The alpha stays.
			pixels.Pix[index] = table[value]
		}
	}
}

// readJPEGMetadata replaces the library's function, which fails at a fill byte.
func readJPEGMetadata(encoded []byte) (metadata Metadata) {
	const exifMarker, profileMarker = 0xe1, 0xe2
	var profileParts [256][]byte
	for marker, content := range listJPEGSegments(encoded) {
		if tiff, isExif := bytes.CutPrefix(content, []byte("Exif\x00\x00")); isExif && marker == exifMarker && metadata.orientation == 0 {
			metadata.orientation = findTIFFOrientation(tiff)
		} else if part, isProfile := bytes.CutPrefix(content, []byte("ICC_PROFILE\x00")); isProfile && marker == profileMarker && len(part) > 2 {
			profileParts[part[0]] = part[2:] // The two bytes are the part's number and the count of parts.
		}
	}
	metadata.profile = bytes.Join(profileParts[:], nil)
	return metadata
}

// listJPEGSegments yields the marker and the content of each segment before the first scan. Like the decoder, it skips other bytes between them.
func listJPEGSegments(encoded []byte) iter.Seq2[byte, []byte] {
	const markerPrefix, firstRestartMarker, startMarker, scanMarker = 0xff, 0xd0, 0xd8, 0xda
	return func(yield func(byte, []byte) bool) {
		for rest := encoded; len(rest) >= 4; {
			marker, end := rest[1], 2+int(binary.BigEndian.Uint16(rest[2:]))
			if rest[0] != markerPrefix || marker == markerPrefix || marker == 0 || firstRestartMarker <= marker && marker <= startMarker {
				end = 1
			} else if marker == scanMarker || end < 4 || end > len(rest) || !yield(marker, rest[4:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// createTransform returns nil if the pixels are sRGB, or if the profile is unusable.
func (m Metadata) createTransform() (transform *icc.Pipeline, channelCount int) {
	if m.codePoints.IsSet {
		if m.codePoints.IsSRGB() {
			return nil, 0
		} else if transform := m.codePoints.PipelineToSRGB(); transform != nil {
			return transform, 3
		}
	}
	if len(m.profile) == 0 || len(m.profile) > maxProfileBytes || hasExcessiveCurves(m.profile) {
		return nil, 0
	}
	profile, err := icc.DecodeProfile(bytes.NewReader(m.profile))
	if err != nil || profile.IsSRGB() {
		return nil, 0
	}
	channelCount = map[icc.ColorSpace]int{icc.ColorSpaceGray: 1, icc.ColorSpaceRGB: 3, icc.ColorSpaceCMYK: 4}[profile.Header.DataColorSpace]
	// Browsers clip the colors that are outside of sRGB.
	if transform, err = profile.CreateTransformerToSRGB(icc.PerceptualRenderingIntent, false, channelCount, true, false, true); err != nil {
		return nil, 0
	}
	return transform, channelCount
}

// convertToSRGB changes pixels, the result of scaleDown for source. It ignores a profile of another color model than that of source.
func (m Metadata) convertToSRGB(pixels *image.RGBA, source image.Image, step StepFunc) error {
	if m.gamma > 0 {
		applyGamma(pixels, m.gamma)
	}
	mapTones := newToneMapper(m.codePoints)
	if mapTones != nil {
		m.codePoints.TransferCharacteristics = linearTransfer
	}
	transform, channelCount := m.createTransform()
	_, isCMYK := source.(*image.CMYK)
	if transform == nil || isCMYK != (channelCount == 4) || channelCount == 1 && !isGray(pixels) {
		return nil
	}
	var input, output [4]float64
	// A transform takes 500 ns, and nearby pixels repeat their colors. An unused entry matches only a transparent pixel, whose color is not shown.
	recent := new([1 << 16]struct{ key, result [4]byte })
	for index := 0; index < len(pixels.Pix); index += 4 {
		if index%pixels.Stride == 0 {
			if err := step(); err != nil {
				return err
			}
		}
		pixel := (*[4]byte)(pixels.Pix[index:])
		entry := &recent[int(pixel[0]%32)<<11|int(pixel[1]%64)<<5|int(pixel[2]%32)]
		if entry.key == *pixel {
			*pixel = entry.result
			continue
		}
		input = [4]float64{float64(pixel[0]) / 255, float64(pixel[1]) / 255, float64(pixel[2]) / 255}
		if isCMYK {
			input = [4]float64{1 - input[0], 1 - input[1], 1 - input[2]} // As in Chromium, the black ink is a part of the other three.
		}
		if mapTones != nil {
			mapTones((*[3]float64)(input[:]))
		}
		if channelCount == 3 {
			output[0], output[1], output[2] = transform.Transform(input[0], input[1], input[2])
		} else {
			transform.TransformGeneral(output[:], input[:])
		}
		entry.key, entry.result = *pixel, [4]byte{quantizeSample(output[0]), quantizeSample(output[1]), quantizeSample(output[2]), pixel[3]}
		*pixel = entry.result
	}
	return nil
}

func isGray(pixels *image.RGBA) bool {
	for rest := pixels.Pix; len(rest) > 0; rest = rest[4:] {
		if rest[0] != rest[1] || rest[0] != rest[2] {
			return false
		}
	}
	return true
}

// quantizeSample maps the interval from 0 to 1 to a byte.
func quantizeSample(value float64) byte { return byte(max(0, min(value, 1))*255 + 0.5) }
