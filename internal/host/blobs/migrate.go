package blobs

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

const (
	migrationConcurrency = 4
	// migrationInterval separates the passes. A later one finds an upload that began before the format was raised.
	migrationInterval = time.Hour
)

// NewMigrator returns the leader's periodic task that moves the content of blobs from the database to the archive. Its progress
// is the metadata itself, so the next leader continues where it has stopped.
func NewMigrator(b *backend.Backend) func(context.Context) error {
	s := newService(b)
	var completedAt time.Time
	return func(ctx context.Context) error {
		if !s.canWriteObjects() || time.Since(completedAt) < migrationInterval {
			return nil
		}
		blobCount := 0
		isInDatabase := func(did ids.DID, _ cid.CID, stored metadata) (bool, error) {
			return !stored.isObject() && !b.Store.GetRepo(did).IsDeleted(), nil
		}
		err := s.visitBatches(ctx, isInDatabase, func(did ids.DID, batch []cid.CID) error {
			blobCount += len(batch)
			return s.migrateBatch(ctx, did, batch)
		})
		if err != nil {
			return err
		}
		if completedAt = time.Now(); blobCount > 0 {
			b.Logger.Info("moved every blob from the database to the archive", "blobs", blobCount)
		}
		return nil
	}
}

// migrateBatch keeps the copies that succeed, also if others fail.
func (s service) migrateBatch(ctx context.Context, did ids.DID, batch []cid.CID) error {
	copies := make([]*stagedContent, len(batch))
	tasks, copyCtx := errgroup.WithContext(ctx)
	tasks.SetLimit(migrationConcurrency)
	for index, blob := range batch {
		tasks.Go(func() (err error) {
			if copyCtx.Err() == nil {
				copies[index], err = s.copyToArchive(ctx, did, blob)
			}
			return err
		})
	}
	copyErr := tasks.Wait()
	if !slices.ContainsFunc(copies, func(copied *stagedContent) bool { return copied != nil }) {
		return copyErr
	}
	_, err := s.Committer.Update(did, func(change *commit.Change) error {
		change.Account = nil
		for index, copied := range copies {
			stored, _, err := readMetadata(s.Store.Group.Reader(), did, batch[index])
			if err != nil && !xrpc.HasErrorName(err, errorBlobNotFound) {
				return err
			}
			if err == nil && copied != nil { // MarkOrphans finds the copy of a blob that has been deleted meanwhile.
				s.releaseContent(change.Command, stored.location)
				stored.location = copied.publish(change.Command)
				change.Set(state.BlobKey(did, batch[index]), stored.encode())
			}
		}
		return nil
	})
	return cmp.Or(err, copyErr)
}

// copyToArchive returns nil for a blob that is no longer in the database.
func (s service) copyToArchive(ctx context.Context, did ids.DID, blob cid.CID) (copied *stagedContent, err error) {
	err = s.Store.View(func(snapshot pebble.Reader) error {
		stored, _, err := readMetadata(snapshot, did, blob)
		if xrpc.HasErrorName(err, errorBlobNotFound) || stored.isObject() {
			return nil
		} else if err != nil {
			return err
		}
		id, err := s.writeObject(ctx, io.NewSectionReader(&chunkReader{snapshot: snapshot, storage: stored.storage}, 0, stored.size))
		if err == nil {
			copied = &stagedContent{service: s, object: id}
		}
		return err
	})
	return copied, err
}
