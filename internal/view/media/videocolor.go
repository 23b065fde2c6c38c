package media

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"

	"mumble.social/mumble/internal/view/media/resize"
)

// minHDHeight is the coded height from which Chromium takes a video that names no matrix for BT.709.
const minHDHeight = 720

// sdMatrix is one of ffmpeg's two names of BT.601.
const sdMatrix = "smpte170m"

// videoColor is how a browser interprets the samples of a video.
type videoColor struct {
	// assumedMatrix is empty if the video names its matrix.
	assumedMatrix string
	// isImplicitSD is true for BT.601 with an incomplete description, which Chromium replaces by BT.709 in HLS but not in a file.
	isImplicitSD bool
	// metadata applies after the matrix.
	metadata resize.Metadata
}

// frameInfoPattern matches the output of the filter showinfo for one frame.
var frameInfoPattern = regexp.MustCompile(`(?s) s:\d+x(\d+) .*?color_space:(\S+) color_primaries:(\S+) color_trc:(\S+)`)

// The code points of ITU-T H.273, by ffmpeg's names. Browsers display the other usual values like sRGB.
var (
	widePrimaries = map[string]uint8{"bt2020": 9, "smpte431": 11, "smpte432": 12}
	hdrTransfers  = map[string]uint8{"smpte2084": 16, "arib-std-b67": 18}
)

// probeColor decodes the first frame.
func (i ffmpegInput) probeColor(ctx context.Context) (color videoColor, err error) {
	const srgbPrimaries, srgbTransfer = 1, 13
	i.rotates = false
	log, err := i.runFFmpeg(ctx, nil, "-map", "0:v:0", "-frames:v", "1", "-vf", "showinfo", "-f", "null", "-")
	fields := frameInfoPattern.FindStringSubmatch(string(log))
	if fields == nil {
		return color, err
	}
	if height, _ := strconv.Atoi(fields[1]); fields[2] == "unknown" {
		if color.assumedMatrix = sdMatrix; height >= minHDHeight {
			color.assumedMatrix = "bt709"
		}
	}
	color.isImplicitSD = fields[3] == "unknown" && slices.Contains([]string{sdMatrix, "bt470bg"}, cmp.Or(color.assumedMatrix, fields[2]))
	color.metadata = resize.NewVideoMetadata(max(widePrimaries[fields[3]], srgbPrimaries), max(hdrTransfers[fields[4]], srgbTransfer))
	return color, nil
}
