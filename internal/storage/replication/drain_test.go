package replication_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/platform/activetime/pausetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

// forwardingConn calls beforeWrite for each write to a tunnel of forwarded requests.
type forwardingConn struct {
	net.Conn
	isForwarding atomic.Bool
	beforeWrite  func()
}

func (c *forwardingConn) Write(buffer []byte) (int, error) {
	if bytes.HasPrefix(buffer, []byte("GET /_group/forward")) {
		c.isForwarding.Store(true)
	}
	if c.isForwarding.Load() {
		c.beforeWrite()
	}
	return c.Conn.Write(buffer)
}

func TestStoppingLeaderWaitsForAForwardedRequestInTransit(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.New(t, "test", 3, openWithDefaultLeaderTimeout)
	var delaysNextWrite atomic.Bool
	inTransit := make(chan struct{})
	for _, member := range cluster.Members {
		member.Config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return &forwardingConn{Conn: conn, beforeWrite: func() {
				if delaysNextWrite.Swap(false) {
					close(inTransit)
					time.Sleep(time.Second)
				}
			}}, err
		}
	}
	cluster.Start()
	leader, followers := cluster.WaitForLeader()
	appendValue(t, followers[0], "a=1")
	delaysNextWrite.Store(true)
	result := make(chan error, 1)
	go func() { result <- followers[0].Client().Procedure(t.Context(), "test.append", "a=2", nil) }()
	select {
	case <-inTransit:
	case err := <-result: // A loaded machine has elected that follower.
		result <- err
	}
	stopMembers(t, leader)
	requireNoError(t, <-result)
	requireList(t, followers[1], "a", "12")
}

func TestForwardedRequestOutlastsTheLeadershipOfAResponsiveMember(t *testing.T) {
	t.Parallel()
	gate := &requestGate{permits: semaphore.NewWeighted(1)}
	requireNoError(t, gate.permits.Acquire(t.Context(), 1))
	leader, followers := replicationtest.Start(t, "test", 3, gate.openService).WaitForLeader()
	result := make(chan error, 1)
	go func() { result <- followers[0].Client().Procedure(t.Context(), "test.heldAppend", "a=1", nil) }()
	waitForCount(t, "the request reaches the leader", &gate.arrivedCount, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	leader.Service.Drain(ctx) // Hands over, and then waits for the request until ctx ends.
	gate.isOpen.Store(true)
	gate.permits.Release(1)
	requireNoError(t, <-result)
	requireList(t, followers[1], "a", "1")
}

// The pause exceeds every timeout of a shutdown and of a forwarded request. It stops all members, as a stalled machine does.
func TestPauseDuringTheLeadersShutdownFailsNoForwardedRequest(t *testing.T) {
	gate := &requestGate{permits: semaphore.NewWeighted(1)}
	requireNoError(t, gate.permits.Acquire(t.Context(), 1))
	leader, followers := replicationtest.Start(t, "test", 3, gate.openService).WaitForLeader()
	results := make(chan error, 2)
	go func() { results <- followers[0].Client().Procedure(t.Context(), "test.heldAppend", "a=1", nil) }()
	waitForCount(t, "the request reaches the leader", &gate.arrivedCount, 1)
	go func() { results <- leader.Stop() }()
	daemontest.WaitUntil(t, "the leader has handed over", func() error {
		if !followers[0].Service.IsLeader() && !followers[1].Service.IsLeader() {
			return errors.New("no other member leads")
		}
		return nil
	})
	pausetest.PauseProcess(t, 11*time.Second)
	time.Sleep(300 * time.Millisecond) // Lets an expired timeout take effect.
	gate.isOpen.Store(true)
	gate.permits.Release(1)
	requireNoError(t, errors.Join(<-results, <-results))
	requireList(t, followers[1], "a", "1")
}
