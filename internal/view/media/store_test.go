package media

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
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
	if err := files.addFile(name, path, time.Now()); err != nil {
		t.Fatal(err)
	}
}

func expectFiles(t *testing.T, files *fileStore, expected ...string) {
	t.Helper()
	entries, err := os.ReadDir(files.directory)
	var names []string
	for _, entry := range entries {
		name, _, _ := strings.Cut(entry.Name(), checksumSeparator)
		names = append(names, name)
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

func TestStoreDropsDamagedFiles(t *testing.T) {
	for _, scenario := range []struct {
		name, content string
		restarts      bool
		checkInterval time.Duration
	}{
		{"truncated", "im", false, time.Hour},
		{"truncated before a restart", "im", true, time.Hour},
		{"changed", "imagE", false, 0},
		{"changed before a restart", "imagE", true, time.Hour},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			files, err := openFileStore(t.TempDir(), blockBytes)
			if err != nil {
				t.Fatal(err)
			}
			addBlockFile(t, files, "image")
			paths, _ := filepath.Glob(filepath.Join(files.directory, "image*"))
			if err = os.WriteFile(paths[0], []byte(scenario.content), 0o600); err == nil && scenario.restarts {
				files, err = openFileStore(files.directory, blockBytes)
			}
			if err != nil {
				t.Fatal(err)
			}
			if file, _ := files.openFile("image", scenario.checkInterval); file != nil {
				t.Errorf("openFile returned a damaged file, expected none (closing it: %v)", file.Close())
			}
			expectFiles(t, files)
		})
	}
}

func TestNoConcurrentCallerGetsAFileThatWasDamagedBeforeARestart(t *testing.T) {
	files, err := openFileStore(t.TempDir(), 64<<20)
	if err != nil {
		t.Fatal(err)
	}
	addBlockFile(t, files, "image")
	paths, _ := filepath.Glob(filepath.Join(files.directory, "image*"))
	if err = os.Truncate(paths[0], 32<<20); err == nil { // The checksum takes long enough for the callers to overlap.
		files, err = openFileStore(files.directory, 64<<20)
	}
	if err != nil {
		t.Fatal(err)
	}
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			if file, _ := files.openFile("image", time.Hour); file != nil {
				t.Errorf("openFile returned a damaged file, expected none (closing it: %v)", file.Close())
			}
		})
	}
	callers.Wait()
}
