package query

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func delayFills(partition *querytest.Partition, delay time.Duration) {
	partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { time.Sleep(delay) }})
}

// newResolvingHandler returns a method that resolves the handles of roundCount rounds, each of which calls every partition.
func newResolvingHandler(server *Server, roundCount int) http.HandlerFunc {
	return server.newHandler(endpoint.Endpoint{NSID: "com.example.resolve", Viewer: endpoint.ViewerUnused, Handle: func(call *endpoint.Call) error {
		for round := 0; round < roundCount && !call.Reader.HasMissed(); round++ {
			call.Reader.ResolveHandle(fmt.Sprintf("%s-%d.test", call.Params, round))
		}
		return nil
	}})
}

// About 1,200 reads wait at once, and each round takes as long as the slowest partition.
func TestColdReadsOfManyPartitionsDoNotQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, roundCount, interval, slowDelay = 1500, 2, 500 * time.Microsecond, 300 * time.Millisecond
		network := querytest.NewNetwork(t, 20, bsky.Indexes())
		for _, partition := range network.Partitions {
			delayFills(partition, 20*time.Millisecond)
		}
		delayFills(network.Partitions[0], slowDelay)
		handler := newResolvingHandler(startBubbleServer(t, Config{Routing: network.Routing, CacheBytes: 3 << 30}), roundCount)
		var responses []*recordedResponse
		for index := range readCount {
			time.Sleep(interval)
			responses = append(responses, startRead(t, handler, newRequest(fmt.Sprint("read", index)), nil))
		}
		lastArrival := time.Now()
		for _, response := range responses {
			response.expectResult(t, http.StatusOK, "")
		}
		if elapsed, limit := time.Since(lastArrival), roundCount*slowDelay*11/10; elapsed > limit {
			t.Errorf("the reads ended %v after the last arrival, expected at most %v", elapsed, limit)
		}
	})
}

// While the first read loads its token's key, others take every fill turn and keep it for longer than a new read may wait.
func TestReadIsNotRefusedAfterLoadingItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := querytest.NewNetwork(t, 1, bsky.Indexes())
		alice := network.CreateAccount("alice")
		delayFills(alice.Partition, 500*time.Millisecond)
		server := startBubbleServer(t, Config{Routing: network.Routing, CacheBytes: coldCacheBytes})
		handler, request := newResolvingHandler(server, 8), newRequest("first")
		request.Header.Set("Authorization", "Bearer "+alice.SignToken(server.node.DID, "com.example.resolve"))
		responses := []*recordedResponse{startRead(t, handler, request, nil)}
		synctest.Wait()
		for index := range minFillingReads * smallFillsPerFillingRead {
			other := newRequest(fmt.Sprint("read", index))
			other.RemoteAddr = fmt.Sprintf("198.51.100.%d:1", index)
			responses = append(responses, startRead(t, handler, other, nil))
		}
		for _, response := range responses {
			<-response.done
		}
		responses[0].expectResult(t, http.StatusOK, "")
	})
}

// slowHeadsPartition takes chunkInterval for each chunk of its feed heads.
type slowHeadsPartition struct {
	*querytest.Partition
	chunkInterval time.Duration
}

func (p slowHeadsPartition) ReadFeedHeads(ctx context.Context, minPosition viewstate.FeedPosition, visit func([]byte) error) (viewstate.FeedPosition, error) {
	return p.Partition.ReadFeedHeads(ctx, minPosition, func(chunk []byte) error {
		select {
		case <-time.After(p.chunkInterval):
			return visit(chunk)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func TestReadinessWaitsForTheFeedIndexWhileItProgresses(t *testing.T) {
	for chunkInterval, isCompleteWhenReady := range map[time.Duration]bool{maxFeedIndexStall * 2 / 3: true, 2 * maxFeedIndexStall: false} {
		synctest.Test(t, func(t *testing.T) {
			network := querytest.NewNetwork(t, 1, bsky.Indexes())
			for _, name := range []string{"alice", "bob"} {
				network.CreateAccount(name).Create(bsky.PostCollection, querytest.Object{"text": "post"})
			}
			routing, err := viewstate.NewRouting(slowHeadsPartition{network.Partitions[0], chunkInterval})
			if err != nil {
				t.Fatal(err)
			}
			server := startBubbleServer(t, Config{Routing: routing})
			var tasks sync.WaitGroup
			tasks.Go(func() { server.keepCacheWarm(t.Context()) })
			t.Cleanup(tasks.Wait)
			for server.Ready() != nil {
				time.Sleep(time.Second)
			}
			if isComplete := !server.cache.IsLoadingFeeds(); isComplete != isCompleteWhenReady {
				t.Errorf("chunkInterval=%v: the index is complete when the node is ready: %v, expected %v", chunkInterval, isComplete, isCompleteWhenReady)
			}
		})
	}
}

// readActors reads a new account of either of two partitions after each of intervals. Every fill of the first
// partition takes slowDelay. checkResponse runs when a read has ended.
func readActors(t *testing.T, slowDelay time.Duration, intervals []time.Duration, checkResponse func(_ *recordedResponse, isSlow bool, elapsed time.Duration)) {
	network := querytest.NewNetwork(t, 2, bsky.Indexes())
	delayFills(network.Partitions[0], slowDelay)
	server := startBubbleServer(t, Config{Routing: network.Routing, CacheBytes: coldCacheBytes})
	handler := server.newHandler(endpoint.Endpoint{NSID: "com.example.read", Viewer: endpoint.ViewerUnused, Handle: func(call *endpoint.Call) error {
		call.Reader.Actor(ids.DID(call.Params))
		return nil
	}})
	var reads sync.WaitGroup
	for index, interval := range intervals {
		time.Sleep(interval)
		did := querytest.FormatDID(fmt.Sprint(index))
		response, start := startRead(t, handler, newRequest(string(did)), nil), time.Now()
		reads.Go(func() {
			<-response.done
			checkResponse(response, network.Partitions[0].Slots().Contains(did.Slot()), time.Since(start))
		})
	}
	reads.Wait()
}

const coldTurnCount = minFillingReads * smallFillsPerFillingRead

// After two seconds of few reads, those of the slow partition alone would fill the turns several times.
func TestSlowPartitionLeavesTurnsToOtherReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowDelay = 3 * time.Second
		intervals := append(slices.Repeat([]time.Duration{100 * time.Millisecond}, 20), slices.Repeat([]time.Duration{5 * time.Millisecond}, 8*coldTurnCount)...)
		readActors(t, slowDelay, intervals, func(response *recordedResponse, isSlow bool, elapsed time.Duration) {
			if isSlow {
				return
			}
			if response.expectResult(t, http.StatusOK, ""); elapsed > slowDelay/100 {
				t.Errorf("a read of the fast partition took %v, expected at most %v", elapsed, slowDelay/100)
			}
		})
	})
}

// The reads of the slow partition alone would fill the turns several times, and start before it is known to be slow.
func TestSuddenlySlowPartitionLeavesTurnsToOtherReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowDelay = 3 * time.Second
		readActors(t, slowDelay, slices.Repeat([]time.Duration{5 * time.Millisecond}, 8*coldTurnCount), func(response *recordedResponse, isSlow bool, elapsed time.Duration) {
			if isSlow {
				return
			}
			if response.expectResult(t, http.StatusOK, ""); elapsed > slowDelay/100 {
				t.Errorf("a read of the fast partition took %v, expected at most %v", elapsed, slowDelay/100)
			}
		})
	})
}

func TestBriefStallOfAPartitionRefusesNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intervals := slices.Repeat([]time.Duration{time.Millisecond}, 2*coldTurnCount)
		readActors(t, 200*time.Millisecond, intervals, func(response *recordedResponse, _ bool, _ time.Duration) { response.expectResult(t, http.StatusOK, "") })
	})
}
