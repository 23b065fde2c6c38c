package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// The stored mode decides whether a restore waits for a dead relay; see TestRestoreWaitsForADeadRelayOnlyIfThatCanHaveAcknowledgedCommits.
func TestStoredArchiveModeFollowsAMemberThatStartsDuringTheTerm(t *testing.T) {
	f := newRestoreFixture(t, 3, withArchive, withoutRelay)
	members := f.cluster.Members
	waitForMode := func(expected bool) {
		t.Helper()
		daemontest.WaitUntil(t, "the recovery record has the members' mode", func() error {
			var record struct {
				WaitsForArchive bool
				WaitingTermID   int64
			}
			store := members[0].Service.GetBackend().Store
			if err := store.ReadJSONRow(state.MetadataKey("recovery"), &record); err != nil {
				return err
			}
			if record.WaitsForArchive != expected || record.WaitingTermID != store.GetTermID() {
				return fmt.Errorf("record = %+v, expected WaitsForArchive=%t in term %d", record, expected, store.GetTermID())
			}
			return nil
		})
	}
	for _, member := range members {
		f.check(member.Stop())
	}
	members[0].Start()
	members[1].Start()
	waitForMode(false)
	members[2].Start()
	waitForMode(true)

	if members[2].Service.IsLeader() {
		members[1], members[2] = members[2], members[1]
	}
	f.check(members[2].Stop())
	f.archivesCommitsAsync = true
	members[2].Start()
	waitForMode(false)
}
