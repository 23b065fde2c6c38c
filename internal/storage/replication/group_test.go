package replication_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func stopMembers(t *testing.T, members ...*listInstance) {
	t.Helper()
	for _, member := range members {
		requireNoError(t, member.Stop())
	}
}

// readSameEvents returns the members' events, or an error if they differ.
func readSameEvents(ctx context.Context, members []*listInstance) (expected []string, err error) {
	for index, member := range members {
		if err := member.Service.ReadBarrier(ctx); err != nil {
			return nil, err
		}
		events, err := member.Service.readEvents()
		if err != nil || index > 0 && !slices.Equal(events, expected) {
			return nil, fmt.Errorf("member %d has %d events that differ from the %d of member 0; error %v", index, len(events), len(expected), err)
		}
		expected = events
	}
	return expected, nil
}

func requireSameEvents(t *testing.T, members []*listInstance) []string {
	t.Helper()
	for _, member := range members {
		member.WaitUntilReady()
	}
	events, err := readSameEvents(t.Context(), members)
	requireNoError(t, err)
	return events
}

func waitForUnreadiness(t *testing.T, member *listInstance, reason string) {
	t.Helper()
	daemontest.WaitUntil(t, "the member reports "+reason, func() error {
		if err := member.Service.Ready(); err == nil || !strings.Contains(err.Error(), reason) {
			return fmt.Errorf("Ready() = %v", err)
		}
		return nil
	})
}

func newAdminClient(t *testing.T, member *listInstance) xrpc.Client {
	client := member.Client()
	var err error
	client.Token, err = daemon.ReadSecretFile(filepath.Join(member.Config.DataDir, daemon.AdminTokenFileName))
	requireNoError(t, err)
	return client
}

func TestAnyMemberAcceptsAnyRequest(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			t.Parallel()
			cluster := replicationtest.Start(t, "test", memberCount, openListService)
			expected := ""
			for index, member := range cluster.Members {
				value := strings.Repeat(fmt.Sprint(index), 1<<(5*index))
				appendValue(t, member, "a="+value)
				expected += value
				for _, reader := range cluster.Members {
					requireList(t, reader, "a", expected)
				}
			}
			requireSameEvents(t, cluster.Members)
			response, err := cluster.Members[0].Client().Send(t.Context(), xrpc.Request{NSID: "_health"})
			requireNoError(t, err)
			defer response.Body.Close()
			if members := response.Header.Get(netclient.MembersHeader); len(strings.Split(members, ",")) != memberCount {
				t.Fatalf("%s = %q, expected %d members", netclient.MembersHeader, members, memberCount)
			}
		})
	}
}

// startWriters appends distinct values through client until the returned function is called, which requires that no
// request failed and returns how many succeeded.
func startWriters(t *testing.T, client xrpc.Client) (stop func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers errgroup.Group
	var writeCount atomic.Int64
	for range 8 {
		writers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = client.Procedure(t.Context(), "test.append", fmt.Sprintf("key%d=x", writeCount.Add(1)), nil)
			}
			return err
		})
	}
	return func() int {
		t.Helper()
		cancel()
		requireNoError(t, writers.Wait())
		return int(writeCount.Load())
	}
}

func TestRestartingTheLeaderFailsNoForwardedRequest(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openWithDefaultLeaderTimeout)
	_, followers := cluster.WaitForLeader()
	entry := followers[0]
	stopWriters := startWriters(t, entry.Client())
	for range 2 {
		for _, member := range cluster.Members {
			if member != entry {
				member.Restart()
			}
		}
	}
	writeCount := stopWriters()
	if events := requireSameEvents(t, cluster.Members); len(events) != writeCount {
		t.Fatalf("%d commands were applied, expected %d", len(events), writeCount)
	}
}

func TestMemberWithOldDiskWaitsForTheMemberThatHasTheWrite(t *testing.T) {
	t.Parallel()
	var oldDisk string
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		if node.DataDir == oldDisk {
			config.LeaderTimeout = 0
		}
		return openListService(node, config)
	})
	appendValue(t, cluster.Members[0], "a=1")
	holder, regressed, lagging := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	stopMembers(t, regressed)
	oldDisk = filepath.Join(t.TempDir(), "old")
	_, err := vfs.Clone(vfs.Default, vfs.Default, regressed.Config.DataDir, oldDisk)
	requireNoError(t, err)
	regressed.Start()
	regressed.WaitUntilReady()
	stopMembers(t, lagging)
	appendValue(t, holder, "a=2")
	stopMembers(t, regressed, holder)

	// These two are a majority, and neither has the second write.
	regressed.Config.DataDir = oldDisk
	regressed.Start()
	lagging.Start()
	waitForUnreadiness(t, regressed, holder.URL)
	if list, err := regressed.Service.readList(t.Context(), "a"); !errors.Is(err, replication.ErrNoLeader) {
		t.Fatalf("read returned %q, error %v, expected ErrNoLeader", list, err)
	}
	holder.Start()
	for _, member := range cluster.Members {
		requireList(t, member, "a", "12")
	}
}

func TestTrustDiskRestoresServiceWithoutALostMember(t *testing.T) {
	t.Parallel()
	trustDisk := false
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.TrustDisk = trustDisk
		return openListService(node, config)
	})
	appendValue(t, cluster.Members[0], "a=1")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, cluster.Members[1:]...)
	waitForUnreadiness(t, cluster.Members[0], "no leader")
	cluster.Members[1].SimulateReboot()
	cluster.Members[1].Start()
	waitForUnreadiness(t, cluster.Members[1], cluster.Members[2].URL)
	stopMembers(t, cluster.Members[1])
	trustDisk = true
	cluster.Members[1].Start()
	requireList(t, cluster.Members[1], "a", "1")
}

func TestEmptyDiskIsRebuiltFromASnapshot(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.RetentionBytes, config.CacheBytes = 256<<10, 1<<20 // A small cache splits the snapshot into several tables.
		return openListService(node, config)
	})
	value := strings.Repeat("v", 64<<10)
	const keyCount = 40
	for index := range keyCount {
		appendValue(t, cluster.Members[0], fmt.Sprintf("%d=%s", index, value))
	}
	for _, member := range cluster.Members {
		stopMembers(t, member)
		requireNoError(t, os.RemoveAll(member.Config.DataDir))
		member.Start()
		for index := range keyCount {
			requireList(t, member, fmt.Sprint(index), value)
		}
		if events := member.Service.Events(); events.LastSeq() != keyCount || events.TrimmedSeq() > keyCount-4 {
			t.Fatalf("events span (%d, %d], expected at least the last 4 of %d", events.TrimmedSeq(), events.LastSeq(), keyCount)
		}
	}
}

func TestMembersAreReplacedWhileServing(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openWithDefaultLeaderTimeout)
	leader, followers := cluster.WaitForLeader()
	admin := newAdminClient(t, followers[0])
	stopWriters := startWriters(t, followers[0].Client())
	added := cluster.NewMember()
	change := func(nsid, url string) error {
		return admin.Procedure(t.Context(), nsid, replication.MemberRequest{URL: url}, nil)
	}
	if err := change(replication.AddMemberNSID, added.URL); !xrpc.HasErrorName(err, "InvalidRequest") {
		t.Fatalf("adding a stopped member: error = %v, expected InvalidRequest", err)
	}
	added.Start()
	waitForUnreadiness(t, added, "mumble member add")
	requireNoError(t, change(replication.AddMemberNSID, added.URL+"/"))
	requireNoError(t, change(replication.RemoveMemberNSID, leader.URL))
	if err := change(replication.RemoveMemberNSID, leader.URL); !xrpc.HasErrorName(err, "MemberNotFound") {
		t.Fatalf("removing a former member: error = %v, expected MemberNotFound", err)
	}
	stopMembers(t, leader, followers[1]) // The remaining two are a majority only if both changes took effect.
	writeCount := stopWriters()
	appendValue(t, added, "a=1")
	if events := requireSameEvents(t, []*listInstance{added, followers[0]}); len(events) != writeCount+1 {
		t.Fatalf("%d commands were applied, expected %d", len(events), writeCount+1)
	}
	if err := added.Client().Query(t.Context(), replication.ListMembersNSID, nil, nil); !xrpc.HasErrorName(err, "AuthenticationRequired") {
		t.Fatalf("listing members without a token: error = %v", err)
	}
}

func TestRemovalThatWouldLoseTheMajorityIsRefused(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openListService)
	stopMembers(t, cluster.Members[2])
	admin := newAdminClient(t, cluster.Members[0])
	daemontest.WaitUntil(t, "the leader notices", func() error {
		var list replication.MemberList
		err := admin.Query(t.Context(), replication.ListMembersNSID, nil, &list)
		if !slices.ContainsFunc(list.Members, func(m replication.MemberReport) bool { return m.URL == cluster.Members[2].URL && !m.IsResponsive }) {
			return fmt.Errorf("members = %+v, error %v", list, err)
		}
		return nil
	})
	err := admin.Procedure(t.Context(), replication.RemoveMemberNSID, replication.MemberRequest{URL: cluster.Members[1].URL}, nil)
	if !xrpc.HasErrorName(err, "InvalidRequest") {
		t.Fatalf("error = %v, expected InvalidRequest", err)
	}
}

func TestMemberWithAnotherSecretIsRefused(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.New(t, "test", 2, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.Secret += config.MemberURL
		return openListService(node, config)
	})
	for _, member := range cluster.Members {
		member.Start()
	}
	waitForUnreadiness(t, cluster.Members[0], "different group secret")
}

func TestBackupFormsANewGroup(t *testing.T) {
	t.Parallel()
	source := newStandalone(t, replication.Config{})
	source.Start()
	appendValue(t, source, "a=1")
	appendValue(t, source, "b=2")
	var backup bytes.Buffer
	options := replication.BackupOptions{IncludeKey: func(key, _ []byte) bool { return string(key) != "b" }}
	requireNoError(t, source.Service.Backup(t.Context(), &backup, options))

	cluster := replicationtest.New(t, "test", 3, openListService)
	restore := func(content []byte) error {
		_, err := replication.Restore(t.Context(), vfs.Default, cluster.Members[1].Config.DataDir, bytes.NewReader(content))
		return err
	}
	if restore(backup.Bytes()[:backup.Len()-1]) == nil {
		t.Fatal("a truncated backup was restored")
	}
	requireNoError(t, restore(backup.Bytes()))
	if restore(backup.Bytes()) == nil {
		t.Fatal("a backup was restored over existing data")
	}
	cluster.Start()
	appendValue(t, cluster.Members[0], "a=3")
	requireList(t, cluster.Members[2], "a", "13")
	requireList(t, cluster.Members[2], "b", "")
	if events, expected := requireSameEvents(t, cluster.Members), []string{"1:a=1", "2:b=2", "3:a=3"}; !slices.Equal(events, expected) {
		t.Fatalf("events = %v, expected %v", events, expected)
	}
}

func TestOneSurvivingDiskRestoresTheOthers(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openListService)
	appendValue(t, cluster.Members[2], "a=1")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, cluster.Members...)
	for _, member := range cluster.Members[:2] {
		requireNoError(t, os.RemoveAll(member.Config.DataDir))
	}
	cluster.Start()
	requireList(t, cluster.Members[0], "a", "1")
}

func TestDataOfAnotherGroupIsRefused(t *testing.T) {
	t.Parallel()
	cluster, other := replicationtest.Start(t, "test", 3, openListService), newStandalone(t, replication.Config{})
	other.Start()
	appendValue(t, other, "a=1")
	member := cluster.Members[0]
	stopMembers(t, member, other)
	member.Config.DataDir, other.Config.DataDir = other.Config.DataDir, member.Config.DataDir
	if err := other.TryStart(); err == nil || !strings.Contains(err.Error(), "--member") {
		t.Fatalf("a standalone start on a member's data: error = %v", err)
	}
	member.Start()
	<-member.Exited()
	if err := member.Stop(); err == nil || !strings.Contains(err.Error(), "unrelated histories") {
		t.Fatalf("a member's start on standalone data: error = %v", err)
	}
}

func TestLeadEndsOnAnIsolatedLeaderAndItsProposalIsRefused(t *testing.T) {
	t.Parallel()
	run := startFaultRun(t, 1, time.Second)
	leader := run.waitForLeader()
	leadStarted, leadResult := make(chan struct{}), make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		leadResult <- leader.Service.Lead(ctx, func(termCtx context.Context) error {
			close(leadStarted)
			<-termCtx.Done()
			cancel()
			return termCtx.Err()
		})
	}()
	select {
	case <-leadStarted:
	case <-time.After(daemontest.Timeout):
		t.Fatal("Lead did not call its function")
	}
	var proposal *replication.Proposal
	run.partition([]*faultMember{leader}, true, true, func() {
		proposal = leader.Service.Propose([]byte("a=lost"), nil)
		requireNoError(t, <-leadResult)
		waitForUnreadiness(t, leader.listInstance, "no leader")
		appendValue(t, run.waitForLeader().listInstance, "a=kept")
	})
	if _, err := proposal.Wait(t.Context()); !errors.Is(err, replication.ErrNotLeader) && !errors.Is(err, replication.ErrOutcomeUnknown) {
		t.Fatalf("the isolated leader's proposal: error = %v", err)
	}
	requireList(t, leader.listInstance, "a", "kept")
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	t.Parallel()
	run := startFaultRun(t, 1, time.Second)
	stalled := run.waitForLeader()
	stalled.diskMutex.Lock()
	defer stalled.diskMutex.Unlock()
	stalled.Service.Propose([]byte("a=1"), nil)
	daemontest.WaitUntil(t, "another member leads", func() error {
		if run.waitForLeader() == stalled {
			return errors.New("the stalled member leads")
		}
		return nil
	})
	appendValue(t, stalled.listInstance, "b=2")
}

// Each read barrier queues a heartbeat for the follower, which answers all of them when it reconnects.
func TestHeartbeatBacklogDoesNotMultiplyCatchUpTraffic(t *testing.T) {
	t.Parallel()
	const missedBytes, barrierCount, maxCopyCount = 512 << 10, 500, 50
	network := newFaultyNetwork()
	cluster := replicationtest.New(t, "test", 3, openListService)
	for _, member := range cluster.Members {
		member.Config.Dial = network.newDialer(member.Config.Listen)
	}
	cluster.Start()
	leader, followers := cluster.WaitForLeader()
	follower := followers[0]
	toFollower := link{leader.Config.Listen, follower.Config.Listen}
	network.setDisconnected(toFollower.to, true)
	value := strings.Repeat("x", missedBytes)
	appendValue(t, leader, "a="+value)
	network.setStalled(toFollower, true)
	network.setDisconnected(toFollower.to, false)
	for range barrierCount {
		requireNoError(t, leader.Service.ReadBarrier(t.Context()))
	}

	network.writtenBytes.Store(0)
	network.setStalled(toFollower, false)
	requireList(t, follower, "a", value)
	if copyCount := network.writtenBytes.Load() / missedBytes; copyCount > maxCopyCount {
		t.Fatalf("the missed entry was sent %d times, expected at most %d", copyCount, maxCopyCount)
	}
}

func TestReadBarrierOfAFormingGroupOfOneReturns(t *testing.T) {
	t.Parallel()
	result := make(chan error, 1)
	replicationtest.Start(t, "test", 1, func(node *daemon.Node, config replication.Config) (*listService, error) {
		service, err := openListService(node, config)
		if err == nil {
			go func() { result <- service.ReadBarrier(t.Context()) }()
		}
		return service, err
	})
	requireNoError(t, <-result)
}
