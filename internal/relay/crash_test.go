package relay

import (
	"context"
	"errors"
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

func TestLogHoldsNoBatchThatFollowsOneWhichACrashCanLose(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	s := openTestStorage(t, filesystem, time.Now())
	if _, err := s.Submit(t.Context(), &repostate.Batch{ResumeState: repostate.ResumeState{{Key: "marker", Value: []byte{1}}}}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _ = s.Submit(ctx, buildSyncBatch(1))
	if err := s.log.Sync(); err != nil {
		t.Fatal(err)
	}

	s = openTestStorage(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), time.Now())
	head, _ := s.LoadHead(testDID)
	if markers, _ := s.ScanResumeState("", "z", 1); head.Exists() && len(markers) == 0 {
		t.Error("the crash kept the second batch and lost the first")
	}
}

func buildSyncBatch(revs ...ids.TID) *repostate.Batch {
	batch := &repostate.Batch{}
	for _, rev := range revs {
		frame := (&firehose.Sync{Seq: 1, DID: testDID, Rev: rev, Time: time.Unix(0, 0)}).Append(nil)
		batch.Changes = append(batch.Changes, repostate.Change{DID: testDID, Head: repostate.Head{Rev: rev, Epoch: cid.SumCBOR(nil)}, Frames: [][]byte{frame}})
	}
	return batch
}

func submitBatch(t *testing.T, s *sink, batch *repostate.Batch) {
	t.Helper()
	wait, err := s.Submit(t.Context(), batch)
	if err == nil {
		err = wait(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestFramesOfATornBatchAreNotPublishedTwice(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	s := openTestStorage(t, filesystem, time.Now())
	for index, change := range buildSyncBatch(1, 2).Changes { // The event with the command is missing.
		if err := errors.Join(s.log.Append(eventlog.Event{Seq: s.publisher.NextSeq() + int64(index), Payload: append([]byte{0}, change.Frames[0]...)}), s.log.Sync()); err != nil {
			t.Fatal(err)
		}
	}
	otherAccount := buildSyncBatch(9)
	otherAccount.Changes[0].DID = "did:web:other.test"
	for _, batch := range []*repostate.Batch{otherAccount, buildSyncBatch(1, 2, 3)} {
		filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{})
		s = openTestStorage(t, filesystem, time.Now())
		submitBatch(t, s, batch)
	}
	var revs []ids.TID
	err := s.scanLog(t.Context(), s.log.TrimmedSeq(), func(event eventlog.Event) error {
		summary, err := firehose.Peek(replication.ExtractContent(event.Payload))
		revs = append(revs, summary.Rev)
		return err
	})
	if expected := []ids.TID{9, 1, 2, 3}; err != nil || !slices.Equal(revs, expected) {
		t.Errorf("the log has the revisions %d, error = %v; expected %d", revs, err, expected)
	}
}
