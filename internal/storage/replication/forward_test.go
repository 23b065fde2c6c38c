package replication_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

// requestGate holds each test.heldAppend request in the leader's handler until it gets a permit.
type requestGate struct {
	permits                     *semaphore.Weighted
	arrivedCount, canceledCount atomic.Int64
	isOpen                      atomic.Bool // Requests that arrive need no permit.
}

func (g *requestGate) openService(node *daemon.Node, config replication.Config) (*listService, error) {
	service, err := openWithDefaultLeaderTimeout(node, config)
	if err != nil {
		return nil, err
	}
	node.Router.Procedure("test.heldAppend", service.ForwardToLeader(func(w http.ResponseWriter, r *http.Request) error {
		if g.arrivedCount.Add(1); g.isOpen.Load() {
			return service.serveAppend(w, r)
		}
		if err := g.permits.Acquire(r.Context(), 1); err != nil {
			g.canceledCount.Add(1)
			return err
		}
		return service.serveAppend(w, r)
	}))
	return service, nil
}

func waitForCount(t *testing.T, description string, counter *atomic.Int64, expected int) {
	t.Helper()
	daemontest.WaitUntil(t, description, func() error {
		if count := counter.Load(); count < int64(expected) {
			return fmt.Errorf("%d of %d", count, expected)
		}
		return nil
	})
}

// All requests are in the leader's handler at once. They start and finish in batches, because the members share this
// process's scheduler: thousands of runnable goroutines would delay heartbeats until the leader stepped down.
func TestConcurrentForwardedRequestsShareTunnels(t *testing.T) {
	const requestCount, batchSize, maxDialCount = 2000, 100, 5 // A loaded machine may elect another leader.
	gate := &requestGate{permits: semaphore.NewWeighted(requestCount)}
	requireNoError(t, gate.permits.Acquire(t.Context(), requestCount))
	cluster := replicationtest.New(t, "test", 3, gate.openService)
	var dialCount, finishedCount atomic.Int64
	for _, member := range cluster.Members {
		member.Config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	}
	cluster.Start()
	_, followers := cluster.WaitForLeader()
	network := netclient.NewUnguarded()
	defer network.Close()
	client := xrpc.Client{HTTP: network.DirectHTTP(), BaseURL: followers[0].URL}
	dialCount.Store(0)
	var requests sync.WaitGroup
	t.Cleanup(requests.Wait)
	for index := range requestCount {
		requests.Go(func() {
			defer finishedCount.Add(1)
			if err := client.Procedure(t.Context(), "test.heldAppend", fmt.Sprintf("%d=1", index), nil); err != nil {
				t.Errorf("request %d: %v", index, err)
			}
		})
		if startedCount := index + 1; startedCount%batchSize == 0 {
			waitForCount(t, "the requests reach the leader", &gate.arrivedCount, startedCount)
		}
	}
	for releasedCount := batchSize; releasedCount <= requestCount; releasedCount += batchSize {
		gate.permits.Release(batchSize)
		waitForCount(t, "the released requests finish", &finishedCount, releasedCount)
	}
	if count := dialCount.Load(); count > maxDialCount {
		t.Errorf("%d requests opened %d connections between members, expected at most %d", requestCount, count, maxDialCount)
	}
	if events := requireSameEvents(t, cluster.Members); len(events) != requestCount {
		t.Errorf("%d commands were applied, expected %d", len(events), requestCount)
	}
}

func TestForwardedRequestIsCanceledWhenItsClientLeaves(t *testing.T) {
	t.Parallel()
	gate := &requestGate{permits: semaphore.NewWeighted(0)}
	_, followers := replicationtest.Start(t, "test", 3, gate.openService).WaitForLeader()
	ctx, cancel := context.WithCancel(t.Context())
	var request sync.WaitGroup
	defer request.Wait()
	defer cancel()
	request.Go(func() { _ = followers[0].Client().Procedure(ctx, "test.heldAppend", "a=1", nil) })
	waitForCount(t, "the request reaches the leader", &gate.arrivedCount, 1)
	cancel()
	waitForCount(t, "the leader's handler is canceled", &gate.canceledCount, 1)
}
