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

// changeDuringFills calls change during each fill, and returns from the fill once the node has applied it.
func changeDuringFills(t *testing.T, client querytest.Client, change func()) {
	clock, mutex := client.Network.CreateAccount("clock"), new(sync.Mutex)
	client.Synchronize()
	client.Get(getRepoStatus, "did", string(clock.DID))
	anonymous := querytest.Client{T: t, URL: client.URL}.WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000")
	clock.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) {
		mutex.Lock()
		defer mutex.Unlock()
		change()
		clock.Commit()
		if _, err := anonymous.WithHeader("Mumble-Min-Rev", formatRev(clock)).TrySend(getRepoStatus, querytest.NewParams("did", string(clock.DID))); err != nil {
			t.Error(err)
		}
	}})
	t.Cleanup(func() { clock.Partition.SetHooks(querytest.Hooks{}) })
}

func TestLongListShowsNoPartOfACommit(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	for range 60 {
		alice.Create(bsky.PostCollection, newReply(root, root))
	}
	current, editCount := bob.NewWrite(bsky.PostCollection, newReply(root, root)), 0
	bob.Commit(current)
	changeDuringFills(t, client, func() {
		if editCount++; editCount <= 5 {
			replaced := querytest.Write{Path: current.Path}
			current = bob.NewWrite(bsky.PostCollection, newReply(root, root))
			bob.Commit(replaced, current)
		}
	})
	expectEqual(t, "number of replies", len(client.Get(getPostThread, "uri", root, "limit", "100").Items("thread.replies")), 61)
}

func TestTimelineWhoseAuthorsPostDuringEveryFillIsServedAtExactRevisions(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	viewer, authors := network.CreateAccount("viewer"), []*querytest.Account{network.CreateAccount("alice"), network.CreateAccount("bob")}
	// The text of a post is its revision and its number.
	postCount := 0
	post := func() {
		postCount++
		for _, author := range authors {
			author.Rev = network.NextTID()
			author.Publish(author.NewWrite(bsky.PostCollection, object{"text": fmt.Sprint(author.Rev, " ", postCount)}))
		}
	}
	for _, author := range authors {
		createFollow(viewer, author)
	}
	post()
	changeDuringFills(t, client, post)
	feed := client.As(viewer).Get(getTimeline, "limit", "100").Items("feed")
	for _, author := range authors {
		own := slices.DeleteFunc(slices.Clone(feed), func(item querytest.JSON) bool { return item.Text("post.author.did") != string(author.DID) })
		expectEqual(t, "newest post", own[0].Text("post.record.text"), fmt.Sprint(own[0].Text("post.repoRev"), " ", len(own)))
	}
}

func TestGatedPostThatGainsAReplyDuringEveryFillIsServed(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	root, replierCount := createPost(alice, "root"), 0
	putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#followerRule"})
	reply := func() {
		replierCount++
		network.CreateAccount(fmt.Sprint("user", replierCount)).Create(bsky.PostCollection, newReply(root, root))
	}
	for range 60 {
		reply()
	}
	changeDuringFills(t, client, reply)
	expectEqual(t, "replyCount", client.Get(getPosts, "uris", root).Text("posts.0.replyCount"), "0")
}

func TestSearchHasTheMatchesOfTheRevisionThatItReports(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	current, editCount := alice.NewWrite(bsky.PostCollection, object{"text": "coffee"}), 0
	alice.Commit(current)
	changeDuringFills(t, client, func() {
		if editCount++; editCount <= 3 {
			replaced := querytest.Write{Path: current.Path}
			current = alice.NewWrite(bsky.PostCollection, object{"text": "coffee"})
			alice.Commit(replaced, current)
		}
	})
	expectEqual(t, "number of posts", len(client.Get("app.bsky.feed.searchPosts", "q", "coffee").Items("posts")), 1)
}
