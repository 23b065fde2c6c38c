package host

import (
	"context"
	"time"

	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/storage/replication"
)

// CollectBlobs runs the hourly collection as of now.
func (h *Host) CollectBlobs(ctx context.Context, now time.Time) error {
	return blobs.CollectGarbage(ctx, h.backend, now)
}

// MarkOrphanedBlobs runs the daily search as of now.
func (h *Host) MarkOrphanedBlobs(ctx context.Context, now time.Time) error {
	return blobs.MarkOrphans(ctx, h.backend, now)
}

// GetGroup returns the host's replicated group.
func (h *Host) GetGroup() *replication.Group { return h.backend.Store.Group }

// GetBackend returns the components below the endpoints.
func (h *Host) GetBackend() *backend.Backend { return h.backend }

// CheckWebIdentities runs the periodic check of did:web documents.
func (h *Host) CheckWebIdentities(ctx context.Context) error {
	return h.identities.CheckWebIdentities(ctx)
}

// CompleteRecovery runs the periodic task of that name.
func (h *Host) CompleteRecovery(ctx context.Context) error { return h.recovery.CompleteRecovery(ctx) }
