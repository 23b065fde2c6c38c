package diskspace

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"mumble.social/mumble/internal/testing/knownissue"
)

// A file:// archive writes without the guard, and calls ReleaseAfterFailure before its next attempt. A deletion waits for it.
func TestKnownIssueAnotherProcessTakesTheSpaceReleasedForAFileArchive(t *testing.T) {
	guard, disk := newTestGuard(t)
	segment := createLog(t, disk, filepath.Join(t.TempDir(), "segment"))
	var violation error
	for range 10 {
		disk.Fill(0)
		guard.MeasureAvailableBytes()
		_, err := segment.Write([]byte("deletion"))
		if err == nil {
			knownissue.ExpectFailure(t, nil)
		} else if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		guard.ReleaseAfterFailure(err)
		violation = fmt.Errorf("the archive's write fails with availableBytes=%d: %w", guard.MeasureAvailableBytes(), err)
	}
	knownissue.ExpectFailure(t, violation)
}
