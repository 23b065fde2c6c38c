package media

import (
	"context"
	"errors"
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
	maxImageDownloads    = 64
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
		if err := s.imageDownloads.Acquire(ctx, blob.hostURL, 1); err != nil {
			return err
		}
		defer s.imageDownloads.Release(blob.hostURL, 1)
		path := filepath.Join(workspace, preset)
		if err := s.downloadBlob(ctx, blob, path, MaxImageBytes, imageDownloadTimeout); err != nil {
			return err
		}
		return s.convertImage(ctx, blob, path, limits)
	}
	return s.serveFile(w, r, blob, recipe{[]string{preset}, produce}, preset, "image/jpeg")
}

// convertImage replaces the file at path. It runs as bulk work, which gives way to reads and live commits.
func (s *Server) convertImage(ctx context.Context, blob hostedBlob, path string, limits resize.Limits) error {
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
	if err := s.decodedPixels.Acquire(ctx, int64(pixelCount)); err != nil {
		return err
	}
	defer s.decodedPixels.Release(int64(pixelCount))
	if encoded, err = os.ReadFile(path); err != nil {
		return err
	}
	ticket, err := s.node.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Bulk, Tenant: "media", Account: string(blob.DID)})
	if err != nil {
		return err
	}
	defer ticket.Release()
	usedTime, stepStart := time.Duration(0), time.Now()
	converted, err := resize.Convert(encoded, limits, func() error {
		if usedTime += time.Since(stepStart); usedTime > maxConversionTime {
			return newContentError("MediaTooLarge", "the image %s takes more than %s to decode", blob.CID, maxConversionTime)
		}
		err := errors.Join(ticket.Yield(ctx), ctx.Err())
		stepStart = time.Now()
		return err
	})
	if ticket.Release(); err != nil {
		return convertResizeError(err)
	}
	return os.WriteFile(path, converted, 0o600)
}

func convertResizeError(err error) error {
	switch {
	case errors.Is(err, resize.ErrTooLarge):
		return newContentError("MediaTooLarge", "%v", err)
	case errors.Is(err, resize.ErrInvalid):
		return newContentError("InvalidMedia", "%v", err)
	}
	return err
}
