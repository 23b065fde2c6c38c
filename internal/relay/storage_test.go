package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/repostate"
)

const testDID = ids.DID("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa")

// testStorage is the sink of a standalone relay without an engine.
type testStorage struct {
	*sink
	isStarted atomic.Bool
	node      *daemon.Node
}

func (s *testStorage) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.group.Run(ctx) })
	tasks.Go(func() error {
		return s.group.Lead(ctx, func(ctx context.Context) (err error) {
			if s.publisher, err = s.group.NewPublisher(ctx); err == nil {
				err = s.startAt(ctx, computeClockSeq("", s.node.Now()))
			}
			s.isStarted.Store(err == nil)
			return err
		})
	})
	return tasks.Wait()
}

func (s *testStorage) Ready() error {
	if !s.isStarted.Load() {
		return errLeaderIsStarting
	}
	return nil
}

func (s *testStorage) Close() error { return s.group.Close() }

func openTestStorage(t *testing.T, filesystem vfs.FS, now time.Time) *sink {
	t.Helper()
	return openTestStorageWith(t, filesystem, now, Config{})
}

func openTestStorageWith(t *testing.T, filesystem vfs.FS, now time.Time, config Config) *sink {
	t.Helper()
	return daemontest.Start(t, "relay", func(node *daemon.Node) (*testStorage, error) {
		node.FS, node.DataDir, node.Now = filesystem, "/data", func() time.Time { return now }
		if err := durable.CreateDirectory(filesystem, node.DataDir); err != nil {
			return nil, err
		}
		opened, err := openStorage(node, config)
		return &testStorage{sink: &sink{storage: opened}, node: node}, err
	}, func(config *daemon.Config) { config.WitnessDir = "" }).Service.sink
}

// storeRevision stores a batch whose head, resume state and frames all name rev.
func storeRevision(t *testing.T, s *sink, rev ids.TID, frameCount int) {
	t.Helper()
	change := repostate.Change{DID: testDID, Head: repostate.Head{Rev: rev, Epoch: cid.SumCBOR(nil)}}
	for range frameCount {
		change.Frames = append(change.Frames, (&firehose.Sync{Seq: 1, DID: testDID, Rev: rev, Time: time.Unix(0, 0)}).Append(nil))
	}
	wait, err := s.Submit(t.Context(), &repostate.Batch{
		Changes: []repostate.Change{change}, ResumeState: repostate.ResumeState{{Key: "cursor", Value: fmt.Append(nil, uint64(rev))}},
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
		resumeState, _ := s.ScanResumeState("", "z", 10)
		if err != nil || head.Rev != rev || rev > 0 && string(resumeState[0].Value) != strconv.FormatUint(uint64(rev), 10) {
			t.Fatalf("after power loss: head rev=%d, checkpoint=%q, error=%v; expected rev=%d in both", head.Rev, resumeState, err, rev)
		}
		frameCount := 0
		err = s.scanLog(t.Context(), s.log.TrimmedSeq(), func(event eventlog.Event) error {
			summary, err := firehose.Peek(replication.ExtractContent(event.Payload))
			if frameCount++; summary.Seq != event.Seq {
				t.Errorf("event %d holds a frame with seq=%d", event.Seq, summary.Seq)
			}
			return err
		})
		if err != nil || frameCount != expectedFrameCount || s.publisher.NextSeq() <= publishedSeq {
			t.Fatalf("after power loss: %d frames, nextSeq=%d, error=%v; expected %d frames and nextSeq above %d",
				frameCount, s.publisher.NextSeq(), err, expectedFrameCount, publishedSeq)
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

	if restored := openTestStorage(t, oldDisk, start.Add(time.Second)); restored.publisher.NextSeq() <= publishedSeq {
		t.Errorf("old disk: nextSeq = %d, expected above %d", restored.publisher.NextSeq(), publishedSeq)
	}
	if empty := openTestStorage(t, vfs.NewMem(), start.Add(time.Second)); empty.log.TrimmedSeq() <= publishedSeq {
		t.Errorf("empty disk: TrimmedSeq = %d, expected cursor %d to be outdated", empty.log.TrimmedSeq(), publishedSeq)
	}
}

func TestStoreHasTheUpdatesThatRetentionRemovesFromTheLog(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	s := openTestStorageWith(t, filesystem, time.Now(), Config{Retention: Retention{Bytes: 32 << 10}})
	const lastRev = 1000
	for rev := range ids.TID(lastRev) {
		storeRevision(t, s, rev+1, 1)
	}
	restarted := openTestStorage(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), time.Now())
	if head, err := restarted.LoadHead(testDID); head.Rev != lastRev || s.log.SizeBytes() > 64<<10 {
		t.Errorf("after power loss: rev=%d with a log of %d bytes, error = %v; expected rev=%d and a trimmed log", head.Rev, s.log.SizeBytes(), err, lastRev)
	}
}
