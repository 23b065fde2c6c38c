package relay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
)

func TestAnnouncedShardMatchesAMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), make(announcedStates)
	var shard announcedShard
	for range 200 {
		changes := make(announcedStates)
		for range random.IntN(8) {
			hash := accountlimit.AccountHash{byte(random.IntN(32))}
			changes[hash] = announcedState{byte(random.IntN(3))}
			expected[hash] = changes[hash]
		}
		shard = shard.mergeStates(changes)
		entryCount := 0
		for hash, state := range expected {
			if actual := shard.getState(hash); actual != state {
				t.Fatalf("the state of %x is %x, expected %x", hash, actual, state)
			} else if state != (announcedState{}) {
				entryCount++
			}
		}
		if len(shard) != entryCount*announcedEntryBytes {
			t.Fatalf("the shard has %d bytes, expected %d entries", len(shard), entryCount)
		}
	}
}

func TestFirstHeadOfAWebAccountIsComparedWithItsAnnouncedState(t *testing.T) {
	const did = ids.DID("did:web:alice.test")
	head := repostate.Head{Epoch: cid.SumCBOR(nil), IdentityVersion: 1, Rev: 5}
	renamed, moved, deactivated := head, head, head
	renamed.IdentityVersion, moved.Epoch, deactivated.Status = 2, cid.SumCBOR([]byte{1}), repostate.StatusDeactivated
	for announced, expected := range map[repostate.Head][]firehose.Type{
		head: nil, renamed: {firehose.TypeIdentity}, moved: {firehose.TypeIdentity}, deactivated: {firehose.TypeAccount},
	} {
		var record lossRecord
		hash := accountlimit.HashAccount(did)
		record.announcedShards[selectShard(hash)] = announcedShard{}.mergeStates(announcedStates{hash: newAnnouncedState(did, &announced)})
		var actual []firehose.Type
		for _, frame := range record.completeFrames(&repostate.Change{DID: did, Head: head, Identity: &identity.Identity{DID: did}}, time.Now()) {
			summary, _ := firehose.Peek(frame)
			actual = append(actual, summary.Type)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("after %+v, the events are %v, expected %v", announced, actual, expected)
		}
	}
}
