package eventlog_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/eventlog"
)

func TestOpenDiscardsAPartialBatch(t *testing.T) {
	random, filesystem := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	var expectedSeq int64
	for range 100 {
		log, err := eventlog.Open(eventlog.Options{
			FS: filesystem, Dir: "log", EndsBatch: func(event eventlog.Event) bool { return event.Tag == 1 },
		})
		if err != nil || log.LastSeq() != expectedSeq {
			t.Fatalf("lastSeq = %d, error = %v; expected %d", log.LastSeq(), err, expectedSeq)
		}
		for remainingCount := random.IntN(3); remainingCount >= 0; remainingCount-- {
			events := make([]eventlog.Event, 1+random.IntN(12))
			for index := range events {
				events[index] = eventlog.Event{Seq: expectedSeq + 1 + int64(index), Payload: make([]byte, random.IntN(8<<10))}
			}
			if last := &events[len(events)-1]; remainingCount > 0 { // The crash tears the last batch.
				last.Tag, expectedSeq = 1, last.Seq
			}
			if err := log.Append(events...); err != nil {
				t.Fatal(err)
			}
		}
		if err := log.Sync(); err != nil {
			t.Fatal(err)
		}
		filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{})
	}
}

func TestBatchStaysInOneSegment(t *testing.T) {
	log, err := eventlog.Open(eventlog.Options{FS: vfs.NewMem(), Dir: "log", SegmentBytes: 4 << 10, EndsBatch: func(eventlog.Event) bool { return true }})
	if err != nil {
		t.Fatal(err)
	}
	payload := make([]byte, 8<<10)
	err = errors.Join(log.Append(eventlog.Event{Seq: 1, Payload: payload}, eventlog.Event{Seq: 2, Payload: payload}), log.Commit(), log.TrimThrough(1))
	if err != nil || log.TrimmedSeq() != 0 {
		t.Errorf("trimmedSeq = %d, error = %v; expected the batch to remain whole", log.TrimmedSeq(), err)
	}
}
