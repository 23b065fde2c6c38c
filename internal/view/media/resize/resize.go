// Package resize converts an untrusted image to a JPEG of bounded dimensions and size, without its metadata. Its work
// is divided into short steps, so that the caller can give way to other work, or give up. It is safe for concurrent use.
package resize

import (
	"bytes"
	"errors"
	"image"
	"image/draw"
	"image/jpeg"
	"io"
	"math"
)

const (
	// MaxPixels covers a photo of 24 megapixels. Decoding takes 1.5 bytes for each pixel of a usual JPEG, and at most 16.
	MaxPixels = 25_000_000
	// MaxSide keeps the sums of a column within 32 bits.
	MaxSide = 1 << 16

	// stepBytes is the input between two calls of a StepFunc. One scan of a progressive JPEG can have a dozen bytes.
	stepBytes = 256
	// An output that is too large at highQuality is encoded at lowQuality, and then with fewer pixels.
	highQuality, lowQuality = 82, 65
)

// The errors of inputs that will never be accepted.
var (
	ErrTooLarge = errors.New("the image is too large")
	ErrInvalid  = errors.New("the blob is not a valid JPEG, PNG, GIF or WebP image")
)

// Limits bound an output. An image is never enlarged or cropped.
type Limits struct{ MaxSide, MaxBytes int }

// StepFunc is called between the steps of the work. An error ends it.
type StepFunc func() error

// CountPixels reads only the header of an image, and fails if it exceeds MaxPixels or MaxSide.
func CountPixels(encoded []byte) (int, error) {
	frame, err := findFirstFrame(encoded)
	return frame.pixelCount, err
}

// Convert returns the first frame of an image in sRGB, upright and on a white background.
func Convert(encoded []byte, limits Limits, step StepFunc) ([]byte, error) {
	return ConvertWithMetadata(encoded, ReadMetadata(encoded, step), limits, step)
}

// ConvertWithMetadata is Convert for pixels that another decoder has extracted. It ignores the metadata in encoded.
func ConvertWithMetadata(encoded []byte, metadata Metadata, limits Limits, step StepFunc) ([]byte, error) {
	frame, err := findFirstFrame(encoded)
	if err != nil {
		return nil, err
	}
	input := &steppingStream{reader: bytes.NewReader(frame.encoded), step: step}
	source, err := frame.decode(input)
	if input.err != nil {
		return nil, input.err
	} else if err != nil || source.Bounds().Empty() {
		return nil, ErrInvalid
	}
	scaled, err := scaleDown(source, frame.canvas, limits.MaxSide, step)
	if err != nil {
		return nil, err
	}
	if err := metadata.convertToSRGB(scaled, source, step); err != nil {
		return nil, err
	}
	blendWithWhite(scaled)
	upright := applyOrientation(scaled, metadata.orientation)
	for quality := highQuality; ; quality = lowQuality {
		output := &steppingStream{step: step}
		if err := jpeg.Encode(output, upright, &jpeg.Options{Quality: quality}); err != nil {
			return nil, err
		}
		side := max(upright.Rect.Dx(), upright.Rect.Dy())
		if len(output.written) <= limits.MaxBytes || side == 1 {
			return output.written, nil
		}
		// The lower quality saves about a third.
		if ratio := float64(limits.MaxBytes) / float64(len(output.written)); quality == lowQuality || ratio < 0.6 {
			if upright, err = scaleDown(upright, upright.Rect, max(1, int(float64(side)*0.95*math.Sqrt(ratio))), step); err != nil {
				return nil, err
			}
		}
	}
}

// steppingStream calls step before each read or write, because the codecs have no other way to be interrupted.
type steppingStream struct {
	reader  io.Reader
	written []byte
	step    StepFunc
	err     error // Of step.
}

func (s *steppingStream) Read(buffer []byte) (int, error) {
	if s.err == nil {
		s.err = s.step()
	}
	if s.err != nil {
		return 0, s.err
	}
	return s.reader.Read(buffer[:min(len(buffer), stepBytes)])
}

func (s *steppingStream) Write(data []byte) (int, error) {
	s.written = append(s.written, data...)
	return len(data), s.step()
}

// scaleDown gives each pixel of the result the mean of the area that it covers. It converts one row of source at a time, whereas the
// filters of golang.org/x/image/draw hold 32 bytes for each pixel of an intermediate image, and cannot be interrupted.
// The colors of the result are not premultiplied, despite its type.
func scaleDown(source image.Image, bounds image.Rectangle, maxSide int, step StepFunc) (*image.RGBA, error) {
	sourceWidth, sourceHeight := bounds.Dx(), bounds.Dy()
	longSide := max(sourceWidth, sourceHeight, maxSide)
	width, height := max(1, (sourceWidth*maxSide+longSide/2)/longSide), max(1, (sourceHeight*maxSide+longSide/2)/longSide)
	result, row := image.NewRGBA(image.Rect(0, 0, width, height)), image.NewRGBA(image.Rect(0, 0, sourceWidth, 1))
	sums, convertedY := make([]uint32, len(row.Pix)), -1
	for y := range height {
		if err := step(); err != nil {
			return nil, err
		}
		clear(sums)
		for sourceY := y * sourceHeight / height; sourceY*height < (y+1)*sourceHeight; sourceY++ {
			if sourceY != convertedY {
				clear(row.Pix) // What source does not cover is transparent.
				draw.Draw(row, row.Rect, source, bounds.Min.Add(image.Pt(0, sourceY)), draw.Src)
				convertedY = sourceY
			}
			weight := uint32(measureOverlap(sourceY, height, y, sourceHeight))
			for index, value := range row.Pix[:len(sums)] {
				sums[index] += weight * uint32(value)
			}
		}
		averageColumns(result.Pix[y*result.Stride:][:4*width], sums, uint64(sourceWidth*sourceHeight))
	}
	return result, nil
}

// measureOverlap returns the common length of the intervals with the given indexes and lengths, of two divisions of one line.
func measureOverlap(index, length, otherIndex, otherLength int) int {
	return min((index+1)*length, (otherIndex+1)*otherLength) - max(index*length, otherIndex*otherLength)
}

// averageColumns writes colors that are not premultiplied. sums has premultiplied RGBA values, and the weights of a pixel add up to totalWeight.
func averageColumns(pixels []byte, sums []uint32, totalWeight uint64) {
	width, sourceWidth, scale := len(pixels)/4, len(sums)/4, 1/float64(totalWeight)
	for x := range width {
		var total [4]uint64
		for sourceX := x * sourceWidth / width; sourceX*width < (x+1)*sourceWidth; sourceX++ {
			weight := uint64(measureOverlap(sourceX, width, x, sourceWidth))
			for channel, sum := range sums[4*sourceX:][:4] {
				total[channel] += weight * uint64(sum)
			}
		}
		colorScale := 0xff / float64(max(total[3], 1))
		for channel := range 3 {
			pixels[4*x+channel] = byte(min(float64(total[channel])*colorScale+0.5, 0xff))
		}
		pixels[4*x+3] = byte(min(float64(total[3])*scale+0.5, 0xff))
	}
}

// blendWithWhite makes the result of scaleDown opaque. Browsers blend after the conversion to sRGB.
func blendWithWhite(pixels *image.RGBA) {
	for rest := pixels.Pix; len(rest) >= 4; rest = rest[4:] {
		if alpha := int(rest[3]); alpha != 0xff {
			for channel, value := range rest[:3] {
				rest[channel] = byte(0xff - ((0xff-int(value))*alpha+0x7f)/0xff)
			}
			rest[3] = 0xff
		}
	}
}
