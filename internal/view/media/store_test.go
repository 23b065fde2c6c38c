package media

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/testing/knownissue"
)

func addBlockFile(t *testing.T, files *fileStore, name string) {
	t.Helper()
	workspace, err := files.createWorkspace()
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(workspace)
	path := filepath.Join(workspace, "output")
	if err := os.WriteFile(path, []byte(name), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := files.addFile(name, path); err != nil {
		t.Fatal(err)
	}
}

func expectFiles(t *testing.T, files *fileStore, expected ...string) {
	t.Helper()
	entries, err := os.ReadDir(files.directory)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if err != nil || !slices.Equal(names, expected) || files.getUsedBytes() != int64(len(expected))*blockBytes {
		t.Errorf("the store has %v in %d bytes, error = %v, expected %v", names, files.getUsedBytes(), err, expected)
	}
}

func TestStoreDropsLeastRecentlyUsedIdleAndUnfinishedFiles(t *testing.T) {
	files, err := openFileStore(filepath.Join(t.TempDir(), "media"), 2*blockBytes)
	if err != nil {
		t.Fatal(err)
	}
	addBlockFile(t, files, "a")
	addBlockFile(t, files, "b")
	if file, needsCheck := files.openFile("a", time.Hour); file.Close() != nil || needsCheck {
		t.Errorf("openFile(a) = %v, %t, expected a file that needs no check", file, needsCheck)
	}
	addBlockFile(t, files, "c")
	expectFiles(t, files, "a", "c")

	if _, err := files.createWorkspace(); err != nil {
		t.Fatal(err)
	}
	if files, err = openFileStore(files.directory, 2*blockBytes); err != nil {
		t.Fatal(err)
	}
	expectFiles(t, files, "a", "c")
	if file, needsCheck := files.openFile("c", time.Hour); file.Close() != nil || !needsCheck {
		t.Errorf("openFile(c) = %v, %t after a restart, expected a file that needs a check", file, needsCheck)
	}
	files.removeIdleFiles(time.Now().Add(-time.Hour))
	expectFiles(t, files, "a", "c")
	files.removeIdleFiles(time.Now().Add(time.Hour))
	expectFiles(t, files)
}

func TestKnownIssueTruncatedFileIsServed(t *testing.T) {
	files, err := openFileStore(t.TempDir(), blockBytes)
	if err != nil {
		t.Fatal(err)
	}
	addBlockFile(t, files, "image")
	if err := os.Truncate(filepath.Join(files.directory, "image"), 1); err != nil {
		t.Fatal(err)
	}
	var violation error
	if file, _ := files.openFile("image", time.Hour); file != nil {
		violation = errors.Join(errors.New("openFile returned a truncated file, expected none"), file.Close())
	}
	knownissue.ExpectFailure(t, violation)
}
