package host

import (
	"context"
	"time"

	"mumble.social/mumble/internal/host/blobs"
)

// CollectBlobs runs the hourly collection as of now.
func (h *Host) CollectBlobs(ctx context.Context, now time.Time) error {
	return blobs.CollectGarbage(ctx, h.backend, now)
}
