package media

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/media/mediaurl"
	"mumble.social/mumble/internal/view/media/resize"
)

const (
	// MaxVideoBytes is a host's default limit of a blob.
	MaxVideoBytes      = 300 << 20
	maxVideoDownloads  = 8
	videoTimeout       = 5 * time.Minute
	maxFFmpegProcesses = 2
	ffmpegTimeout      = time.Minute
	// ffmpegNiceness gives ffmpeg a third of the weight of a node's thread. At 19, a busy machine would starve it.
	ffmpegNiceness = 5
	// One processor transcodes 1080p60 in about real time. Those processes are counted apart, so that they delay no copy.
	maxTranscodings    = 1
	transcodingTimeout = 30 * time.Minute
	// maxPrimingPackets is how many audio packets an untrimmed file can hide, for its encoder's delay and padding. They last about 0.1 s.
	maxPrimingPackets = 5
)

// processPool bounds the number and the duration of one kind of ffmpeg process.
type processPool struct {
	*semaphore.Weighted
	timeout time.Duration
}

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
		if err := s.videoDownloads.Acquire(ctx, blob.hostURL, 1); err != nil {
			return err
		}
		defer s.videoDownloads.Release(blob.hostURL, 1)
		return s.downloadBlob(ctx, blob, filepath.Join(workspace, mediaurl.OriginalFile), MaxVideoBytes, videoTimeout)
	}}
}

// produceHLS copies the first video and audio streams into one fragmented MP4. HLS has no edit lists, so a copy would play
// what the author has trimmed. Such a stream is transcoded, and video to at most 1,280 pixels on a side.
func (s *Server) produceHLS(ctx context.Context, blob hostedBlob, workspace string) error {
	hidden, err := s.countHiddenPackets(ctx, blob, workspace)
	if err != nil {
		return err
	}
	pool, codecArgs := s.ffmpegProcesses, []string{"-c", "copy"}
	if hidden.videoCount > 0 {
		pool, codecArgs = s.transcodings, []string{
			"-c:v", "libx264", "-preset", "ultrafast", "-threads", "1", "-filter_threads", "1", "-pix_fmt", "yuv420p", "-c:a", "aac", "-force_key_frames", "expr:gte(t,n_forced*4)",
			"-maxrate", "4M", "-bufsize", "8M", "-vf", "scale='min(1280,iw)':'min(1280,ih)':force_original_aspect_ratio=decrease:force_divisible_by=2",
		}
	} else if hidden.audioCount > maxPrimingPackets {
		pool, codecArgs = s.transcodings, []string{"-c:v", "copy", "-c:a", "aac"}
	}
	return s.runFFmpeg(ctx, pool, blob, workspace, nil, slices.Concat(streamArgs, []string{"-map_metadata", "-1"}, codecArgs, []string{"-f", "hls",
		"-hls_playlist_type", "vod", "-hls_time", "4", "-hls_segment_type", "fmp4", "-hls_flags", "single_file", "-hls_segment_filename", mediaurl.StreamFile, mediaurl.PlaylistFile})...)
}

// streamArgs make the video stream 0 of the output, and the audio stream 1.
var streamArgs = []string{"-map", "0:v:0", "-map", "0:a:0?"}

// discardedPacketPattern matches the flags of a packet that is decoded but not played (AV_PKT_FLAG_DISCARD, 4), in the format framecrc.
var discardedPacketPattern = regexp.MustCompile(`F=0x[[:xdigit:]]*[4-7C-F]\b`)

type hiddenPackets struct{ videoCount, audioCount int }

// countHiddenPackets lists the packets without decoding them.
func (s *Server) countHiddenPackets(ctx context.Context, blob hostedBlob, workspace string) (hiddenPackets, error) {
	packets, output := io.Pipe()
	result := make(chan hiddenPackets, 1)
	go func() {
		var hidden hiddenPackets
		for lines := bufio.NewScanner(packets); lines.Scan(); {
			switch line := lines.Bytes(); {
			case !discardedPacketPattern.Match(line):
			case bytes.HasPrefix(line, []byte("0,")):
				hidden.videoCount++
			default:
				hidden.audioCount++
			}
		}
		result <- hidden
		_, _ = io.Copy(io.Discard, packets) // It ends when output is closed.
	}()
	err := s.runFFmpeg(ctx, s.ffmpegProcesses, blob, workspace, output, slices.Concat(streamArgs, []string{"-c", "copy", "-f", "framecrc", "-"})...)
	_ = output.Close() // It cannot fail.
	return <-result, err
}

func (s *Server) producePoster(ctx context.Context, blob hostedBlob, workspace string) error {
	if err := s.runFFmpeg(ctx, s.ffmpegProcesses, blob, workspace, nil, "-map", "0:v:0", "-frames:v", "1", "-q:v", "2", "-threads", "1", "-f", "mjpeg", mediaurl.PosterFile); err != nil {
		return err
	}
	return s.convertImage(ctx, blob, filepath.Join(workspace, mediaurl.PosterFile), presets[mediaurl.Thumbnail])
}

// runFFmpeg reads the original as an MP4 whatever its content, because other formats can name further files and URLs.
func (s *Server) runFFmpeg(ctx context.Context, pool processPool, blob hostedBlob, workspace string, stdout io.Writer, outputArgs ...string) error {
	original, _, err := s.openFile(ctx, blob, s.newOriginalRecipe(), mediaurl.OriginalFile)
	if err != nil {
		return err
	}
	defer original.Close()
	if err := pool.Acquire(ctx, 1); err != nil {
		return err
	}
	defer pool.Release(1)
	ctx, cancel := context.WithTimeout(ctx, pool.timeout)
	defer cancel()
	inputArgs := []string{"-nostdin", "-loglevel", "quiet", "-protocol_whitelist", "file", "-threads", "1", "-max_pixels", fmt.Sprint(resize.MaxPixels), "-f", "mov", "-i", "/dev/fd/3"}
	command := exec.CommandContext(ctx, s.config.FFmpegPath, slices.Concat(inputArgs, outputArgs)...)
	command.Dir, command.ExtraFiles, command.Stdout = workspace, []*os.File{original}, stdout
	command.Env = []string{"LD_LIBRARY_PATH=" + os.Getenv("LD_LIBRARY_PATH")} // The node's environment can have credentials.
	if err := command.Start(); err != nil {
		return fmt.Errorf("start ffmpeg: %w", err)
	}
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, command.Process.Pid, ffmpegNiceness) // It fails if ffmpeg has exited.
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	for isOversized := false; ; {
		select {
		case err := <-exited:
			if isOversized {
				return newContentError("MediaTooLarge", "the video %s expands to more than %d bytes", blob.CID, 2*MaxVideoBytes)
			} else if err != nil && ctx.Err() == nil {
				return newContentError("InvalidMedia", "ffmpeg cannot read the blob %s as an MP4 video", blob.CID)
			}
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
			// The samples of an MP4 can overlap, and the muxer for HLS ignores the option -fs.
			if info, err := os.Stat(filepath.Join(workspace, mediaurl.StreamFile)); err == nil && info.Size() > 2*MaxVideoBytes {
				isOversized = true
				cancel()
			}
		}
	}
}
