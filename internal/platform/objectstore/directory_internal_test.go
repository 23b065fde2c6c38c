package objectstore

import (
	"bytes"
	"slices"
	"testing"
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
