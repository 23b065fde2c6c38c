package query_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestSmallPageBehindManyHiddenItemsNeedsFewFills(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	post := createPost(alice, "visible")
	var writes []querytest.Write
	for index := range 1000 {
		writes = append(writes, alice.NewWrite(bsky.RepostCollection, newSubject(bob.FormatURI(fmt.Sprint(bsky.PostCollection, "/deleted", index)))))
	}
	alice.Commit(writes...)
	client.Synchronize()
	var fillCount atomic.Int64
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		if slices.ContainsFunc(queries, func(query viewstate.Query) bool { return query.DID == bob.DID }) {
			fillCount.Add(1)
		}
	}})
	expectEqual(t, "post", client.Get(getAuthorFeed, "actor", alice.Handle, "limit", "1").Text("feed.0.post.uri"), post)
	if fillCount.Load() > 250 {
		t.Errorf("fillCount = %d for 1,000 hidden items, expected at most 250", fillCount.Load())
	}
}
