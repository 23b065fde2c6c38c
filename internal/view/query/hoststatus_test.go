package query_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestMinRevWaitsForAReactivation(t *testing.T) {
	t.Parallel()
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	alice := network.CreateAccount("alice")
	alice.Active, alice.Status = false, "deactivated"
	alice.Publish()
	var isActiveOnHost atomic.Bool
	client := startNodeWith(t, network, query.Config{FetchHostStatus: func(context.Context, string, ids.DID) (bool, error) { return isActiveOnHost.Load(), nil }})
	client = client.WithHeader("Mumble-Min-Rev", formatRev(alice)).WithHeader("Mumble-Min-Rev-Timeout-Ms", "0")
	client.ExpectError(400, "AccountDeactivated", getAuthorFeed, "actor", alice.Handle)
	isActiveOnHost.Store(true)
	client.ExpectError(412, "NotYet", getAuthorFeed, "actor", alice.Handle)
	alice.Active, alice.Status = true, ""
	time.AfterFunc(100*time.Millisecond, func() { alice.Publish() })
	client.WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000").Get(getAuthorFeed, "actor", alice.Handle)
}
