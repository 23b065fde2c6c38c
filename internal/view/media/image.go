package media

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/view/media/mediaurl"
	"mumble.social/mumble/internal/view/media/resize"
)

const (
	// MaxImageBytes is ten times the limit of an image in a post.
	MaxImageBytes = 20 << 20
	// maxImageDownloads also bounds the originals that wait on disk for their conversion.
	maxImageDownloads = 64
	// maxAccountImages leaves most of a host's downloads to its other accounts.
	maxAccountImages = 8
	// maxJPEGHeaderBytes is how much of a JPEG that ffmpeg decodes is searched for metadata.
	maxJPEGHeaderBytes   = 1 << 20
	imageDownloadTimeout = 20 * time.Second
	// processorsPerConversion leaves most processors free, because a read takes no turn and cannot interrupt a step.
	processorsPerConversion = 4
	// imageJobTimeout includes the waits, and maxConversionTime only the time with a processor.
	imageJobTimeout   = time.Minute
	maxConversionTime = 20 * time.Second
)

var presets = map[mediaurl.Preset]resize.Limits{
	mediaurl.Thumbnail:       {MaxSide: 1000, MaxBytes: 140_000},
	mediaurl.Fullsize:        {MaxSide: 2000, MaxBytes: 1_000_000},
	mediaurl.Avatar:          {MaxSide: 400, MaxBytes: 50_000},
	mediaurl.AvatarThumbnail: {MaxSide: 128, MaxBytes: 10_000},
	mediaurl.Banner:          {MaxSide: 1500, MaxBytes: 250_000},
}

// serveImage ignores the format that follows "@".
func (s *Server) serveImage(w http.ResponseWriter, r *http.Request) error {
	preset := r.PathValue("preset")
	limits, isKnown := presets[mediaurl.Preset(preset)]
	if !isKnown {
		return NewNotFoundError("%.64q is not a preset of images", preset)
	}
	cidText, _, _ := strings.Cut(r.PathValue("file"), "@")
	blob, err := s.authorizeRequest(r, mediaurl.ParseRecordPath(r.URL.Query().Get(mediaurl.RecordParameter)), cidText)
	if err != nil {
		return err
	}
	produce := func(ctx context.Context, blob hostedBlob, workspace string) error {
		ctx, cancel := context.WithTimeout(ctx, imageJobTimeout)
		defer cancel()
		release, err := s.accountImages.acquire(ctx, blob, 1)
		if err != nil {
			return err
		}
		defer release()
		if err := s.imageDownloads.Acquire(ctx, blob.hostURL, 1); err != nil {
			return err
		}
		defer s.imageDownloads.Release(blob.hostURL, 1)
		path := filepath.Join(workspace, preset)
		if err := s.downloadBlob(ctx, blob, path, MaxImageBytes, imageDownloadTimeout); err != nil {
			return err
		}
		err = s.convertImage(ctx, blob, path, limits, nil)
		if errors.Is(err, errInvalidImage) && s.config.FFmpegPath != "" {
			return s.convertJPEGWithFFmpeg(ctx, blob, path, limits)
		}
		return err
	}
	return s.serveFile(w, r, blob, recipe{[]string{preset}, produce}, preset, "image/jpeg")
}

// convertJPEGWithFFmpeg is for the valid forms that Go's decoders refuse, such as progressive scans of 4:2:0 with restart markers.
func (s *Server) convertJPEGWithFFmpeg(ctx context.Context, blob hostedBlob, path string, limits resize.Limits) error {
	const frameName = "frame.png"
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	header, err := io.ReadAll(io.LimitReader(file, maxJPEGHeaderBytes))
	if err != nil || !resize.IsJPEG(header) {
		return cmp.Or(err, errInvalidImage)
	}
	metadata := resize.ReadMetadata(header, ctx.Err)
	input := ffmpegInput{programPath: s.config.FFmpegPath, blob: blob, file: file, format: "jpeg_pipe", workspace: filepath.Dir(path)}
	err = s.ffmpegProcesses.runTurn(ctx, blob, func(ctx context.Context) error {
		return input.extractFrame(ctx, frameName, limits.MaxSide, "1", "auto") // Browsers ignore the aspect ratio of an image's pixels.
	})
	if err != nil {
		return err
	} else if err := os.Rename(filepath.Join(input.workspace, frameName), path); err != nil {
		return err
	}
	return s.convertImage(ctx, blob, path, limits, &metadata)
}

// convertImage replaces the file at path. It runs as bulk work, which gives way to reads and live commits. A nil metadata means that of the file.
func (s *Server) convertImage(ctx context.Context, blob hostedBlob, path string, limits resize.Limits, metadata *resize.Metadata) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	pixelCount, err := resize.CountPixels(encoded)
	if err != nil {
		return convertResizeError(err)
	}
	encoded = nil // Only the images that hold decodedPixels are in memory.
	pixelCount = max(pixelCount, resize.MaxPixels/max(1, runtime.GOMAXPROCS(0)/processorsPerConversion))
	release, err := s.decodedPixels.acquire(ctx, blob, int64(pixelCount))
	if err != nil {
		return err
	}
	defer release()
	if encoded, err = os.ReadFile(path); err != nil {
		return err
	}
	ticket, err := s.node.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Bulk, Tenant: "media", Account: string(blob.DID)})
	if err != nil {
		return err
	}
	defer ticket.Release()
	usedTime, stepStart := time.Duration(0), time.Now()
	step := func() error {
		if usedTime += time.Since(stepStart); usedTime > maxConversionTime {
			return newContentError("MediaTooLarge", "the image %s takes more than %s to decode", blob.CID, maxConversionTime)
		}
		err := errors.Join(ticket.Yield(ctx), ctx.Err())
		stepStart = time.Now()
		return err
	}
	if metadata == nil {
		metadata = new(resize.ReadMetadata(encoded, step))
	}
	converted, err := resize.ConvertWithMetadata(encoded, *metadata, limits, step)
	if ticket.Release(); err != nil {
		return convertResizeError(err)
	}
	return os.WriteFile(path, converted, 0o600)
}

var errInvalidImage = newContentError("InvalidMedia", "%v", resize.ErrInvalid)

func convertResizeError(err error) error {
	switch {
	case errors.Is(err, resize.ErrTooLarge):
		return newContentError("MediaTooLarge", "%v", err)
	case errors.Is(err, resize.ErrInvalid):
		return errInvalidImage
	}
	return err
}
