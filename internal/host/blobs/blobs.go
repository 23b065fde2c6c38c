// Package blobs stores and serves the files that records refer to. A blob's metadata is replicated state. Its content is an
// object in the archive or, on a host without one, a run of chunk rows. It is public only while a current record refers to it.
// Handlers run concurrently, and the periodic tasks run on the leader. See journal/decisions/blobs-in-the-archive.md.
package blobs

import (
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/platform/scheduler"
)

// Limits of blobs.
const (
	// DefaultMaxBlobBytes is above the largest size that a lexicon allows, that of a video.
	DefaultMaxBlobBytes = 300 << 20
	// HighestMaxBlobBytes bounds that setting. The rate limit admits no more in an hour.
	HighestMaxBlobBytes = 2000 << 20
	// DefaultAccountStorageBytes is the default quota of one account's blobs.
	DefaultAccountStorageBytes = 10 << 30

	MaxConcurrentUploads   = 128
	MaxConcurrentDownloads = 1024
	MaxListLimit           = 1000

	// maxTransferMemoryBytes bounds the buffers of uploads and downloads. It is enough for one client's share of either.
	maxTransferMemoryBytes = MaxConcurrentUploads * maxUploadBufferBytes
)

type service struct {
	*backend.Backend
	outageLogging *rate.Sometimes
}

func newService(b *backend.Backend) service {
	return service{b, &rate.Sometimes{Interval: time.Minute}}
}

// Register adds the package's routes.
func Register(b *backend.Backend) {
	s, transfers := newService(b), scheduler.NewStallPool(maxTransferMemoryBytes)
	limitUploads := admission.LimitConcurrencyPerAccount(b.Auth, "blob uploads", MaxConcurrentUploads)
	limitDownloads := admission.LimitConcurrency("blob downloads", MaxConcurrentDownloads)
	b.Router.Procedure("com.atproto.repo.uploadBlob", b.Store.ServeUpdate(limitUploads(s.authenticateUpload(uploader{s, transfers}.uploadBlob))))
	b.Router.Query("com.atproto.repo.listMissingBlobs", b.ScheduleRead(b.Authenticate(s.listMissingBlobs)))
	b.Router.Query("com.atproto.sync.getBlob", b.Store.ServeRepoRead(limitDownloads(newDownloader(s, transfers).getBlob)))
	b.Router.Query("com.atproto.sync.listBlobs", b.ScheduleRead(s.listBlobs))
}
