package query

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// The processors are idle, and one call to the indexer could fill every read.
func TestKnownIssueColdCacheRefusesReads(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const readCount, fillDuration = 200, 100 * time.Millisecond
		network := querytest.NewNetwork(t, 1, bsky.Indexes())
		accounts := make([]*querytest.Account, readCount)
		for index := range accounts {
			accounts[index] = network.CreateAccount(fmt.Sprint("user", index))
		}
		accounts[0].Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { time.Sleep(fillDuration) }})
		server := startBubbleServer(t, Config{Routing: network.Routing, CacheBytes: minFillingReads * cacheBytesPerFillingRead})
		handler := newStandardHandler(t, server, "app.bsky.actor.getProfile")
		var responses []*recordedResponse
		for _, account := range accounts {
			responses = append(responses, startRead(t, handler, newRequest("actor="+string(account.DID)), nil))
		}
		for _, response := range responses {
			if <-response.done; response.status == http.StatusServiceUnavailable {
				violation = fmt.Errorf("one of %d reads was refused: %s", readCount, response.body)
			}
		}
	})
	knownissue.ExpectFailure(t, violation)
}
