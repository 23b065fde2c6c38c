package relay

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/repostate"
)

const testDID = ids.DID("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa")

func openTestStorage(t *testing.T, filesystem vfs.FS, now time.Time) *storage {
	t.Helper()
	node := &daemon.Node{FS: filesystem, DataDir: "/data", Logger: slog.New(slog.DiscardHandler), Now: func() time.Time { return now }}
	s, err := openStorage(node, Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.close() })
	return s
}

// storeRevision stores a batch whose head, checkpoint and frames all name rev.
func storeRevision(t *testing.T, s *storage, rev ids.TID, frameCount int) {
	t.Helper()
	change := repostate.Change{DID: testDID, Head: repostate.Head{Rev: rev, Epoch: cid.SumCBOR(nil)}}
	for range frameCount {
		change.Frames = append(change.Frames, (&firehose.Sync{Seq: 1, DID: testDID, Rev: rev, Time: time.Unix(0, 0)}).Append(nil))
	}
	wait, err := s.Submit(t.Context(), &repostate.Batch{
		Changes: []repostate.Change{change}, Checkpoint: repostate.Checkpoint{{Key: "cursor", Value: fmt.Append(nil, uint64(rev))}},
	})
	if err == nil {
		err = wait(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestPowerLossKeepsFramesHeadsAndCursorsTogether(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	filesystem, now := vfs.NewCrashableMem(), time.Now()
	var rev ids.TID
	var expectedFrameCount int
	var publishedSeq int64
	for range 20 {
		now = now.Add(time.Duration(random.IntN(20)-10) * time.Second) // The clock steps in both directions.
		s := openTestStorage(t, filesystem, now)
		head, err := s.LoadHead(testDID)
		checkpoint, _ := s.ScanCheckpoint("", "z", 10)
		if err != nil || head.Rev != rev || rev > 0 && string(checkpoint[0].Value) != strconv.FormatUint(uint64(rev), 10) {
			t.Fatalf("after power loss: head rev=%d, checkpoint=%q, error=%v; expected rev=%d in both", head.Rev, checkpoint, err, rev)
		}
		frameCount := 0
		err = s.scanLog(t.Context(), s.log.TrimmedSeq(), func(event eventlog.Event) error {
			summary, err := firehose.Peek(extractFrame(event.Payload))
			if frameCount++; summary.Seq != event.Seq {
				t.Errorf("event %d holds a frame with seq=%d", event.Seq, summary.Seq)
			}
			return err
		})
		if err != nil || frameCount != expectedFrameCount || s.nextSeq <= publishedSeq {
			t.Fatalf("after power loss: %d frames, nextSeq=%d, error=%v; expected %d frames and nextSeq above %d",
				frameCount, s.nextSeq, err, expectedFrameCount, publishedSeq)
		}
		for range random.IntN(10) {
			rev++
			count := random.IntN(3)
			storeRevision(t, s, rev, count)
			expectedFrameCount += count
		}
		publishedSeq = s.log.LastSeq()
		filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(2) * 50, RNG: random})
	}
}

func TestSequenceNumbersAreNotReusedAfterTheLossOfADisk(t *testing.T) {
	filesystem, start := vfs.NewCrashableMem(), time.Now()
	s := openTestStorage(t, filesystem, start)
	oldDisk := filesystem.CrashClone(vfs.CrashCloneCfg{})
	storeRevision(t, s, 1, 1000)
	publishedSeq := s.log.LastSeq()

	if restored := openTestStorage(t, oldDisk, start.Add(time.Second)); restored.nextSeq <= publishedSeq {
		t.Errorf("old disk: nextSeq = %d, expected above %d", restored.nextSeq, publishedSeq)
	}
	if empty := openTestStorage(t, vfs.NewMem(), start.Add(time.Second)); empty.log.TrimmedSeq() <= publishedSeq {
		t.Errorf("empty disk: TrimmedSeq = %d, expected cursor %d to be outdated", empty.log.TrimmedSeq(), publishedSeq)
	}
}

func TestStoreHasTheUpdatesThatRetentionRemovesFromTheLog(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	node := &daemon.Node{FS: filesystem, DataDir: "/data", Logger: slog.New(slog.DiscardHandler), Now: time.Now}
	s, err := openStorage(node, Config{Retention: Retention{Bytes: 32 << 10}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	const lastRev = 1000
	for rev := range ids.TID(lastRev) {
		storeRevision(t, s, rev+1, 1)
	}
	restarted := openTestStorage(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), time.Now())
	if head, err := restarted.LoadHead(testDID); head.Rev != lastRev || s.log.SizeBytes() > 64<<10 {
		t.Errorf("after power loss: rev=%d with a log of %d bytes, error = %v; expected rev=%d and a trimmed log", head.Rev, s.log.SizeBytes(), err, lastRev)
	}
}
