package eventlog

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestPowerLossAtEveryWriteKeepsCommittedEvents(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var committedSeq int64
	options := newOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		for _, percent := range []int{0, 50, 100} {
			recovered := openLog(t, newOptions(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})))
			if recovered.LastSeq() < committedSeq {
				t.Fatalf("LastSeq() = %d after a power loss before %v, expected at least %d", recovered.LastSeq(), op, committedSeq)
			}
			requireNoError(t, commitEvents(recovered, 1))
			checkEvents(t, recovered)
		}
		return nil
	})))
	options.RetentionBytes = 30 << 10 // Files are recycled before the Reset.
	log := openLog(t, options)
	for round := range 16 {
		requireNoError(t, commitEvents(log, 1+round))
		committedSeq = log.LastSeq()
		if round == 13 {
			requireNoError(t, log.Reset(committedSeq+100*seqStep))
		}
	}
	requireNoError(t, log.Close())
}

func overwriteByte(t testing.TB, fs vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	defer file.Close()
	original, err := readAt(file, offset, 1)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte{^original[0]}, offset)
	requireNoError(t, err)
}

func TestDamageToSyncedDataIsCorruption(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := openLog(t, newOptions(disk))
	requireNoError(t, commitEvents(log, 2))
	path, firstCommitBytes := log.active.path, log.active.size
	requireNoError(t, commitEvents(log, 2))
	secondCommitBytes, crashed := log.active.size, disk.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, log.Close())

	for offset := int64(0); offset < secondCommitBytes; offset += 1 + offset/20 {
		// After a crash, only a later record can prove that a record was synced.
		damaged := crashed.CrashClone(vfs.CrashCloneCfg{})
		overwriteByte(t, damaged, path, offset)
		if _, err := Open(newOptions(damaged)); errors.Is(err, ErrCorrupt) != (offset < firstCommitBytes) {
			t.Fatalf("damage at offset %d, with %d bytes in the first commit: Open error = %v", offset, firstCommitBytes, err)
		}
		// After Close, every record is known to be synced.
		damaged = disk.CrashClone(vfs.CrashCloneCfg{})
		overwriteByte(t, damaged, path, offset)
		if _, err := openLog(t, newOptions(damaged)).Read(log.LastSeq()); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("damage at offset %d of a sealed segment: Read error = %v, expected ErrCorrupt", offset, err)
		}
	}
}

func TestFailedSyncPublishesNothingAndIsPermanent(t *testing.T) {
	isFailing := false
	log := openLog(t, newOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing && op.Kind == errorfs.OpFileSyncData {
			isFailing = false
			return syscall.EIO
		}
		return nil
	}))))
	isFailing = true
	for range 2 {
		if err := commitEvents(log, 1); !errors.Is(err, syscall.EIO) || log.LastSeq() != 0 {
			t.Fatalf("commit error = %v, LastSeq() = %d, expected EIO and 0", err, log.LastSeq())
		}
	}
}

func FuzzOpen(f *testing.F) {
	disk := vfs.NewCrashableMem()
	log := openLog(f, newOptions(disk))
	requireNoError(f, commitEvents(log, 2))
	requireNoError(f, commitEvents(log, 2))
	path, size := log.active.path, log.active.size
	f.Add(uint16(40), []byte("damage"))
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		file, err := damaged.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt(damage, int64(offset)%(size+1))
		requireNoError(t, errors.Join(err, file.Close()))
		if recovered, err := Open(newOptions(damaged)); !errors.Is(err, ErrCorrupt) {
			requireNoError(t, err)
			checkEvents(t, recovered)
		}
	})
}
