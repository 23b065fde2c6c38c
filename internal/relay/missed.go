package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
	"mumble.social/mumble/internal/sync/reposync/identitysync"
)

// A relay that has lost its disk announces the changes of status and identity that its subscribers have missed.

const maxConcurrentShardReads = 8

func (r *lossRecord) getAnnounced(did ids.DID) announcedState {
	hash := accountlimit.HashAccount(did)
	return r.announcedShards[selectShard(hash)].getState(hash)
}

// isErasure reports whether change is that of an account without a head whose identity no host can serve.
func isErasure(change *repostate.Change) bool {
	id := change.Identity
	return !change.Head.Exists() && id != nil && (id.Tombstoned || id.Host == "" || !id.SigningKey.Defined())
}

// addMissed returns batch with the #identity and #account events that the first change of each account lacks.
func (r *lossRecord) addMissed(batch *repostate.Batch, now time.Time) *repostate.Batch {
	completed := batch
	for index := range batch.Changes {
		change := &batch.Changes[index]
		if change.Previous.Exists() || change.Identity == nil {
			continue
		}
		if frames := r.completeFrames(change, now); len(frames) > len(change.Frames) {
			if completed == batch {
				completed = new(*batch)
				completed.Changes = slices.Clone(batch.Changes)
			}
			completed.Changes[index].Frames = frames
		}
	}
	return completed
}

func (r *lossRecord) completeFrames(change *repostate.Change, now time.Time) [][]byte {
	const placeholderSeq = 1
	hasType := func(frameType firehose.Type) bool {
		return slices.ContainsFunc(change.Frames, func(frame []byte) bool {
			summary, _ := firehose.Peek(frame)
			return summary.Type == frameType
		})
	}
	var missed [][]byte
	announced := r.getAnnounced(change.DID)
	isIdentityNew := !change.Head.Exists() || r.directorySeq != nil && change.Identity.Seq > *r.directorySeq ||
		announced.hasOtherIdentity(newAnnouncedState(change.DID, &change.Head))
	if isIdentityNew && !hasType(firehose.TypeIdentity) {
		event := firehose.Identity{Seq: placeholderSeq, DID: change.DID, Time: now, Handle: change.Identity.Handle}
		missed = append(missed, event.Append(nil))
	}
	isReactivated := change.Head.Exists() && change.Head.Active() && announced.getStatus() != repostate.StatusActive
	if (isReactivated || isErasure(change)) && !hasType(firehose.TypeAccount) {
		event := firehose.Account{Seq: placeholderSeq, DID: change.DID, Time: now, Active: isReactivated}
		if !isReactivated {
			event.Status = repostate.StatusDeleted.String()
		}
		missed = append(missed, event.Append(nil))
	}
	return append(missed, change.Frames...)
}

func formatShardKey(shardIndex int) string { return announcedPrefix + string(rune(shardIndex)) }

// copyAnnounced stores the archive's shards in a state that starts empty.
func (k *recordKeeper) copyAnnounced(ctx context.Context) error {
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentShardReads)
	for shardIndex := range announcedShardCount {
		reads.Go(func() error {
			shard, err := k.archive.ReadObject(ctx, formatAnnouncedName(shardIndex))
			if errors.Is(err, archive.ErrNotFound) {
				return nil
			} else if err != nil {
				return err
			}
			k.sink.published.announcedShards[shardIndex] = shard
			return k.sink.writeRow(formatShardKey(shardIndex), shard)
		})
	}
	return reads.Wait()
}

// loadAnnounced reads what copyAnnounced has stored.
func (r *lossRecord) loadAnnounced(source storage) error {
	for shardIndex := range announcedShardCount {
		if _, err := source.group.View([]byte(formatShardKey(shardIndex)), func(value []byte) error {
			r.announcedShards[shardIndex] = slices.Clone(value)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// describePredecessor returns nil unless the state began with an empty disk, and the archive had a position in the directory.
func (r *lossRecord) describePredecessor(identities *identity.Replica) *identitysync.Predecessor {
	if r.directorySeq == nil {
		return nil
	}
	hasHost := func(hostID repostate.HostID) bool { return r.beforeLoss[hostID] != 0 }
	return &identitysync.Predecessor{DirectorySeq: *r.directorySeq, HasHost: hasHost, HasFormerHost: func(id *identity.Identity) bool {
		return slices.ContainsFunc(identities.ListFormerHosts(id.DID), func(hostURL string) bool { return hasHost(repostate.NewHostID(hostURL)) })
	}}
}
