package durable

import (
	"errors"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// A collection scans the stacks of goroutines that are in the system call, and fails if the runtime's state is wrong.
func TestSyncDataSucceedsDuringGarbageCollection(t *testing.T) {
	file, err := CreateFile(vfs.Default, filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var writers errgroup.Group
	for offset := range int64(16) {
		writers.Go(func() error {
			_, err := file.WriteAt([]byte{1}, offset)
			return errors.Join(err, SyncData(file))
		})
		runtime.GC()
	}
	if err := writers.Wait(); err != nil {
		t.Fatal(err)
	}
}

// pipeFile has a descriptor that the kernel cannot sync.
type pipeFile struct {
	vfs.File
	descriptor int
}

func (f pipeFile) Fd() uintptr { return uintptr(f.descriptor) }

func TestSyncDataReturnsTheKernelsError(t *testing.T) {
	var descriptors [2]int
	if err := syscall.Pipe(descriptors[:]); err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(descriptors[0])
	defer syscall.Close(descriptors[1])
	if err := SyncData(pipeFile{descriptor: descriptors[1]}); !errors.Is(err, syscall.EINVAL) {
		t.Fatalf("SyncData of a pipe: error = %v, expected %v", err, syscall.EINVAL)
	}
}
