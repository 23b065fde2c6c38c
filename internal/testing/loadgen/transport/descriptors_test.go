package transport

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

// sendConcurrently returns once a new member has had requestCount requests in progress at the same time.
func sendConcurrently(t *testing.T, descriptors *descriptorBudget, requestCount int) {
	t.Helper()
	var arrivals, requests sync.WaitGroup
	arrivals.Add(requestCount)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrivals.Done()
		arrivals.Wait()
	}))
	t.Cleanup(server.Close)
	member, err := newMember(cluster.Node{URL: server.URL}, time.Minute, descriptors)
	if err != nil {
		t.Fatal(err)
	}
	descriptors.reclaimedAt.Store(0) // reclaimInterval has passed.
	if member.updatePoolLimits(); int(member.poolLimit.Load()) < 2*requestCount {
		t.Fatalf("the pool's limit is %d, expected room for %d connections and as many unused descriptors", member.poolLimit.Load(), requestCount)
	}
	descriptors.reclaimedAt.Store(time.Now().Add(time.Hour).UnixNano())
	for range requestCount {
		requests.Go(func() {
			exchange := Get("/")
			defer exchange.Release()
			if exchange.attempt(member); !exchange.OK() {
				t.Error(exchange.Failure())
			}
		})
	}
	requests.Wait()
}

func TestIdleConnectionsOfPastStallsDoNotStarveOtherPools(t *testing.T) {
	descriptors := newDescriptorBudget(testFileLimit)
	for range 8 {
		sendConcurrently(t, descriptors, testFileLimit/8)
	}
}

func TestStalledBulkPoolsLeaveDescriptorsToOrdinaryRequests(t *testing.T) {
	for poolCount, minPoolSize := range map[int]int{1: 7500, 36: 250} {
		descriptors, poolSize := newDescriptorBudget(20_000), 0
		for ; poolSize < descriptors.getBulkPoolLimit(); poolSize++ {
			descriptors.unusedCount.Add(-int64(poolCount))
		}
		if unusedCount := descriptors.unusedCount.Load(); unusedCount < 4*maxConnectionsPerClient || poolSize < minPoolSize {
			t.Errorf("%d pools of %d connections leave %d descriptors", poolCount, poolSize, unusedCount)
		}
	}
}
