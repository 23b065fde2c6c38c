package query_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestThreadThatGainsAReplyDuringEveryFillIsServed(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	root := createPost(alice, "root")
	for range 60 {
		alice.Create(bsky.PostCollection, newReply(root, root))
	}
	var mu sync.Mutex
	fillCount, ownReply, ownReplyRev := 0, "", ""
	client.Synchronize()
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) {
		mu.Lock()
		defer mu.Unlock()
		if fillCount++; fillCount == 2 {
			ownReply = alice.Create(bsky.PostCollection, newReply(root, root))
			ownReplyRev = alice.Rev.String()
		}
		network.CreateAccount(fmt.Sprint("user", fillCount)).Create(bsky.PostCollection, newReply(root, root))
		alice.Commit()
		waiting := client.WithHeader("Mumble-Min-Rev", formatRev(alice)).WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000")
		if _, err := waiting.TrySend(getRepoStatus, querytest.NewParams("did", string(alice.DID))); err != nil {
			t.Error(err)
		}
	}})
	thread := client.Get(getPostThread, "uri", root)
	replies := querytest.CollectTexts(thread.Items("thread.replies"), "post.uri")
	mu.Lock()
	defer mu.Unlock()
	expectEqual(t, "length of the page", len(replies), 50)
	expectEqual(t, "the page reports a revision", thread.Text("thread.post.repoRev") != "", true)
	expectEqual(t, "the page has the late reply if the revision that it reports does", slices.Contains(replies, ownReply), thread.Text("thread.post.repoRev") >= ownReplyRev)
	expectEqual(t, "fills", fillCount, 2)
}
