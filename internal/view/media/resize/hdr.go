package resize

import (
	"math"

	"github.com/kovidgoyal/imaging/prism/meta"
)

// The code points of ITU-T H.273.
const linearTransfer, pqTransfer, hlgTransfer = 8, 16, 18

// The luminances are in cd/m². Chromium assumes peakLuminance for content that names none.
const whiteLuminance, peakLuminance = 203, 1000

// newToneMapper returns a function that converts an HDR color to linear light of the standard range, with the same primaries.
// It returns nil for other transfer functions. The library's conversion has another contrast than Chromium's.
func newToneMapper(points meta.CodingIndependentCodePoints) func(color *[3]float64) {
	var decodeColor func(*[3]float64)
	switch points.TransferCharacteristics {
	case pqTransfer:
		decodeColor = decodePQ
	case hlgTransfer:
		decodeColor = decodeHLG
	default:
		return nil
	}
	return func(color *[3]float64) {
		decodeColor(color)
		gain := computeGain(max(color[0], color[1], color[2]) / whiteLuminance)
		for channel := range color {
			color[channel] *= gain / whiteLuminance
		}
	}
}

// decodePQ converts signals to cd/m², by the EOTF of ITU-R BT.2100.
func decodePQ(color *[3]float64) {
	const m1, m2, c1, c2, c3 = 2610.0 / 16384, 2523.0 / 32, 3424.0 / 4096, 2413.0 / 128, 2392.0 / 128
	for channel, signal := range color {
		root := math.Pow(signal, 1/m2)
		color[channel] = 10_000 * math.Pow(max(root-c1, 0)/(c2-c3*root), 1/m1)
	}
}

// decodeHLG converts signals to cd/m², by the EOTF of ITU-R BT.2100 for a display of peakLuminance.
func decodeHLG(color *[3]float64) {
	const a, b, c, systemGamma = 0.17883277, 0.28466892, 0.55991073, 1.2
	for channel, signal := range color {
		if color[channel] = signal * signal / 3; signal > 0.5 {
			color[channel] = (math.Exp((signal-c)/a) + b) / 12
		}
	}
	scale := peakLuminance * math.Pow(0.2627*color[0]+0.6780*color[1]+0.0593*color[2], systemGamma-1)
	for channel := range color {
		color[channel] *= scale
	}
}

// computeGain returns the factor for a color whose largest channel is light, relative to whiteLuminance. It halves the light up to
// that white. From there, a quadratic Bézier curve with the same slope leads to 1 at peakLuminance. The curve fits measurements of Chromium.
func computeGain(light float64) float64 {
	const whiteGain, peak, controlWeight = 0.5, float64(peakLuminance) / whiteLuminance, 0.65
	const controlX = 1 + controlWeight*(1/whiteGain-1)
	if light <= 1 {
		return whiteGain
	} else if light >= peak {
		return 1 / light
	}
	const a, b = 1 - 2*controlX + peak, 2 * (controlX - 1)
	t := (math.Sqrt(b*b+4*a*(light-1)) - b) / (2 * a)
	return ((1-t)*(1-t)*whiteGain + 2*t*(1-t)*controlX*whiteGain + t*t) / light
}
