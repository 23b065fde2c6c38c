package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
	current := bob.NewWrite(bsky.PostCollection, newReply(root, root))
	bob.Commit(current)
	changeDuringFills(t, client, func() {
		replaced := querytest.Write{Path: current.Path}
		current = bob.NewWrite(bsky.PostCollection, newReply(root, root))
		bob.Commit(replaced, current)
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
	current := alice.NewWrite(bsky.PostCollection, object{"text": "coffee"})
	alice.Commit(current)
	changeDuringFills(t, client, func() {
		replaced := querytest.Write{Path: current.Path}
		current = alice.NewWrite(bsky.PostCollection, object{"text": "coffee"})
		alice.Commit(replaced, current)
	})
	expectEqual(t, "number of posts", len(client.Get("app.bsky.feed.searchPosts", "q", "coffee").Items("posts")), 1)
}

// Each author has a few posts, which it adds, deletes and answers during the fills of a timeline.
func TestTimelineHasExactlyThePostsOfEachReportedRevision(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	random, viewer := rand.New(rand.NewPCG(1, 2)), network.CreateAccount("viewer")
	var authors []*querytest.Account
	for index := range 4 {
		authors = append(authors, network.CreateAccount(fmt.Sprint("author", index)))
		createFollow(viewer, authors[index])
	}
	var urisByRev sync.Map
	var remainingCount atomic.Int64
	uris, latest := make(map[*querytest.Account][]string), ""
	change := func() {
		for _, author := range authors {
			if remainingCount.Add(-1) < 0 || random.IntN(4) == 0 {
				continue
			}
			writes := []querytest.Write{author.NewWrite(bsky.PostCollection, object{"text": "post"})}
			if latest != "" && random.IntN(4) == 0 {
				writes[0] = author.NewWrite(bsky.PostCollection, newReply(latest, latest))
			}
			for ; len(uris[author]) > 20 || len(writes) > 1 && len(uris[author]) > 10; uris[author] = uris[author][1:] {
				_, path := bsky.SplitURI(uris[author][0])
				writes = append(writes, querytest.Write{Path: path})
			}
			latest = author.FormatURI(writes[0].Path)
			uris[author] = append(uris[author], latest)
			author.Rev = network.NextTID()
			urisByRev.Store(author.Rev.String(), slices.Clone(uris[author]))
			author.Publish(writes...)
		}
	}
	changeDuringFills(t, client, change)
	for round := range 40 {
		remainingCount.Store(40)
		client.Send(getProfile, "actor", string(querytest.FormatDID(fmt.Sprint("absent", round)))) // Its fill makes the first changes.
		actual := make(map[string][]string)
		for _, item := range slices.Backward(client.As(viewer).Get(getTimeline, "limit", "100").Items("feed")) {
			actual[item.Text("post.repoRev")] = append(actual[item.Text("post.repoRev")], item.Text("post.uri"))
		}
		for rev, shown := range actual {
			expected, _ := urisByRev.Load(rev)
			expectEqual(t, "posts at "+rev, shown, expected.([]string))
		}
	}
}

func TestSearchWhoseAuthorWritesAMatchDuringEveryFillIsServed(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, postCount := network.CreateAccount("alice"), 0
	post := func() {
		postCount++
		alice.Rev = network.NextTID()
		alice.Publish(alice.NewWrite(bsky.PostCollection, object{"text": fmt.Sprint("coffee ", alice.Rev, " ", postCount)}))
	}
	post()
	changeDuringFills(t, client, post)
	posts := client.Get("app.bsky.feed.searchPosts", "q", "coffee").Items("posts")
	expectEqual(t, "newest post", posts[0].Text("record.text"), fmt.Sprint("coffee ", posts[0].Text("repoRev"), " ", len(posts)))
}

// readTimelineDuringReposts returns an error if a timeline is served only once its author stops. During each fill, that
// reposts two uncached posts, and then deletes the repost at the index that selectDeleted returns.
func readTimelineDuringReposts(t *testing.T, selectDeleted func(repostCount int) int) error {
	const maxChangeCount = 60
	t.Parallel()
	network, client := startNode(t, 1, 0)
	viewer, alice, bob := network.CreateAccount("viewer"), network.CreateAccount("alice"), network.CreateAccount("bob")
	createFollow(viewer, alice)
	var posts, reposts []string
	for range 3 * maxChangeCount {
		posts = append(posts, createPost(bob, "post"))
	}
	createRepost := func() {
		reposts, posts = append(reposts, alice.Create(bsky.RepostCollection, object{"subject": object{"uri": posts[0]}})), posts[1:]
	}
	for range maxChangeCount {
		createRepost()
	}
	var changeCount atomic.Int64
	changeDuringFills(t, client, func() {
		if changeCount.Add(1) <= maxChangeCount {
			createRepost()
			createRepost()
			index := selectDeleted(len(reposts))
			alice.Delete(reposts[index])
			reposts = slices.Delete(reposts, index, index+1)
		}
	})
	expectEqual(t, "length of the page", len(client.As(viewer).Get(getTimeline).Items("feed")), 50)
	if changeCount.Load() > maxChangeCount {
		return fmt.Errorf("the timeline needed over %d fills", maxChangeCount)
	}
	return nil
}

func TestTimelineWhoseAuthorUndoesNewRepostsIsServed(t *testing.T) {
	if err := readTimelineDuringReposts(t, func(repostCount int) int { return repostCount - 2 }); err != nil {
		t.Error(err)
	}
}

func TestTimelineWhoseAuthorReplacesOldRepostsIsServed(t *testing.T) {
	if err := readTimelineDuringReposts(t, func(int) int { return 0 }); err != nil {
		t.Error(err)
	}
}

func TestCountsOfATimelineAreThoseOfItsRevisions(t *testing.T) {
	for _, isGated := range []bool{false, true} {
		t.Run(fmt.Sprint("isGated=", isGated), func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 1, 0)
			viewer, alice := network.CreateAccount("viewer"), network.CreateAccount("alice")
			createFollow(viewer, alice)
			root, replyCount := createPost(alice, "root"), 0
			if isGated {
				putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#followerRule"})
			}
			var countsByRev sync.Map
			createReply := func() {
				alice.Create(bsky.PostCollection, newReply(root, root))
				replyCount++
				countsByRev.Store(alice.Rev.String(), replyCount)
			}
			for range 60 {
				createReply()
			}
			changeDuringFills(t, client, createReply)
			shown := client.As(viewer).Get(getTimeline, "limit", "20").At("feed.0.reply.root")
			expected, _ := countsByRev.Load(shown.Text("repoRev"))
			expectEqual(t, "replyCount", shown.Text("replyCount"), fmt.Sprint(expected))
		})
	}
}
