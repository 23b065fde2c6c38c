package eventlog

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"
)

func TestAppendAndReadProceedWhileDiskIsBlocked(t *testing.T) {
	var isBlocking atomic.Bool
	blocked, released := make(chan struct{}), make(chan struct{})
	log := openLog(t, newOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		if isBlocking.CompareAndSwap(true, false) {
			close(blocked)
			<-released
		}
		return nil
	}))))
	requireNoError(t, log.Append(newEvent(seqStep)))
	isBlocking.Store(true)
	var syncs errgroup.Group
	syncs.Go(log.Sync)
	<-blocked
	for range 200 { // Several segments.
		requireNoError(t, log.Append(newEvent(log.AppendedSeq()+seqStep)))
	}
	log.Publish(log.AppendedSeq())
	checkEvents(t, log)
	close(released)
	requireNoError(t, syncs.Wait())
	requireNoError(t, log.Sync())
	if unsyncedBytes := log.UnsyncedBytes(); unsyncedBytes != 0 {
		t.Fatalf("UnsyncedBytes() = %d after Sync, expected 0", unsyncedBytes)
	}
	checkEvents(t, log)
}

func TestAppendBoundsUnsyncedBytes(t *testing.T) {
	log, payload := openLog(t, Options{FS: vfs.NewMem(), Dir: "/log"}), make([]byte, 1<<20)
	for seq := range int64(40) {
		requireNoError(t, log.Append(Event{Seq: seq + 1, Payload: payload}))
		if unsyncedBytes, limit := log.UnsyncedBytes(), int64(maxUnsyncedBytes+2*len(payload)); unsyncedBytes > limit {
			t.Fatalf("UnsyncedBytes() = %d, expected at most %d", unsyncedBytes, limit)
		}
	}
}

func TestLogAtRetentionRecyclesFilesAndSurvivesPowerLoss(t *testing.T) {
	disk, allocationCount := vfs.NewCrashableMem(), 0
	options := newOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpRemove {
			allocationCount++
		}
		return nil
	})))
	options.RetentionBytes = 100 << 10
	log := openLog(t, options)
	for round := range 100 {
		if round == 50 {
			allocationCount = 0
		}
		requireNoError(t, commitEvents(log, 5))
		recovered := openLog(t, newOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
		if recovered.LastSeq() != log.LastSeq() {
			t.Fatalf("LastSeq() = %d after a power loss, expected %d", recovered.LastSeq(), log.LastSeq())
		}
		checkEvents(t, recovered)
	}
	if allocationCount != 0 {
		t.Fatalf("the log created or removed %d files at its retention, expected 0", allocationCount)
	}
	names, err := disk.List(options.Dir)
	requireNoError(t, err)
	if spareCount := strings.Count(strings.Join(names, " "), spareSuffix); spareCount > defaultSpareSegments {
		t.Fatalf("the log has %d spare files, expected at most %d", spareCount, defaultSpareSegments)
	}
}
