package recovery

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/storage/replication"
)

func TestOnlyTheLastTermShowsThatTheArchiveHasEveryAcknowledgedCommit(t *testing.T) {
	stored := record{Phase: PhaseServing, WaitsForArchive: true, WaitingTermID: 1}
	for lastTermID, expected := range map[int64]bool{1: true, 2: false} { // Term 2 is that of a leader of 2ed7ce04.
		start := termStart{now: time.Now(), continuity: replication.StateRestored, restoration: replication.Restoration{IsFromArchive: true}, lastTermID: lastTermID}
		if actual := stored.beginTerm(start).HasAcknowledged; actual != expected {
			t.Errorf("lastTermID=%d: HasAcknowledged = %t, expected %t", lastTermID, actual, expected)
		}
	}
}
