package replication_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/netclient"
	"mumble.social/mumble/internal/replication/replicationtest"
	"mumble.social/mumble/internal/xrpc"
)

func TestConcurrentForwardedRequestsShareTunnels(t *testing.T) {
	const requestCount, maxDialCount = 2000, 50 // A loaded machine may elect another leader.
	cluster := replicationtest.New(t, "test", 3, openListService)
	var dialCount atomic.Int64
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
	var requests errgroup.Group
	for index := range requestCount {
		requests.Go(func() error { return client.Procedure(t.Context(), "test.append", fmt.Sprintf("%d=1", index), nil) })
	}
	requireNoError(t, requests.Wait())
	if count := dialCount.Load(); count > maxDialCount {
		t.Errorf("%d requests opened %d connections between members, expected at most %d", requestCount, count, maxDialCount)
	}
	if events := requireSameEvents(t, cluster.Members); len(events) != requestCount {
		t.Errorf("%d commands were applied, expected %d", len(events), requestCount)
	}
}
