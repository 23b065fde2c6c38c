package resize

import (
	"bytes"
	"fmt"
	"image"
	"image/gif"
	"image/png"
	"io"
	"net/http"
	"slices"

	"github.com/kovidgoyal/imaging/jpeg"
	"golang.org/x/image/webp"
)

const jpegType, pngType, gifType, webpType = "image/jpeg", "image/png", "image/gif", "image/webp"

// codecs has the accepted formats. The registry of package image would also have those that any dependency registers.
var codecs = map[string]struct {
	decodeConfig func(io.Reader) (image.Config, error)
	decode       func(io.Reader) (image.Image, error)
}{
	jpegType: {jpeg.DecodeConfig, jpeg.Decode}, // Unlike image/jpeg, it accepts components with unequal sampling factors.
	pngType:  {png.DecodeConfig, png.Decode},
	gifType:  {gif.DecodeConfig, gif.Decode},
	webpType: {webp.DecodeConfig, decodeWebP},
}

// IsJPEG reports whether encoded starts like a JPEG.
func IsJPEG(encoded []byte) bool { return http.DetectContentType(encoded) == jpegType }

// firstFrame is a still image whose header is within the limits.
type firstFrame struct {
	encoded []byte
	decode  func(io.Reader) (image.Image, error)
	// canvas is the displayed area in the coordinates of the decoded image. The frame of an animation may cover only a part of it.
	canvas     image.Rectangle
	pixelCount int
}

func findFirstFrame(encoded []byte) (frame firstFrame, err error) {
	contentType := http.DetectContentType(encoded)
	codec, isKnown := codecs[contentType]
	if !isKnown {
		return frame, ErrInvalid
	}
	frame.encoded, frame.decode = encoded, codec.decode
	var offset image.Point
	switch contentType {
	case webpType:
		frame.encoded, offset = extractWebPFrame(encoded)
	case pngType:
		frame.encoded, offset = extractPNGFrame(encoded)
	case jpegType:
		frame.encoded = slices.Concat(encoded, []byte{0xff, 0xd9}) // Browsers do not require the end marker.
	}
	for _, header := range [][]byte{frame.encoded, encoded} { // The second has the size of the canvas.
		config, err := codec.decodeConfig(bytes.NewReader(header))
		switch {
		case err != nil || config.Width < 1 || config.Height < 1:
			return frame, ErrInvalid
		case max(config.Width, config.Height) > MaxSide || config.Width*config.Height > MaxPixels:
			return frame, fmt.Errorf("%w: it has %d by %d pixels, expected at most %d in all and %d on a side", ErrTooLarge, config.Width, config.Height, MaxPixels, MaxSide)
		}
		frame.canvas, frame.pixelCount = image.Rect(0, 0, config.Width, config.Height).Sub(offset), max(frame.pixelCount, config.Width*config.Height)
	}
	return frame, nil
}
