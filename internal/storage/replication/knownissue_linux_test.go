package replication_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueAbsentMemberHasNoRoomForItsSnapshot(t *testing.T) {
	t.Parallel()
	const freeBytes = 20 << 20 // With the reserve, that is room for entries, but too little to keep a log or store a snapshot.
	cluster, disks := startOnDisks(t, 3, 1<<30, nil)
	addData(t, cluster, newRandomCommand("a", 1<<20))
	waitForSameEvents(t, cluster)
	_, followers := cluster.WaitForLeader()
	absent := followers[0]
	stopMembers(t, absent)
	addData(t, cluster, []byte("b=1"))
	for _, disk := range disks {
		disk.Fill(freeBytes)
	}
	for _, member := range cluster.Members {
		if member != absent {
			daemontest.WaitUntil(t, "the log is trimmed", func() error { return member.Service.CheckLogIsEmpty(t.Context()) })
		}
	}
	absent.Start()
	var violation error
	daemontest.WaitUntil(t, "the member has caught up or refused a snapshot", func() error {
		if absent.Service.CheckRefusesEntries() == nil {
			violation = errors.New("the member has missed one small command, and has no room for the snapshot that it needs")
			return nil
		}
		_, err := readSameEvents(t.Context(), cluster.Members)
		return err
	})
	for _, disk := range disks {
		disk.Clear()
	}
	waitForSameEvents(t, cluster)
	knownissue.ExpectFailure(t, violation)
}
