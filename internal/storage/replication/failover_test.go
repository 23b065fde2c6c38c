package replication_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func TestMemberWithAStalledDiskSendsItsClientsElsewhere(t *testing.T) {
	t.Parallel()
	run := &faultRun{t: t, cluster: replicationtest.New(t, "test", 3, openWithDefaultLeaderTimeout)}
	for _, instance := range run.cluster.Members {
		member := &faultMember{listInstance: instance}
		member.mountDisk(vfs.NewCrashableMem())
		run.members = append(run.members, member)
	}
	run.cluster.Start()
	requireSameEvents(t, run.cluster.Members)
	stalled, others := run.waitForRoles()
	stalled.diskMutex.Lock()
	unlockDisk := sync.OnceFunc(stalled.diskMutex.Unlock)
	defer unlockDisk()
	proposal := stalled.Service.Propose([]byte("a=1"), nil)
	go func() { _, _ = stalled.Node.Metrics.Gather() }() // It waits for the disk, and must not stop Raft meanwhile.
	daemontest.WaitUntil(t, "the member refuses reads", func() error {
		if err := stalled.Service.ReadBarrier(t.Context()); !errors.Is(err, replication.ErrNoLeader) || !strings.Contains(xrpc.ToError(err).Message, "disk is stalled") {
			return fmt.Errorf("ReadBarrier() = %v", err)
		}
		return nil
	})
	select {
	case <-proposal.Done():
	default:
		t.Error("the proposal still waits for the disk")
	}
	if stalled.Service.Ready() == nil || !stalled.Service.IsStalled() {
		t.Error("the stalled member is ready")
	}
	daemontest.WaitUntil(t, "the others serve", func() error { return others[0].Service.ReadBarrier(t.Context()) })
	unlockDisk()
	daemontest.WaitUntil(t, "the member serves again", func() error { return stalled.Service.ReadBarrier(t.Context()) })
}

// mutedConn discards what is written while isMuted is set.
type mutedConn struct {
	net.Conn
	isMuted *atomic.Bool
}

func (c mutedConn) Write(buffer []byte) (int, error) {
	if c.isMuted.Load() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

// Close is not noticed by the other end while isMuted is set.
func (c mutedConn) Close() error {
	if c.isMuted.Load() {
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

// The leader still acknowledges the streams that it receives, so no timeout of a connection ends the request.
func TestForwardedRequestEndsWithTheElectionThatReplacesASilentLeader(t *testing.T) {
	t.Parallel()
	gate := &requestGate{permits: semaphore.NewWeighted(0)}
	cluster := replicationtest.New(t, "test", 3, gate.openService)
	mutedFlags := make([]atomic.Bool, len(cluster.Members))
	for index, member := range cluster.Members {
		member.Config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := netclient.LoopbackNetwork{}.Dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			context.AfterFunc(t.Context(), func() { conn.Close() })
			return mutedConn{conn, &mutedFlags[index]}, nil
		}
	}
	cluster.Start()
	daemontest.WaitUntil(t, "the request ends", func() error { // A starved process takes the silence for its own pause.
		leader, followers := cluster.WaitForLeader()
		ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout/4)
		defer cancel()
		result, arrivedCount := make(chan error, 1), gate.arrivedCount.Load()
		go func() { result <- followers[0].Client().Procedure(ctx, "test.heldAppend", "a=1", nil) }()
		waitForCount(t, "the request reaches the leader", &gate.arrivedCount, int(arrivedCount)+1)
		isMuted := &mutedFlags[slices.Index(cluster.Members, leader)]
		isMuted.Store(true)
		defer isMuted.Store(false)
		if err := <-result; !xrpc.HasErrorName(err, "OutcomeUnknown") {
			return fmt.Errorf("the error is %v, expected OutcomeUnknown", err)
		}
		return nil
	})
}
