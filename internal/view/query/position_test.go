package query

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// laggingPartition delivers each batch of its feed 100 ms late.
type laggingPartition struct{ *querytest.Partition }

func (p laggingPartition) FollowBriefly(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	return p.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
		}
		return apply(batch)
	})
}

func TestMinimumPositionHoldsWhileTheFeedStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := querytest.NewNetwork(t, 1, bsky.Indexes())
		alice := network.CreateAccount("alice")
		post := alice.Create(bsky.PostCollection, querytest.Object{"text": "deleted"})
		routing, err := viewstate.NewRouting(laggingPartition{network.Partitions[0]})
		if err != nil {
			t.Fatal(err)
		}
		prompt, starting := startBubbleServer(t, Config{Routing: network.Routing}), startBubbleServer(t, Config{Routing: routing})
		// Another reader's cache miss makes the partition retain its state, from which it answers the fills of starting.
		current, _ := network.Partitions[0].Fill(t.Context(), viewstate.FeedPosition{}, nil)
		if _, err := network.Partitions[0].Fill(viewstate.WithEarliestState(t.Context()), current.Position, nil); err != nil {
			t.Fatal(err)
		}
		alice.Delete(post) // The first batch of starting is in transit, and lacks this.
		synctest.Wait()
		handler := starting.newHandler(endpoint.Endpoint{NSID: "com.example.read", Viewer: endpoint.ViewerUnused, Handle: func(call *endpoint.Call) error {
			_, isShown := call.FindRecord(post)
			call.Append(fmt.Sprint(isShown))
			return nil
		}})
		request := newRequest("")
		request.Header.Set(headerMinPosition, prompt.cache.PositionToken())
		response := startRead(t, handler, request, nil)
		if <-response.done; response.status != http.StatusOK || response.body != "false" {
			t.Errorf("status=%d isShown=%s, expected 200 without the deleted post", response.status, response.body)
		}
	})
}
