package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/repostate"
)

func TestReplacedRelayOmitsOnlyTheEventsThatItsSubscribersHave(t *testing.T) {
	const rev = ids.TID(5)
	epoch, now := cid.SumCBOR(nil), time.Now()
	frames := [][]byte{
		(&firehose.Identity{Seq: 1, DID: testDID, Time: now}).Append(nil),
		(&firehose.Account{Seq: 1, DID: testDID, Time: now, Active: true}).Append(nil),
		(&firehose.Sync{Seq: 1, DID: testDID, Time: now, Rev: rev}).Append(nil),
	}
	for name, test := range map[string]struct {
		previous repostate.Head
		expected []firehose.Type
	}{
		"first change": {repostate.Head{}, nil},
		"reinstatement": {
			repostate.Head{Epoch: epoch, Status: repostate.StatusTakendown}, []firehose.Type{firehose.TypeIdentity, firehose.TypeAccount},
		},
		"return after a deletion": {
			repostate.Head{Epoch: epoch, Status: repostate.StatusDeleted}, []firehose.Type{firehose.TypeIdentity, firehose.TypeAccount, firehose.TypeSync},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := openTestStorage(t, vfs.NewMem(), now)
			s.published.beforeLoss = map[repostate.HostID]ids.TID{0: rev}
			change := repostate.Change{DID: testDID, Previous: test.previous, Head: repostate.Head{Epoch: epoch, Rev: rev}, Frames: frames, IsHistory: true}
			wait, err := s.Submit(t.Context(), &repostate.Batch{Changes: []repostate.Change{change}})
			if err != nil || wait(t.Context()) != nil {
				t.Fatal("the batch was not stored:", err)
			}
			var published []firehose.Type
			err = s.scanLog(t.Context(), s.log.TrimmedSeq(), func(event eventlog.Event) error {
				summary, err := firehose.Peek(replication.ExtractContent(event.Payload))
				published = append(published, summary.Type)
				return err
			})
			if err != nil || !slices.Equal(published, test.expected) {
				t.Errorf("published %v, error = %v; expected %v", published, err, test.expected)
			}
		})
	}
}

func TestRevisionFromTheFutureDoesNotCountAsTheHostsPosition(t *testing.T) {
	s, now := openTestStorage(t, vfs.NewMem(), time.Now()), time.Now()
	frames := [][]byte{(&firehose.Identity{Seq: 1, DID: testDID, Time: now}).Append(nil)}
	var batch repostate.Batch
	for _, revTime := range []time.Time{now, now.Add(4 * time.Minute)} {
		batch.Changes = append(batch.Changes, repostate.Change{DID: testDID, Head: repostate.Head{Epoch: cid.SumCBOR(nil), Rev: ids.NewTID(revTime, 0)}, Frames: frames})
	}
	wait, err := s.Submit(t.Context(), &batch)
	if err != nil || wait(t.Context()) != nil {
		t.Fatal("the batch was not stored:", err)
	}
	if actual, expected := s.published.unsaved[0], ids.NewTID(now, 0); actual != expected {
		t.Errorf("the host's published revision is %s, expected %s", actual, expected)
	}
}
