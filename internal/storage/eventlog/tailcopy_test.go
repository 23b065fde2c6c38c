package eventlog

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mumble.social/mumble/internal/platform/durable"
)

// copyingLog follows the contract of CommitWithCopy.
type copyingLog struct {
	*Log
	markedSeq, committedSeq int64
	copiedCount             int
}

func newCopyingOptions(fs vfs.FS, syncedSeq int64) Options {
	return Options{FS: fs, Dir: "/data/log", SegmentBytes: 256 << 10, RetentionBytes: 256 << 10, DisableTail: true, SyncedSeq: syncedSeq}
}

func (l *copyingLog) commitEvents(t testing.TB, count int) {
	t.Helper()
	for range count {
		requireNoError(t, l.Append(newEvent(l.AppendedSeq()+seqStep)))
	}
	isCopied, err := l.CommitWithCopy()
	requireNoError(t, err)
	if l.committedSeq = l.LastSeq(); isCopied {
		l.copiedCount++
	} else {
		l.markedSeq = l.committedSeq
	}
}

// reopenDamaged returns false if Open reports the damage, and otherwise requires every committed event.
func (l *copyingLog) reopenDamaged(t testing.TB, disk vfs.FS, description ...any) (isOpened bool) {
	t.Helper()
	recovered, err := Open(newCopyingOptions(disk, l.markedSeq))
	if errors.Is(err, ErrCorrupt) {
		return false
	}
	requireNoError(t, err)
	defer recovered.Close()
	if recovered.LastSeq() < l.committedSeq {
		t.Fatalf("LastSeq() = %d and no error after %v, expected at least %d", recovered.LastSeq(), description, l.committedSeq)
	}
	checkEvents(t, recovered)
	return true
}

// openCopyingLog returns a log whose last four commits are copied.
func openCopyingLog(t testing.TB, disk vfs.FS) *copyingLog {
	t.Helper()
	log := &copyingLog{Log: openLog(t, newCopyingOptions(disk, 0))}
	for range minCommitsForSlots + 5 {
		log.commitEvents(t, 1)
	}
	if log.copiedCount != 4 {
		t.Fatalf("copiedCount = %d, expected 4", log.copiedCount)
	}
	return log
}

func TestCopiedCommitTakesOneSync(t *testing.T) {
	syncCount := 0
	log := openCopyingLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			syncCount++
		}
		return nil
	})))
	syncCount, log.copiedCount = 0, 0
	log.commitEvents(t, 5)
	log.commitEvents(t, 40) // It exceeds a slot.
	if syncCount != 2 || log.copiedCount != 1 {
		t.Errorf("syncCount = %d, copiedCount = %d, expected 2 and 1", syncCount, log.copiedCount)
	}
	for seq := int64(seqStep); seq <= log.LastSeq(); seq += seqStep {
		if event, err := log.Read(seq); err != nil || !isExpectedEvent(event, seq) {
			t.Fatalf("Read(%d) = seq %d, error %v", seq, event.Seq, err)
		}
	}
}

func TestDamageToTheLastCopiedCommitsIsRepaired(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := openCopyingLog(t, disk)
	start := log.active.size
	log.commitEvents(t, 2)
	log.commitEvents(t, 2)
	for offset := start; offset < log.active.size; offset += 397 {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		overwriteByte(t, damaged, log.active.path, offset)
		if !log.reopenDamaged(t, damaged, "damage at offset", offset) {
			t.Fatalf("damage at offset %d was reported, expected a repair", offset)
		}
	}
}

func TestNoContiguousDamageLosesACopiedCommitSilently(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 4))
	log := openCopyingLog(t, disk)
	path, size, reservedOffset := log.active.path, log.active.size, log.writer.copier.reservedOffset
	boundaries := []int64{0, reservedOffset, getSlotOffset(reservedOffset, 0), getSlotOffset(reservedOffset, 1), size - 1, size}
	for _, entry := range log.active.index {
		boundaries = append(boundaries, entry.offset)
	}
	for range 8 {
		boundaries = append(boundaries, size-random.Int64N(8<<10))
	}
	for _, start := range boundaries {
		for _, end := range boundaries {
			if end < start {
				continue
			}
			damaged := disk.CrashClone(vfs.CrashCloneCfg{})
			file, err := damaged.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			if start < end {
				_, err = file.WriteAt(make([]byte, end-start), start)
			} else {
				err = durable.TruncateFile(file, path, start)
			}
			requireNoError(t, errors.Join(err, file.Close()))
			log.reopenDamaged(t, damaged, "the loss of the bytes from, to", start, end)
		}
	}
}

func TestPowerLossAndDamageNeverLoseACopiedCommitSilently(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(5, 6))
	log := new(copyingLog)
	var lastPath string
	var lastOffset int64 // Of the last committed byte.
	var err error
	// No cleanup closes it, which would block after a failure inside a write.
	log.Log, err = Open(newCopyingOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSyncData || lastPath == "" {
			return nil
		}
		crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		damaged := crashed.CrashClone(vfs.CrashCloneCfg{})
		if !log.reopenDamaged(t, crashed, "a power loss before", op) {
			t.Fatalf("a power loss before %v was reported as damage", op)
		}
		if log.active.path == lastPath { // Damage to a sealed file fails only its readers.
			overwriteByte(t, damaged, lastPath, lastOffset)
			log.reopenDamaged(t, damaged, "damage and a power loss before", op)
		}
		return nil
	})), 0))
	requireNoError(t, err)
	for round := range 90 { // The last segment is a recycled file.
		log.commitEvents(t, []int{1, 2, 3, 30, 1, 1, 8}[round%7])
		lastPath, lastOffset = log.writer.segment.path, log.writer.writtenBytes-1
	}
	if log.copiedCount < 20 || !log.writer.isRecycled {
		t.Errorf("copiedCount = %d, isRecycled = %t, expected at least 20 and true", log.copiedCount, log.writer.isRecycled)
	}
}
