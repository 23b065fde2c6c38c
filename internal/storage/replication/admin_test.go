package replication_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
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
