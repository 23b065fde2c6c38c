package blobs

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
)

// The rows of a host that has replaced a lost archive name objects that the new one lacks. They are kept, because the operator
// may still find those objects, so a listing of missing blobs asks the archive.

// maxConcurrentChecks bounds the requests of one listing.
const maxConcurrentChecks = 32

// lostCountTimeout bounds the requests of CountLostBlobs. Every move and backup reads the status that has its result, so
// neither a large account nor an outage of the archive may fail that.
const lostCountTimeout = 2 * time.Second

func (s service) mayLackObjects() (bool, error) {
	movedRow, err := s.Store.ReadRow(state.MovedArchiveKey)
	return s.Store.Group.HasReplacedArchive() || movedRow != nil && s.getArchive() != nil, err
}

// CountLostBlobs returns how many of the uploaded blobs of CountBlobs the archive reports as absent within lostCountTimeout.
func CountLostBlobs(ctx context.Context, b *backend.Backend, snapshot pebble.Reader, repo *state.Repo) (int, error) {
	s := newService(b)
	if mayLackObjects, err := s.mayLackObjects(); !mayLackObjects || err != nil {
		return 0, err
	}
	var objects []objectID
	if err := s.RunInTurn(ctx, string(repo.DID), func(ctx context.Context) error {
		return s.openReferences(snapshot, repo.Storage).scan(ctx, cid.CID{}, func(blob cid.CID, _ string) (bool, error) {
			if uploaded, err := isUploaded(snapshot, repo.DID, blob); !uploaded || err != nil {
				return true, err
			}
			stored, _, err := readMetadata(snapshot, repo.DID, blob)
			if err == nil && stored.isObject() {
				objects = append(objects, stored.object)
			}
			return true, err
		})
	}); err != nil {
		return 0, err
	}
	checkCtx, cancel := context.WithTimeout(ctx, lostCountTimeout)
	defer cancel()
	var lostCount atomic.Int64
	checks, checkCtx := errgroup.WithContext(checkCtx)
	checks.SetLimit(maxConcurrentChecks)
	for index := 0; index < len(objects) && checkCtx.Err() == nil; index++ {
		checks.Go(func() error {
			isStored, err := s.getArchive().HasObject(checkCtx, objects[index].formatName())
			if err == nil && !isStored {
				lostCount.Add(1)
			}
			return err
		})
	}
	_ = checks.Wait() // See lostCountTimeout.
	return int(lostCount.Load()), ctx.Err()
}

// candidate is a blob that is missing, unless the archive has its object.
type candidate struct {
	blobReference
	object *objectID // Nil if the blob was never uploaded.
}

// selectMissing keeps the order of candidates.
func (s service) selectMissing(ctx context.Context, candidates []candidate) (missing []blobReference, err error) {
	isStored := make([]bool, len(candidates))
	var checks errgroup.Group
	for index, blob := range candidates {
		if blob.object != nil {
			checks.Go(func() (err error) {
				isStored[index], err = s.getArchive().HasObject(ctx, blob.object.formatName())
				return err
			})
		}
	}
	err = checks.Wait()
	for index, blob := range candidates {
		if !isStored[index] {
			missing = append(missing, blob.blobReference)
		}
	}
	return missing, s.convertArchiveError(err)
}
