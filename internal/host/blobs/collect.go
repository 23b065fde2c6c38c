package blobs

import (
	"cmp"
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// GracePeriod is how long after its upload a blob is kept without a record that refers to it.
const GracePeriod = 6 * time.Hour

// CollectGarbage deletes the blobs of deleted accounts, and those uploaded before now minus
// GracePeriod that no record refers to. It must run on the leader.
func CollectGarbage(ctx context.Context, b *backend.Backend, now time.Time) error {
	s := service{b}
	return store.Scan(b.Store.Group.Reader(), store.PrefixBounds(state.BlobPrefix("")), func(key, _ []byte) error {
		did, blob, err := state.ParseBlobKey(key)
		if err != nil {
			return err
		}
		if _, isGarbage, err := s.checkGarbage(b.Store.GetRepo(did), blob, now); err != nil || !isGarbage {
			return cmp.Or(err, ctx.Err())
		}
		if err := s.deleteGarbage(did, blob, now); err != nil {
			return err
		}
		return ctx.Err()
	})
}

func (s service) checkGarbage(repo *state.Repo, blob cid.CID, now time.Time) (stored metadata, isGarbage bool, err error) {
	reader := s.Store.Group.Reader()
	stored, _, err = readMetadata(reader, repo.DID, blob)
	if xrpc.HasErrorName(err, errorBlobNotFound) { // Another collection has deleted it since the scan began.
		return stored, false, nil
	}
	if err != nil {
		return stored, false, err
	}
	if repo.Deleted {
		return stored, true, nil
	}
	// The records of a deactivated account may be imported after its blobs.
	if repo.Deactivated || now.Sub(stored.uploadedAt) < GracePeriod {
		return stored, false, nil
	}
	referenced, err := isReferenced(reader, repo.Storage, blob)
	return stored, !referenced, err
}

// deleteGarbage checks again while the account has no other change in flight.
func (s service) deleteGarbage(did ids.DID, blob cid.CID, now time.Time) error {
	_, err := s.Committer.Update(did, func(change *commit.Change) error {
		change.Account = nil
		stored, isGarbage, err := s.checkGarbage(change.Current, blob, now)
		if isGarbage {
			change.Delete(state.BlobKey(did, blob))
			change.DeletePrefix(stored.storage.Prefix())
			change.DeletePrefix(change.Current.Storage.BlobReferenceKey(blob, ""))
		}
		return err
	})
	return err
}
