package replication_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueSingleNodeTrustsTheDiskOfItsFormerMachine(t *testing.T) {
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
	var violation error
	if member.Service.Continuity() == replication.StateCurrent {
		violation = errors.New("the node lacks an acknowledged write, and does not catch up from other services")
	}
	knownissue.ExpectFailure(t, violation)
}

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

// The three members have the same disks and flags as in TestLostMajorityWaitsForAVoterWithAcknowledgedWrites.
func TestKnownIssueLostMajorityWaitsForARemovedMember(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 4, openListService)
	lost, survivor, removed := cluster.Members[:2], cluster.Members[2], cluster.Members[3]
	appendValue(t, survivor, "a=1")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, survivor)
	appendValue(t, lost[0], "b=1")
	requireNoError(t, newAdminClient(t, lost[0]).Procedure(t.Context(), replication.RemoveMemberNSID, replication.MemberRequest{URL: removed.URL}, nil))
	waitForUnreadiness(t, removed, "removed")
	for _, member := range []*listInstance{removed, lost[0], lost[1]} {
		stopMembers(t, member)
		requireNoError(t, os.RemoveAll(member.Config.DataDir))
	}
	for _, member := range cluster.Members[:3] {
		member.Start()
	}
	time.Sleep(5 * time.Second)
	violation := lost[0].Service.Ready()
	removed.Start() // The documented remedy.
	survivor.WaitUntilReady()
	requireList(t, survivor, "a", "1")
	knownissue.ExpectFailure(t, violation)
}
