package media

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/media/mediaurl"
)

const (
	// MaxVideoBytes is a host's default limit of a blob.
	MaxVideoBytes     = 300 << 20
	maxVideoDownloads = 8
	videoTimeout      = 5 * time.Minute
	// maxAccountVideos leaves half of the downloads of a host to its other accounts.
	maxAccountVideos = 2
	// maxPrimingPackets is how many audio packets an untrimmed file can hide, for its encoder's delay and padding. They last about 0.1 s.
	maxPrimingPackets = 5
)

func (s *Server) serveVideo(w http.ResponseWriter, r *http.Request) error {
	blob, err := s.authorizeRequest(r, bsky.PostCollection+"/"+r.PathValue("recordKey"), r.PathValue("cid"))
	if err != nil {
		return err
	}
	hls := recipe{[]string{mediaurl.StreamFile, mediaurl.PlaylistFile}, s.produceHLS}
	switch file, hasFFmpeg := r.PathValue("file"), s.config.FFmpegPath != ""; {
	case file == mediaurl.OriginalFile:
		return s.serveFile(w, r, blob, s.newOriginalRecipe(), file, "video/mp4")
	case file == mediaurl.PlaylistFile && !hasFFmpeg:
		w.Header().Set("Location", mediaurl.OriginalFile)
		w.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	case !hasFFmpeg:
		return NewNotFoundError("this view has no ffmpeg, and serves only %s", mediaurl.OriginalFile)
	case file == mediaurl.PlaylistFile:
		return s.serveFile(w, r, blob, hls, file, "application/vnd.apple.mpegurl")
	case file == mediaurl.StreamFile:
		return s.serveFile(w, r, blob, hls, file, "video/mp4")
	case file == mediaurl.PosterFile:
		return s.serveFile(w, r, blob, recipe{[]string{file}, s.producePoster}, file, "image/jpeg")
	default:
		return NewNotFoundError("a video has no file %.64q", file)
	}
}

func (s *Server) newOriginalRecipe() recipe {
	return recipe{[]string{mediaurl.OriginalFile}, func(ctx context.Context, blob hostedBlob, workspace string) error {
		ctx, cancel := context.WithTimeout(ctx, 2*videoTimeout)
		defer cancel()
		release, err := s.accountVideos.acquire(ctx, blob, 1)
		if err != nil {
			return err
		}
		defer release()
		if err := s.videoDownloads.Acquire(ctx, blob.hostURL, 1); err != nil {
			return err
		}
		defer s.videoDownloads.Release(blob.hostURL, 1)
		path := filepath.Join(workspace, mediaurl.OriginalFile)
		if err := s.downloadBlob(ctx, blob, path, MaxVideoBytes, videoTimeout); err != nil {
			return err
		}
		return validateVideo(blob, path)
	}}
}

// runWithOriginal calls work in a turn of pool. An open file keeps its disk space after an eviction, so a job waits without one.
// If the store drops the original meanwhile, the job fetches it again, and then waits as one of maxRetainedOriginals that keep it open.
func (s *Server) runWithOriginal(ctx context.Context, pool processPool, blob hostedBlob, workspace string, work func(context.Context, ffmpegInput) error) error {
	input := ffmpegInput{programPath: s.config.FFmpegPath, blob: blob, format: "mov", workspace: workspace}
	original, _, err := s.openFile(ctx, blob, s.newOriginalRecipe(), mediaurl.OriginalFile)
	if err != nil {
		return err
	}
	_ = original.Close() // It was not written.
	err = pool.runTurn(ctx, blob, func(ctx context.Context) (err error) {
		if input.file, err = s.openCheckedFile(blob, blob.formatName(mediaurl.OriginalFile)); input.file == nil {
			return err
		}
		defer input.file.Close()
		return work(ctx, input)
	})
	if err != nil || input.file != nil {
		return err
	}
	waitCtx, cancelWait := context.WithTimeout(ctx, maxWaitFactor*pool.timeout)
	defer cancelWait()
	release, err := pool.retainedOriginals.acquire(waitCtx, blob, 1)
	if err != nil {
		return err
	}
	defer release()
	if input.file, _, err = s.openFile(ctx, blob, s.newOriginalRecipe(), mediaurl.OriginalFile); err != nil {
		return err
	}
	defer input.file.Close()
	return pool.runTurn(ctx, blob, func(ctx context.Context) error { return work(ctx, input) })
}

// produceHLS copies the first video and audio streams into one fragmented MP4. HLS has no edit lists, so a copy would play
// what the author has trimmed. Such a stream is transcoded, and video to at most 1,280 pixels on a side. So is audio that players lack.
// The frames are never rotated: the stream gets the display matrix of the original.
func (s *Server) produceHLS(ctx context.Context, blob hostedBlob, workspace string) error {
	var packets packetSummary
	err := s.runWithOriginal(ctx, s.ffmpegProcesses, blob, workspace, func(ctx context.Context, input ffmpegInput) (err error) {
		if packets, err = input.summarizePackets(ctx); err != nil || packets.needsTranscoding() {
			return err
		}
		return input.copyVideo(ctx, packets, "copy")
	})
	if err != nil || !packets.needsTranscoding() {
		return err
	}
	return s.runWithOriginal(ctx, s.transcodings, blob, workspace, func(ctx context.Context, input ffmpegInput) error {
		if packets.hiddenVideoCount == 0 {
			return input.copyVideo(ctx, packets, "aac")
		}
		color, err := input.probeColor(ctx)
		if err != nil {
			return err
		}
		codecArgs := []string{
			"-c:v", "libx264", "-preset", "ultrafast", "-threads", "1", "-pix_fmt", "yuv420p", "-c:a", "aac", "-force_key_frames", "expr:gte(t,n_forced*4)",
			"-maxrate", "4M", "-bufsize", "8M", "-vf", "scale='min(1280,iw)':'min(1280,ih)':force_original_aspect_ratio=decrease:force_divisible_by=2",
		}
		if color.assumedMatrix != "" || color.isImplicitSD { // A browser could assume another matrix for the stream.
			codecArgs = append(codecArgs, "-colorspace", cmp.Or(color.assumedMatrix, sdMatrix), "-color_primaries", "bt709", "-color_trc", "bt709")
		}
		return input.writeHLS(ctx, codecArgs...)
	})
}

// copyVideo also completes the description of the colors of H.264, if a browser would otherwise display it unlike the original.
func (i ffmpegInput) copyVideo(ctx context.Context, packets packetSummary, audioCodec string) error {
	codecArgs := []string{"-c:v", "copy", "-c:a", audioCodec}
	if packets.videoCodec == "h264" {
		// After a failure, the plain copy can still succeed, because it parses less of the stream.
		if color, _ := i.probeColor(ctx); color.isImplicitSD &&
			i.writeHLS(ctx, append(codecArgs, "-bsf:v", "h264_metadata=matrix_coefficients=6:colour_primaries=1:transfer_characteristics=1")...) == nil {
			return nil
		}
	}
	return i.writeHLS(ctx, codecArgs...)
}

// streamArgs make the video stream 0 of the output, and the audio stream 1.
var streamArgs = []string{"-map", "0:v:0", "-map", "0:a:0?"}

func (i ffmpegInput) writeHLS(ctx context.Context, codecArgs ...string) error {
	_, err := i.runFFmpeg(ctx, nil, slices.Concat(streamArgs, []string{"-map_metadata", "-1"}, codecArgs, []string{"-f", "hls",
		"-hls_playlist_type", "vod", "-hls_time", "4", "-hls_segment_type", "fmp4", "-hls_flags", "single_file", "-hls_segment_filename", mediaurl.StreamFile, mediaurl.PlaylistFile})...)
	if err != nil {
		return err
	}
	err = copyDisplayMatrices(i.file, filepath.Join(i.workspace, mediaurl.StreamFile))
	if _, isDiskError := errors.AsType[*os.PathError](err); err == nil || isDiskError && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return newContentError("InvalidMedia", "ffmpeg found no video in the blob %s", i.blob.CID)
}

// discardedPacketPattern matches the flags of a packet that is decoded but not played (AV_PKT_FLAG_DISCARD, 4), in the format framecrc.
var discardedPacketPattern = regexp.MustCompile(`F=0x[[:xdigit:]]*[4-7C-F]\b`)

type packetSummary struct {
	hiddenVideoCount, hiddenAudioCount int
	videoCodec, audioCodec             string // Empty without such a stream.
}

func (p packetSummary) needsTranscoding() bool {
	return p.hiddenVideoCount > 0 || p.hiddenAudioCount > maxPrimingPackets || !slices.Contains([]string{"", "aac", "opus"}, p.audioCodec)
}

// summarizePackets lists the packets without decoding them.
func (i ffmpegInput) summarizePackets(ctx context.Context) (packetSummary, error) {
	packets, output := io.Pipe()
	result := make(chan packetSummary, 1)
	go func() {
		var summary packetSummary
		for lines := bufio.NewScanner(packets); lines.Scan(); {
			line := lines.Bytes()
			switch key, codec, _ := bytes.Cut(line, []byte(": ")); {
			case string(key) == "#codec_id 0":
				summary.videoCodec = string(codec)
			case string(key) == "#codec_id 1":
				summary.audioCodec = string(codec)
			case !discardedPacketPattern.Match(line):
			case bytes.HasPrefix(line, []byte("0,")):
				summary.hiddenVideoCount++
			default:
				summary.hiddenAudioCount++
			}
		}
		result <- summary
		_, _ = io.Copy(io.Discard, packets) // It ends when output is closed.
	}()
	_, err := i.runFFmpeg(ctx, output, slices.Concat(streamArgs, []string{"-c", "copy", "-f", "framecrc", "-"})...)
	_ = output.Close() // It cannot fail.
	return <-result, err
}

func (s *Server) producePoster(ctx context.Context, blob hostedBlob, workspace string) error {
	var color videoColor
	limits, path := presets[mediaurl.Thumbnail], filepath.Join(workspace, mediaurl.PosterFile)
	err := s.runWithOriginal(ctx, s.ffmpegProcesses, blob, workspace, func(ctx context.Context, input ffmpegInput) (err error) {
		input.rotates = true
		if color, err = input.probeColor(ctx); err != nil {
			return err
		}
		return input.extractFrame(ctx, mediaurl.PosterFile, limits.MaxSide, "sar", cmp.Or(color.assumedMatrix, "auto"))
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, imageJobTimeout)
	defer cancel()
	return s.convertImage(ctx, blob, path, limits, &color.metadata)
}
