package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/testing/knownissue"
)

// Discarding the survivor's tail would fail TestSurvivorKeepsAnEntryThatTheLostMajorityMayHaveCommitted.
func TestKnownIssueLostMajorityReusesASequenceNumber(t *testing.T) {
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
	var violation error
	if recovered := requireSameEvents(t, run.cluster.Members); len(recovered) > 0 && recovered[0] != published[0] {
		violation = fmt.Errorf("event %q was published, and is now %q", published[0], recovered[0])
	}
	knownissue.ExpectFailure(t, violation)
}

// A stated limit: the disk and its witness are the same if the node has not run elsewhere. Only its role can ask other services.
func TestSingleNodeWithoutAnArchiveTrustsTheDiskOfItsFormerMachine(t *testing.T) {
	t.Parallel()
	member := newStandalone(t, replication.Config{})
	member.Start()
	appendValue(t, member, "a=1")
	stopMembers(t, member)
	formerMachine := member.Config
	moveToAnotherMachine(t, member)
	member.Start()
	appendValue(t, member, "a=2")
	stopMembers(t, member)
	member.Config = formerMachine
	member.Start()
	member.WaitUntilReady()
	if member.Service.Continuity() != replication.StateCurrent {
		t.Fatal("the node suspects a rollback, so the limit is gone")
	}
	requireList(t, member, "a", "1")
}
