package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func TestLostMajorityReusesNoSequenceNumber(t *testing.T) {
	t.Parallel()
	run := startFaultRun(t, 1, time.Second)
	survivor, lost := run.waitForRoles()
	run.network.setDisconnected(survivor.Config.Listen, true)
	survivor.Service.Propose([]byte("a=unacknowledged"), nil)
	waitForUnreadiness(t, survivor.listInstance, "no leader")
	appendValue(t, lost[0].listInstance, "a=acknowledged")
	published := requireSameEvents(t, []*listInstance{lost[0].listInstance, lost[1].listInstance})
	for _, member := range lost {
		stopMembers(t, member.listInstance)
		member.mountDisk(vfs.NewCrashableMem())
	}
	run.network.setDisconnected(survivor.Config.Listen, false)
	for _, member := range lost {
		member.Start()
	}
	appendValue(t, survivor.listInstance, "skip") // The earliest that a role can advance its numbers.
	if recovered := requireSameEvents(t, run.cluster.Members); len(recovered) > 0 && recovered[0] != published[0] {
		t.Errorf("event %q was published, and is now %q", published[0], recovered[0])
	}
}

func TestRestartedSurvivorReusesNoSequenceNumber(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkRecoveryFromFormerLeader(t, func(survivor *listInstance) { stopMembers(t, survivor) }))
}

// checkRecoveryFromFormerLeader returns an error if the survivor commits an entry whose index the lost majority has used.
func checkRecoveryFromFormerLeader(t *testing.T, stopSurvivor func(*listInstance)) error {
	cluster := replicationtest.Start(t, "test", 3, openListService)
	survivor, lost := cluster.WaitForLeader()
	appendValue(t, survivor, "a=1")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, lost...)
	survivor.Service.Propose([]byte("a=x"), nil)
	waitForUnreadiness(t, survivor, "no leader")
	stopSurvivor(survivor)
	for _, member := range lost {
		member.Start()
	}
	appendValue(t, lost[0], "a=2")
	stopMembers(t, lost...)
	for _, member := range lost {
		member.Config.DataDir = t.TempDir()
	}
	cluster.Start()
	list, err := survivor.Service.readList(t.Context(), "a")
	requireNoError(t, err)
	if list == "1x" {
		return errors.New("the unacknowledged value x has the sequence number of the acknowledged value 2")
	}
	requireList(t, survivor, "a", "1")
	return nil
}
