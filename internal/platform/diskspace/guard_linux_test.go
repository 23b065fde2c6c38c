package diskspace

import (
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
)

func TestWritesStopInTheOrderOfTheirFloors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		disk := diskspacetest.NewDisk(directory, 400<<20)
		guard := NewGuard(disk, directory, slog.New(slog.DiscardHandler))
		stopping := make(chan struct{})
		close(stopping) // The log's write fails where it would otherwise wait.
		openWriter := func(category vfs.DiskWriteCategory, byteCount int) func() error {
			file, err := guard.FS(stopping).Create(filepath.Join(directory, string(category)), category)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = file.Close() })
			return func() error {
				_, err := file.Write(make([]byte, byteCount))
				return err
			}
		}
		writers := []struct {
			name  string
			write func() error
		}{
			{"log", openWriter("log", 1<<20)}, {"request", guard.CheckWrite}, {"flush", openWriter("pebble-memtable-flush", 1)},
			{"compaction", openWriter("pebble-compaction", 1)}, {"optional", openWriter(OptionalCategory, 1)}, {"growth", guard.CheckGrowth},
		}
		disk.Fill(4 << 20)
		var stopped []string
		for !slices.Contains(stopped, "log") {
			time.Sleep(measurementInterval)
			for _, writer := range writers {
				if !slices.Contains(stopped, writer.name) && writer.write() != nil {
					stopped = append(stopped, writer.name)
				}
			}
		}
		if expected := []string{"optional", "growth", "compaction", "flush", "request", "log"}; !slices.Equal(stopped, expected) {
			t.Errorf("the writers stopped in the order %v, expected %v", stopped, expected)
		}

		disk.Clear()
		time.Sleep(allocationInterval)
		if err := errors.Join(guard.CheckGrowth(), guard.CheckWrite()); err != nil || guard.reserve.sizeBytes < ReserveBytes {
			t.Errorf("with free space, the error is %v and the reserve has %d bytes, expected %d", err, guard.reserve.sizeBytes, ReserveBytes)
		}
	})
}

func TestGrowthFloor(t *testing.T) {
	for totalBytes, expected := range map[int64]int64{400 << 20: 200 << 20, 1 << 30: 256 << 20, 5 << 30: 512 << 20, 1 << 40: 1 << 30} {
		if actual := getGrowthFloor(totalBytes); actual != expected {
			t.Errorf("getGrowthFloor(%d) = %d, expected %d", totalBytes, actual, expected)
		}
	}
}
