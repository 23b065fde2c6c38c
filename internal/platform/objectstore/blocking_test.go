//go:build unix

package objectstore_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/objectstore"
)

func TestBlockedFileSystemDoesNotBlockARequest(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "a")
	if err := syscall.Mkfifo(path, 0o600); err != nil { // Opening it blocks, as a hard NFS mount does.
		t.Fatal(err)
	}
	defer func() {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			_ = file.Close()
		}
	}()
	store := objectstore.NewDirectory(root)
	if err := store.Delete(t.Context(), "b"); err != nil { // It creates the root's files, which nothing may do after the test.
		t.Fatal(err)
	}
	ctx, cancel := objectstore.WithStallTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, _, err := store.Read(ctx, "a"); err == nil {
		t.Error("Read succeeded")
	}
}
