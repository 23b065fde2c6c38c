package replication_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func requireRefusedChange(t *testing.T, member *listInstance, method, url, expectedText string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := newAdminClient(t, member).Procedure(ctx, method, replication.MemberRequest{URL: url}, nil)
	if !xrpc.HasErrorName(err, "InvalidRequest") || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("%s of %s: error = %v, expected one with %q", method, url, err, expectedText)
	}
}

func TestRemovalRightAfterAFailureKeepsAMajority(t *testing.T) {
	t.Parallel()
	leader, followers := replicationtest.Start(t, "test", 3, openListService).WaitForLeader()
	appendValue(t, leader, "a=1")
	stopMembers(t, followers[0])
	requireRefusedChange(t, leader, replication.RemoveMemberNSID, followers[1].URL, "not a majority")
	appendValue(t, leader, "a=2")
}

func TestMemberOfAnotherGroupOrAnAliasIsNotAdded(t *testing.T) {
	t.Parallel()
	member := replicationtest.Start(t, "test", 1, openListService).Members[0]
	other := replicationtest.Start(t, "test", 1, openListService).Members[0]
	requireRefusedChange(t, member, replication.AddMemberNSID, other.URL, "another group")
	alias := strings.NewReplacer("localhost", "127.0.0.1", "127.0.0.1", "localhost").Replace(member.URL)
	requireRefusedChange(t, member, replication.AddMemberNSID, alias, "--member-url")
}

func TestMemberWithOtherSharedFlagsIsNotAdded(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.New(t, "test", 1, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.SharedFlags = "--slots " + config.MemberURL
		return openListService(node, config)
	})
	cluster.Start()
	added := cluster.NewMember()
	added.Start()
	waitForUnreadiness(t, added, "mumble member add")
	requireRefusedChange(t, cluster.Members[0], replication.AddMemberNSID, added.URL, "--slots "+added.URL)
	appendValue(t, cluster.Members[0], "a=1")
}

func TestLearnerThatExitsAfterItsSnapshotIsNotPromoted(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 1, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.ElectionTimeout = 4 * time.Second // The time that the test has to stop the learner.
		return openListService(node, config)
	})
	leader, added := cluster.Members[0], cluster.NewMember()
	appendValue(t, leader, "a=1")
	added.Start()
	waitForUnreadiness(t, added, "mumble member add")
	admin, result := newAdminClient(t, leader), make(chan error, 1)
	go func() {
		result <- admin.Procedure(t.Context(), replication.AddMemberNSID, replication.MemberRequest{URL: added.URL}, nil)
	}()
	daemontest.WaitUntil(t, "the learner has caught up", func() error {
		var list replication.MemberList
		if err := admin.Query(t.Context(), replication.ListMembersNSID, nil, &list); err != nil || len(list.Members) != 2 || list.Members[1].LagEntries > 0 {
			return fmt.Errorf("list = %+v, error %v", list, err)
		}
		return nil
	})
	stopMembers(t, added)
	if err := <-result; err == nil || !strings.Contains(err.Error(), "stays a learner") {
		t.Fatalf("error = %v, expected a refusal", err)
	}
	appendValue(t, leader, "a=2")
}

// The member could be cut off before the entry of its removal arrives, so it must know beforehand.
func TestVoterThatAnswersWithoutAQuorumIsToldBeforeItsRemoval(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.AnswersWithoutQuorum = func() bool { return true }
		return openListService(node, config)
	})
	remaining, removed := cluster.Members[0], cluster.Members[1]
	requireNoError(t, newAdminClient(t, remaining).Procedure(t.Context(), replication.RemoveMemberNSID, replication.MemberRequest{URL: removed.URL}, nil))
	if electorate, err := remaining.Service.WaitForElectorate(t.Context()); err != nil || electorate.IsLeaving {
		t.Errorf("the remaining member has %+v, error %v", electorate, err)
	}
	daemontest.WaitUntil(t, "the removed member is leaving", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond) // It waits if it has applied its removal.
		defer cancel()
		if electorate, err := removed.Service.WaitForElectorate(ctx); !electorate.IsLeaving {
			return fmt.Errorf("it has %+v, error %v", electorate, err)
		}
		return nil
	})
}
