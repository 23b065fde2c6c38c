package witness_test

import (
	"os"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/platform/witness"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newOptions(t *testing.T) witness.Options {
	return witness.Options{Directory: filepath.Join(t.TempDir(), "memory"), TokenPath: filepath.Join(t.TempDir(), "token"), Identity: "a"}
}

// runProcess starts from a disk at position, checks the verdict, and records each of recordedPositions.
func runProcess(t *testing.T, options witness.Options, position uint64, expected bool, recordedPositions ...uint64) {
	t.Helper()
	opened, err := witness.Open(options, position)
	requireNoError(t, err)
	if opened.IsDiskCurrent() != expected {
		t.Fatalf("IsDiskCurrent() = %t at position %d, expected %t", !expected, position, expected)
	}
	for _, recorded := range recordedPositions {
		requireNoError(t, opened.Record(recorded))
	}
	requireNoError(t, opened.Close())
}

func TestRestartProvesOnlyTheRecordedPosition(t *testing.T) {
	options := newOptions(t)
	runProcess(t, options, 0, false, 4, 5)
	runProcess(t, options, 5, true)
	runProcess(t, options, 6, true, 9)
	runProcess(t, options, 8, false)
	runProcess(t, options, 20, false) // The previous process never caught up.
}

func TestDiskBelowItsRecordedPositionIsOldUntilItHasCaughtUp(t *testing.T) {
	options := newOptions(t)
	for index, start := range []struct {
		position, recordedPosition uint64
		isOld                      bool
	}{{0, 0, false}, {0, 5, false}, {4, 0, true}, {9, 9, true}, {9, 0, false}} {
		opened, err := witness.Open(options, start.position)
		requireNoError(t, err)
		if opened.IsDiskOld() != start.isOld {
			t.Fatalf("IsDiskOld() = %t at start %d, expected %t", !start.isOld, index, start.isOld)
		}
		if start.recordedPosition > 0 {
			requireNoError(t, opened.Record(start.recordedPosition))
		}
		requireNoError(t, opened.Close())
	}
}

func TestOldDiskStaysOldThroughARebootUntilItHasCaughtUp(t *testing.T) {
	options := newOptions(t)
	runProcess(t, options, 0, false, 5)
	runProcess(t, options, 4, false)
	for _, isOld := range []bool{true, false} {
		requireNoError(t, os.RemoveAll(options.Directory))
		opened, err := witness.Open(options, 4)
		requireNoError(t, err)
		if opened.IsDiskOld() != isOld {
			t.Errorf("IsDiskOld() = %t after a reboot, expected %t", !isOld, isOld)
		}
		requireNoError(t, opened.Record(6))
		requireNoError(t, opened.Close())
	}
}

func TestCopyFromAnEarlierStartIsNotCurrent(t *testing.T) {
	options := newOptions(t)
	runProcess(t, options, 0, false, 5)
	oldToken, err := os.ReadFile(options.TokenPath)
	requireNoError(t, err)
	runProcess(t, options, 0, false, 2) // An empty disk, whose positions start again.
	requireNoError(t, os.WriteFile(options.TokenPath, oldToken, 0o600))
	runProcess(t, options, 5, false)
}

func TestAnotherDiskWithTheSameIdentityInvalidatesTheWitness(t *testing.T) {
	first, second := newOptions(t), newOptions(t)
	second.Directory, second.Identity = first.Directory, "b"
	runProcess(t, first, 0, false, 5)
	runProcess(t, second, 0, false, 1)
	runProcess(t, first, 5, true)
	second.Identity = first.Identity
	runProcess(t, second, 1, true)
	runProcess(t, first, 5, false)
}

func TestWitnessesOfRemovedDisksAreRemoved(t *testing.T) {
	directory := newOptions(t).Directory
	for _, identity := range []string{"a", "b", "c"} {
		options := newOptions(t)
		options.Directory, options.Identity = directory, identity
		runProcess(t, options, 0, false, 1)
		runProcess(t, options, 1, true)
		requireNoError(t, os.Remove(options.TokenPath))
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 {
		t.Fatalf("the directory has %d files, error %v, expected 1", len(entries), err)
	}
}

func TestDirectoryThatOthersCanWriteIsRefused(t *testing.T) {
	options := newOptions(t)
	runProcess(t, options, 0, false, 1)
	requireNoError(t, os.Chmod(options.Directory, 0o777))
	if _, err := witness.Open(options, 1); err == nil {
		t.Fatal("Open accepted a directory with mode 0777")
	}
}
