package objectstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// syncRecorder records its length at each Sync.
type syncRecorder struct {
	bytes.Buffer
	syncedLengths []int
}

func (r *syncRecorder) Sync() error {
	r.syncedLengths = append(r.syncedLengths, r.Len())
	return nil
}

func TestLargeObjectIsSyncedInSteps(t *testing.T) {
	for size, expected := range map[int][]int{0: {0}, 5: {5}, 2*syncStepBytes + 5: {syncStepBytes, 2 * syncStepBytes, 2*syncStepBytes + 5}} {
		var file syncRecorder
		if err := copyAndSync(&file, bytes.NewReader(make([]byte, size))); err != nil || !slices.Equal(file.syncedLengths, expected) {
			t.Errorf("size=%d: synced at %v, error %v, expected %v", size, file.syncedLengths, err, expected)
		}
	}
}

func TestAbandonedUploadsAreDeletedInEveryShard(t *testing.T) {
	root := t.TempDir()
	ages := map[string]time.Duration{"old": 2 * abandonedUploadAge, "00/old": 2 * abandonedUploadAge, "ff/recent": time.Hour}
	for name, age := range ages {
		path, modifiedAt := filepath.Join(root, stagingName, name), time.Now().Add(-age)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600), os.Chtimes(path, modifiedAt, modifiedAt)); err != nil {
			t.Fatal(err)
		}
	}
	if err := NewDirectory(root).Swap(t.Context(), "key", Absent, nil); err != nil {
		t.Fatal(err)
	}
	for name, age := range ages {
		if _, err := os.Stat(filepath.Join(root, stagingName, name)); (err == nil) != (age < abandonedUploadAge) {
			t.Errorf("%s, of age %v: Stat error = %v", name, age, err)
		}
	}
}

func TestWriteLeavesItsShardEmptyAndCreatesItAgain(t *testing.T) {
	store := NewDirectory(t.TempDir())
	for _, key := range []string{"log/1", "log/2"} {
		if err := errors.Join(store.Swap(t.Context(), key, Absent, []byte{1}), os.Remove(store.getPath(store.stagingShard))); err != nil {
			t.Fatal(err)
		}
	}
}
