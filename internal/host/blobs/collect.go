package blobs

import (
	"bytes"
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

// CollectGarbage deletes the blobs of deleted accounts, and those uploaded before now minus GracePeriod that no record refers to.
// It also deletes the objects that no restore needs any longer. It must run on the leader.
func CollectGarbage(ctx context.Context, b *backend.Backend, now time.Time) error {
	s := newService(b)
	err := s.visitBatches(ctx, func(did ids.DID, blob cid.CID, stored metadata) (bool, error) {
		return s.isGarbage(b.Store.GetRepo(did), blob, stored, now)
	}, func(did ids.DID, batch []cid.CID) error { return s.deleteGarbage(did, batch, now) })
	if err == nil {
		err = s.visitBatches(ctx, s.hasPrunableRows, func(did ids.DID, batch []cid.CID) error { return s.pruneReferences(ctx, did, batch) })
	}
	if err != nil {
		return err
	}
	return s.deleteExpiredObjects(ctx, now)
}

// maxPrunedRowsPerCommand bounds the time for which pruneReferences delays the account's writes.
const maxPrunedRowsPerCommand = 1024

func (s service) hasPrunableRows(did ids.DID, blob cid.CID, _ metadata) (bool, error) {
	repo := s.Store.GetRepo(did)
	if repo.IsDeleted() {
		return false, nil
	}
	keys, err := s.openReferences(s.Store.Group.Reader(), repo.Storage).listPrunableKeys(blob, minSkippedRowCount)
	return len(keys) == minSkippedRowCount, err
}

// pruneReferences deletes stale reference rows. It lists them while the account has no other change in flight, which could
// make one current again.
func (s service) pruneReferences(ctx context.Context, did ids.DID, batch []cid.CID) error {
	for len(batch) > 0 && ctx.Err() == nil {
		_, err := s.Committer.Update(did, func(change *commit.Change) error {
			change.Account = nil
			keys, err := s.openReferences(s.Store.Group.Reader(), change.Current.Storage).listPrunableKeys(batch[0], maxPrunedRowsPerCommand)
			for _, key := range keys {
				change.Delete(key)
			}
			if len(keys) < maxPrunedRowsPerCommand {
				batch = batch[1:]
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// visitBatches passes the selected blobs to visit, up to maxBatchCount of one account at a time. No iterator is open during
// visit, because it would keep the files of deleted rows.
func (s service) visitBatches(ctx context.Context, isSelected func(ids.DID, cid.CID, metadata) (bool, error), visit func(ids.DID, []cid.CID) error) error {
	for bounds := store.PrefixBounds(state.BlobPrefix("")); ; {
		var owner ids.DID
		var batch []cid.CID
		err := store.Scan(s.Store.Group.Reader(), bounds, func(key, row []byte) error {
			if len(batch) == maxBatchCount || len(batch) > 0 && !bytes.HasPrefix(key, state.BlobPrefix(owner)) {
				return store.ErrStopScan
			}
			did, blob, keyErr := state.ParseBlobKey(key)
			stored, rowErr := decodeMetadata(row)
			if err := cmp.Or(keyErr, rowErr, ctx.Err()); err != nil {
				return err
			}
			selected, err := isSelected(did, blob, stored)
			if selected {
				owner, batch = did, append(batch, blob)
			}
			return err
		})
		if err != nil || len(batch) == 0 {
			return err
		}
		if err := visit(owner, batch); err != nil {
			return err
		}
		bounds.LowerBound = append(state.BlobKey(owner, batch[len(batch)-1]), 0)
	}
}

func (s service) isGarbage(repo *state.Repo, blob cid.CID, stored metadata, now time.Time) (bool, error) {
	if repo.IsDeleted() {
		return true, nil
	}
	// The records of a deactivated account may be imported after its blobs.
	if repo.IsDeactivated() || now.Sub(stored.uploadedAt) < GracePeriod {
		return false, nil
	}
	referenced, err := s.openReferences(s.Store.Group.Reader(), repo.Storage).contains(context.Background(), blob)
	return !referenced, err
}

// deleteGarbage checks again while the account has no other change in flight.
func (s service) deleteGarbage(did ids.DID, batch []cid.CID, now time.Time) error {
	_, err := s.Committer.Update(did, func(change *commit.Change) error {
		change.Account = nil
		change.Delete(buildUsageKey(did))
		for _, blob := range batch {
			stored, _, err := readMetadata(s.Store.Group.Reader(), did, blob)
			if xrpc.HasErrorName(err, errorBlobNotFound) { // Another collection has deleted it since the scan.
				continue
			}
			isGarbage, checkErr := s.isGarbage(change.Current, blob, stored, now)
			if err := cmp.Or(err, checkErr); err != nil {
				return err
			}
			if isGarbage {
				change.Delete(state.BlobKey(did, blob))
				s.releaseContent(change.Command, stored.location)
				change.DeletePrefix(change.Current.Storage.BlobReferenceKey(blob, ""))
			}
		}
		return nil
	})
	return err
}
