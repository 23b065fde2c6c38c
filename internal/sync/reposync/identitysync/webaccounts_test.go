package identitysync

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/sync/identity"
)

func TestCachedAbsenceCountsOnceForEachResponseOfTheOrigin(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	var counted absence
	for index, check := range []struct{ storedAtSeconds, expectedCount int }{{0, 1}, {1, 1}, {-1, 1}, {0, 1}, {100, 2}, {101, 2}, {170, 3}} {
		cause := &identity.CachedAbsenceError{StoredAt: start.Add(time.Duration(check.storedAtSeconds) * time.Second), Cause: identity.ErrNotFound}
		counted = counted.addCheck(fmt.Errorf("barrier: %w", cause), start.Add(time.Duration(index+1)*30*time.Second))
		if counted.checkCount != check.expectedCount {
			t.Fatalf("check %d: checkCount = %d, expected %d", index, counted.checkCount, check.expectedCount)
		}
	}
	if counted = counted.addCheck(identity.ErrNotFound, counted.observedAt); counted.checkCount != 4 {
		t.Errorf("after a response of the origin: checkCount = %d, expected 4", counted.checkCount)
	}
}
