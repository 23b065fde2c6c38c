package replication_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func (r *faultRun) waitForRoles() (leader *faultMember, followers []*faultMember) {
	leader = r.waitForLeader()
	return leader, slices.DeleteFunc(slices.Clone(r.members), func(member *faultMember) bool { return member == leader })
}

func TestCandidateRequestsNoVoteBeforeItsTermIsDurable(t *testing.T) {
	t.Parallel()
	run := startFaultRun(t, 1, time.Second)
	leader, followers := run.waitForRoles()
	candidate, voter := followers[0], followers[1]
	run.network.setDisconnected(voter.Config.Listen, true) // Its log is then too short to win.
	appendValue(t, leader.listInstance, "a=1")
	requireList(t, candidate.listInstance, "a", "1")
	run.network.setDisconnected(leader.Config.Listen, true)
	candidate.diskMutex.Lock()
	unlockDisk := func() { candidate.diskMutex.Unlock() }
	defer func() { unlockDisk() }()
	durableTerm := candidate.Service.GetTerm()
	run.network.setDisconnected(voter.Config.Listen, false)
	daemontest.WaitUntil(t, "the member campaigns", func() error {
		if candidate.Service.GetTerm() == durableTerm {
			return errors.New("its term is unchanged")
		}
		return nil
	})
	time.Sleep(500 * time.Millisecond)
	if term := voter.Service.GetTerm(); term > durableTerm {
		t.Fatalf("the voter is in term %v, but the candidate's disk has term %v", term, durableTerm)
	}
	unlockDisk()
	unlockDisk = func() {}
	requireList(t, voter.listInstance, "a", "1")
}

func TestDisksThatTakeAnElectionTimeoutToSyncElectALeader(t *testing.T) {
	t.Parallel()
	var isSlow atomic.Bool
	cluster := replicationtest.New(t, "test", 3, openListService)
	for _, member := range cluster.Members {
		member.Config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isSlow.Load() && op.Kind == errorfs.OpFileSyncData {
				time.Sleep(replication.DefaultElectionTimeout * 9 / 8)
			}
			return nil
		}))
	}
	cluster.Start()
	leader, followers := cluster.WaitForLeader()
	for _, follower := range followers {
		requireList(t, follower, "a", "")
	}
	isSlow.Store(true)
	defer isSlow.Store(false)
	stopMembers(t, leader)
	appendValue(t, followers[0], "a=1")
}

func TestHandoverPassesOverAFollowerWithAStalledDisk(t *testing.T) {
	t.Parallel()
	for stalledIndex := range 2 {
		t.Run(fmt.Sprint(stalledIndex), func(t *testing.T) {
			t.Parallel()
			run := startFaultRun(t, 1, time.Second)
			requireSameEvents(t, run.cluster.Members)
			leader, followers := run.waitForRoles()
			// Among equal logs, the lowest ID is the preferred successor.
			slices.SortFunc(followers, func(a, b *faultMember) int { return replication.CompareMemberIDs(a.URL, b.URL) })
			stalled, healthy := followers[stalledIndex], followers[1-stalledIndex]
			stalled.diskMutex.Lock()
			defer stalled.diskMutex.Unlock()
			ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
			defer cancel()
			leader.Service.Drain(ctx)
			appendValue(t, healthy.listInstance, "a=1")
		})
	}
}

func TestCurrentDisksDoNotWaitForAnUncommittedEntry(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.ElectionTimeout = time.Second
		return openListService(node, config)
	})
	appendValue(t, cluster.Members[0], "a=1")
	leader, followers := cluster.WaitForLeader()
	stopMembers(t, followers...)
	leader.Service.Propose([]byte("b=1"), nil)
	waitForUnreadiness(t, leader, "no leader")
	followers[0].Start()
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	requireNoError(t, followers[0].Service.WaitUntilCurrent(ctx)) // It has polled the former leader.
	stopMembers(t, leader)
	followers[1].Start()
	requireList(t, followers[1], "a", "1")
}

func TestRemovedMemberIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openWithDefaultLeaderTimeout)
	leader, followers := cluster.WaitForLeader()
	removed := followers[0]
	requireNoError(t, newAdminClient(t, leader).Procedure(t.Context(), replication.RemoveMemberNSID, replication.MemberRequest{URL: removed.URL}, nil))
	appendValue(t, leader, "a=1")
	waitForQuiescence(t, []*listInstance{leader, followers[1]})
	if list, err := removed.Service.readList(t.Context(), "a"); !errors.Is(err, replication.ErrNoLeader) {
		t.Fatalf("the removed member read %q, error %v, expected ErrNoLeader", list, err)
	}
	for range 20 {
		if removed.Service.Ready() == nil {
			t.Fatal("the removed member is ready")
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestMemberThatWasCutOffDuringItsRemovalLearnsOfIt(t *testing.T) {
	t.Parallel()
	network, cluster := newFaultyNetwork(), replicationtest.New(t, "test", 3, openListService)
	for _, member := range cluster.Members {
		member.Config.Dial = network.newDialer(member.Config.Listen)
	}
	cluster.Start()
	leader, followers := cluster.WaitForLeader()
	removed := followers[0]
	network.setDisconnected(removed.Config.Listen, true)
	requireNoError(t, newAdminClient(t, leader).Procedure(t.Context(), replication.RemoveMemberNSID, replication.MemberRequest{URL: removed.URL}, nil))
	network.setDisconnected(removed.Config.Listen, false)
	waitForUnreadiness(t, removed, "has been removed")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if electorate, err := removed.Service.WaitForElectorate(ctx); err == nil {
		t.Fatalf("the removed member counts itself in %+v", electorate)
	}
}

// throttledConn writes throttledChunkBytes per throttleInterval.
type throttledConn struct {
	net.Conn
}

const throttledChunkBytes, throttleInterval = 16 << 10, 20 * time.Millisecond

func (c throttledConn) Write(buffer []byte) (count int, err error) {
	for chunk := range slices.Chunk(buffer, throttledChunkBytes) {
		if count > 0 {
			time.Sleep(throttleInterval)
		}
		written, err := c.Conn.Write(chunk)
		if count += written; err != nil {
			return count, err
		}
	}
	return count, nil
}

func TestEntryThatOutlastsTheElectionTimeoutInTransitCommits(t *testing.T) {
	t.Parallel()
	const electionTimeout = 2 * time.Second
	cluster := replicationtest.New(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.ElectionTimeout = electionTimeout
		return openListService(node, config)
	})
	for _, member := range cluster.Members {
		member.Config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := netclient.LoopbackNetwork{}.Dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return throttledConn{conn}, nil
		}
	}
	cluster.Start()
	leader, _ := cluster.WaitForLeader()
	term := leader.Service.GetTerm()
	command := "a=" + strings.Repeat("x", int(3*electionTimeout/throttleInterval)*throttledChunkBytes)
	_, err := leader.Service.Propose([]byte(command), nil).Wait(t.Context())
	if finalTerm := leader.Service.GetTerm(); err != nil || finalTerm != term {
		t.Fatalf("error = %v, term = %v, expected success in term %v", err, finalTerm, term)
	}
}
