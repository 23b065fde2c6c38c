package media

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
)

func TestCacheShrinksBeforeItFillsTheDisk(t *testing.T) {
	directory := t.TempDir()
	files, err := openFileStore(directory, DefaultCacheBytes)
	if err != nil {
		t.Fatal(err)
	}
	guard := diskspace.NewGuard(diskspacetest.NewDisk(directory, 128<<20), directory, slog.New(slog.DiscardHandler))
	server, content := &Server{node: &daemon.Node{Disk: guard}, files: files}, make([]byte, 8<<20)
	for index := range 10 { // They exceed the half of the disk that is above its floor.
		path := filepath.Join(directory, "output")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := files.addFile(fmt.Sprint(index), path, time.Now()); err != nil {
			t.Fatal(err)
		}
		guard.MeasureAvailableBytes()
		if server.yieldDiskSpace(); guard.CheckGrowth() != nil {
			t.Fatalf("the disk is full with %d cached bytes", files.getUsedBytes())
		}
	}
}
