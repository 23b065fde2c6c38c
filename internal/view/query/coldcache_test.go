package query

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	coldFillDuration = 100 * time.Millisecond
	coldCacheBytes   = minFillingReads * cacheBytesPerFillingRead
)

// The processors are idle, and one call to the indexer could fill every read.
func TestColdCacheAnswersManySmallReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := querytest.NewNetwork(t, 1, bsky.Indexes())
		accounts := make([]*querytest.Account, 200)
		for index := range accounts {
			accounts[index] = network.CreateAccount(fmt.Sprint("user", index))
		}
		accounts[0].Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { time.Sleep(coldFillDuration) }})
		server := startBubbleServer(t, Config{Routing: network.Routing, CacheBytes: coldCacheBytes})
		handler := newStandardHandler(t, server, "app.bsky.actor.getProfile")
		var responses []*recordedResponse
		for _, account := range accounts {
			responses = append(responses, startRead(t, handler, newRequest("actor="+string(account.DID)), nil))
		}
		for index, response := range responses {
			response.expectResult(t, http.StatusOK, accounts[index].Handle)
		}
	})
}

// Each read misses one cell, and then too many for a small turn. Together they wait longer than a new read may.
func TestReadsThatOutgrowTheirFillTurnsAreLimitedButNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, fillDuration = 5 * minFillingReads, 5 * coldFillDuration
		network := querytest.NewNetwork(t, 1, bsky.Indexes())
		var largeCellCount, maxLargeCellCount atomic.Int64
		network.CreateAccount("alice").Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
			for _, query := range queries {
				if strings.HasPrefix(query.Key, "large") {
					maxLargeCellCount.Store(max(maxLargeCellCount.Load(), largeCellCount.Add(1)))
					defer largeCellCount.Add(-1)
				}
			}
			time.Sleep(fillDuration)
		}})
		server := startBubbleServer(t, Config{Routing: network.Routing, CacheBytes: coldCacheBytes})
		var responses []*recordedResponse
		for readIndex := range readCount {
			resolve := func(reader *cache.Reader, prefix string, cellCount int) {
				for cellIndex := range cellCount {
					reader.ResolveHandle(fmt.Sprintf("%s-%d-%d.test", prefix, readIndex, cellIndex))
				}
			}
			handler := server.newHandler(endpoint.Endpoint{NSID: "com.example.read", Viewer: endpoint.ViewerUnused, Handle: func(call *endpoint.Call) error {
				if resolve(call.Reader, "small", 1); !call.Reader.HasMissed() {
					resolve(call.Reader, "large", cache.MaxPromptMisses)
				}
				return nil
			}})
			responses = append(responses, startRead(t, handler, newRequest(""), nil))
		}
		for _, response := range responses {
			response.expectResult(t, http.StatusOK, "")
		}
		if count := maxLargeCellCount.Load(); count == 0 || count > minFillingReads*cache.MaxPromptMisses {
			t.Errorf("%d cells of large reads were filled at once, expected those of 1 to %d reads", count, minFillingReads)
		}
	})
}
