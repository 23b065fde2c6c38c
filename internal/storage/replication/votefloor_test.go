package replication_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func TestRemovedMemberDoesNotBlockTheRecoveryOfALostMajority(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 4, openListService)
	lost, survivor, removed := cluster.Members[:2], cluster.Members[2], cluster.Members[3]
	appendValue(t, survivor, "a=1")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, survivor)
	appendValue(t, lost[0], "a=x")
	requireNoError(t, newAdminClient(t, lost[0]).Procedure(t.Context(), replication.RemoveMemberNSID, replication.MemberRequest{URL: removed.URL}, nil))
	waitForUnreadiness(t, removed, "removed")
	stopMembers(t, lost...)
	for _, member := range lost {
		requireNoError(t, os.RemoveAll(member.Config.DataDir))
		member.Start()
	}
	survivor.Start()
	for _, member := range cluster.Members[:3] {
		member.WaitUntilReady()
	}
	if continuity := survivor.Service.Continuity(); continuity != replication.StateUnverified {
		t.Errorf("continuity = %d, expected StateUnverified", continuity)
	}
	appendValue(t, survivor, "a=2")
	for _, member := range cluster.Members[:3] {
		requireList(t, member, "a", "12")
	}
	if err := removed.Stop(); err != nil && !strings.Contains(err.Error(), "abandoned") {
		t.Errorf("the removed member stopped with %v", err)
	}
}

func TestLostMajorityWaitsForAVoterWithAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 4, openListService)
	lost, survivor, absent := cluster.Members[:2], cluster.Members[2], cluster.Members[3]
	appendValue(t, survivor, "a=1")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, survivor)
	appendValue(t, lost[0], "b=1")
	stopMembers(t, absent, lost[0], lost[1])
	for _, member := range lost {
		requireNoError(t, os.RemoveAll(member.Config.DataDir))
	}
	for _, member := range cluster.Members[:3] {
		member.Start()
	}
	time.Sleep(5 * time.Second)
	waitForUnreadiness(t, lost[0], absent.URL)
	absent.Start()
	survivor.WaitUntilReady()
	requireList(t, survivor, "b", "1")
}
