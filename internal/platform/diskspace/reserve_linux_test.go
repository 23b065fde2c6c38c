package diskspace

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
)

func newTestGuard(t *testing.T) (*Guard, *diskspacetest.Disk) {
	directory := t.TempDir()
	disk := diskspacetest.NewDisk(directory, 1<<30)
	return NewGuard(disk, directory, slog.New(slog.DiscardHandler)), disk
}

func createLog(t *testing.T, fs vfs.FS, path string) vfs.File {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireAvailableBytes(t *testing.T, guard *Guard, minBytes int64) {
	t.Helper()
	if availableBytes := guard.MeasureAvailableBytes(); availableBytes < minBytes {
		t.Fatalf("availableBytes=%d, expected at least %d", availableBytes, minBytes)
	}
}

func TestAnotherProcessGetsLittleOfTheReserve(t *testing.T) {
	guard, disk := newTestGuard(t)
	file := createLog(t, guard.FS(nil), filepath.Join(guard.directory, "log"))
	for range 50 {
		disk.Fill(0)
		_, err := file.Write(make([]byte, 4<<10))
		requireNoError(t, err)
		requireAvailableBytes(t, guard, ReserveBytes-2<<20)
	}
}

func TestLogWriteWaitsForSpaceAndNamesItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, disk := newTestGuard(t)
		var log strings.Builder
		guard.logger = slog.New(slog.NewTextHandler(&log, nil))
		path := filepath.Join(guard.directory, "log")
		file, result := createLog(t, guard.FS(nil), path), make(chan error, 1)
		guard.release(2*ReserveBytes, nil)
		disk.Fill(0)
		go func() {
			_, err := file.Write([]byte("entry"))
			result <- err
		}()
		time.Sleep(time.Minute)
		if synctest.Wait(); len(result) > 0 || !strings.Contains(log.String(), path) {
			t.Errorf("%d writes have ended, and the log is %q; expected none, and %s", len(result), log.String(), path)
		}
		disk.Clear()
		requireNoError(t, <-result)
	})
}

// A full ext4 can refuse to allocate the blocks that it has just freed.
type unallocatableFS struct{ vfs.FS }

func (fs unallocatableFS) Create(path string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errors.Join(os.Truncate(path, 0), errors.New("no space left on device"))
}

func TestRestartOnAFullDiskKeepsTheReserveOfAnEarlierRelease(t *testing.T) {
	directory := t.TempDir()
	disk := diskspacetest.NewDisk(directory, 1<<30)
	requireNoError(t, os.Mkdir(filepath.Join(directory, reserveDirectoryName), 0o700))
	for index := range 8 {
		requireNoError(t, createLog(t, disk, filepath.Join(directory, reserveDirectoryName, strconv.Itoa(index))).Preallocate(0, ReserveBytes/8))
	}
	var guard *Guard
	for range 3 {
		disk.Fill(0)
		guard = NewGuard(unallocatableFS{disk}, directory, slog.New(slog.DiscardHandler))
		requireAvailableBytes(t, guard, ReserveBytes)
	}
	if guard.release(2*ReserveBytes, nil); guard.reserve.sizeBytes > 0 {
		t.Errorf("%d bytes of the reserve cannot be released", guard.reserve.sizeBytes)
	}
}

func TestSpaceThatTheNodeFreesIsKeptFromAnotherProcess(t *testing.T) {
	guard, disk := newTestGuard(t)
	const fileBytes = 40 << 20
	path := filepath.Join(guard.directory, "table")
	requireNoError(t, createLog(t, disk, path).Preallocate(0, fileBytes))
	disk.Fill(0)
	guard.MeasureAvailableBytes()
	requireNoError(t, guard.FS(nil).Remove(path))
	disk.Fill(0)
	requireAvailableBytes(t, guard, ReserveBytes+fileBytes/2)
}

func TestReserveCoversAFlush(t *testing.T) {
	guard, disk := newTestGuard(t)
	const memTableBytes = 50 << 20
	guard.CoverFlush(memTableBytes)
	disk.Fill(0)
	requireAvailableBytes(t, guard, flushFloorBytes+memTableBytes)
}

func TestConcurrentReservationsExceedTheHeadroomByOneAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, _ := newTestGuard(t)
		const requestCount, reservedBytes, writtenBytes, initialHeadroomBytes = 100, 30, 10, 95
		var headroomBytes, refusalCount atomic.Int64
		headroomBytes.Store(initialHeadroomBytes)
		for range requestCount {
			go func() {
				reservation, err := guard.Reserve(t.Context(), reservedBytes, func() (int64, error) {
					if byteCount := headroomBytes.Load(); byteCount >= 0 {
						return byteCount, nil
					}
					return 0, ErrExhausted
				})
				if err != nil {
					refusalCount.Add(1)
					return
				}
				defer reservation.Release()
				time.Sleep(time.Second)
				headroomBytes.Add(-writtenBytes)
			}()
		}
		time.Sleep(time.Hour)
		if expected := int64(requestCount - initialHeadroomBytes/writtenBytes - 1); refusalCount.Load() != expected {
			t.Errorf("%d requests were refused, expected %d", refusalCount.Load(), expected)
		}
	})
}

func TestUnguardedWriterGetsAQuarterOfTheReserve(t *testing.T) {
	guard, disk := newTestGuard(t)
	disk.Fill(0)
	guard.MeasureAvailableBytes()
	if guard.ReleaseAfterFailure(&os.PathError{Op: "write", Err: syscall.ENOSPC}); !guard.hasFreeBytes(minReleaseBytes) {
		t.Error("the failure has freed nothing")
	}
	for range 100 {
		disk.Fill(0)
		guard.ReleaseAfterFailure(syscall.ENOSPC)
	}
	requireAvailableBytes(t, guard, ReserveBytes/4*3-maxReleaseBytes)
}
