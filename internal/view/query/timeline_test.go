package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func startReadyNode(t *testing.T, network *querytest.Network, routing *viewstate.Routing) querytest.Client {
	client := querytest.Client{T: t, Network: network}
	daemontest.Start(t, "view", func(node *daemon.Node) (*query.Server, error) {
		client.URL, client.DID = node.PublicURL, node.DID
		return query.Open(node, query.Config{Routing: routing, CacheBytes: query.DefaultCacheBytes})
	}).WaitUntilReady()
	return client
}

func TestFirstTimelineLoadsNoAuthorFeed(t *testing.T) {
	t.Parallel()
	network := querytest.NewNetwork(t, 2, bsky.Indexes())
	viewer := network.CreateAccount("viewer")
	var authors []*querytest.Account
	for index := range 40 {
		authors = append(authors, network.CreateAccount(fmt.Sprint("author", index)))
		viewer.Create(bsky.FollowCollection, object{"subject": string(authors[index].DID)})
	}
	var expected []string
	for _, author := range append([]*querytest.Account{viewer}, authors[:20]...) {
		expected = append(expected, createPost(author, "in the snapshot"))
	}
	ownPost := expected[0]
	var listCount, ownPostCount atomic.Int64
	for _, partition := range network.Partitions {
		partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
			for _, filled := range queries {
				if filled.Kind == viewstate.QueryList && filled.Index == bsky.IndexAuthorFeed {
					listCount.Add(1)
				}
				if filled.Kind == viewstate.QueryRecord && bsky.FormatURI(filled.DID, filled.Path) == ownPost {
					ownPostCount.Add(1)
				}
			}
		}})
	}
	client := startReadyNode(t, network, network.Routing).As(viewer)
	for _, author := range authors[10:30] {
		expected = append(expected, createPost(author, "in the change feed"))
	}
	client.Synchronize()
	client.Get(getTimeline, "limit", "5")
	expectEqual(t, "loads of the viewer's own post, which is on a later page", ownPostCount.Load(), 0)
	var actual []string
	for _, item := range slices.Backward(client.ListAll(getTimeline, "feed", 30)) {
		actual = append(actual, item.Text("post.uri"))
	}
	expectEqual(t, "posts", actual, expected)
	expectEqual(t, "author feeds that were loaded", listCount.Load(), 0)
}

// earlierPartition has no snapshot of feed heads.
type earlierPartition struct{ viewstate.Partition }

func TestPagesOfATimelineAreItsSortedItemsWithAndWithoutTheFeedIndex(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		random, network := rand.New(rand.NewPCG(seed, 0)), querytest.NewNetwork(t, 2, bsky.Indexes())
		viewer, stranger := network.CreateAccount("viewer"), network.CreateAccount("stranger")
		authors, reposted := []*querytest.Account{viewer}, createPost(stranger, "reposted")
		for index := range 6 {
			authors = append(authors, network.CreateAccount(fmt.Sprint("author", index)))
		}
		for _, author := range authors[seed%2:] {
			viewer.Create(bsky.FollowCollection, object{"subject": string(author.DID)})
		}
		var items []viewstate.Position
		writeItems := func() {
			for range 200 {
				author := authors[random.IntN(1+random.IntN(len(authors)))]
				write := author.NewWrite(bsky.PostCollection, object{"text": "post"})
				if random.IntN(4) == 0 {
					write = author.NewWrite(bsky.RepostCollection, object{"subject": querytest.NewReference(reposted)})
				}
				if write.SortTime = random.Int64N(60) * []time.Duration{time.Microsecond, time.Minute, time.Hour}[seed].Microseconds(); random.IntN(100) == 0 {
					write.Path += "-text"
				}
				author.Commit(write)
				items = append(items, viewstate.Position{SortTime: write.SortTime, Source: author.DID, Path: write.Path})
				if index := random.IntN(8 * len(items)); index < len(items) {
					owner := authors[slices.IndexFunc(authors, func(other *querytest.Account) bool { return other.DID == items[index].Source })]
					owner.Commit(querytest.Write{Path: items[index].Path})
					items = slices.Delete(items, index, index+1)
				}
			}
		}
		writeItems()
		earlierRouting, _ := viewstate.NewRouting(network.Partitions[0], earlierPartition{network.Partitions[1]}) // They do not overlap.
		clients := []querytest.Client{startReadyNode(t, network, network.Routing), startReadyNode(t, network, earlierRouting)}
		for round := range 3 {
			if round == 2 {
				network.Partitions[0].ResetFeed()
			}
			writeItems()
			var expected []string
			for _, item := range slices.SortedFunc(slices.Values(items), viewstate.Position.Compare) {
				expected = append(expected, bsky.FormatURI(item.Source, item.Path))
			}
			for index, client := range clients {
				client.Synchronize()
				var actual []string
				for _, item := range client.As(viewer).ListAll(getTimeline, "feed", 20+random.IntN(80)) {
					if actual = append(actual, item.Text("reason.uri")); item.Text("reason.uri") == "" {
						actual[len(actual)-1] = item.Text("post.uri")
					}
				}
				expectEqual(t, fmt.Sprintf("seed %d, round %d, node %d", seed, round, index), actual, expected)
			}
		}
	}
}

func TestViewerWithManyLikesNeedsLookupsOnlyForOldPosts(t *testing.T) {
	t.Parallel()
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	viewer, author, other := network.CreateAccount("viewer"), network.CreateAccount("author"), network.CreateAccount("other")
	oldPosts := []string{createPost(author, "liked"), createPost(author, "not liked")}
	var writes []querytest.Write
	for range 1500 {
		uri := other.FormatURI(bsky.PostCollection + "/" + network.NextTID().String())
		writes = append(writes, viewer.NewWrite(bsky.LikeCollection, object{"subject": querytest.NewReference(uri)}))
	}
	viewer.Commit(writes...)
	newPosts, likes := []string{createPost(author, "liked"), createPost(author, "not liked")}, make(map[string]string)
	for _, posts := range [][]string{oldPosts, newPosts} {
		likes[posts[0]] = viewer.Create(bsky.LikeCollection, object{"subject": querytest.NewReference(posts[0])})
		other.Create(bsky.LikeCollection, object{"subject": querytest.NewReference(posts[1])})
	}
	var lookupCount atomic.Int64
	viewer.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		for _, filled := range queries {
			if filled.Kind == viewstate.QueryLookup {
				lookupCount.Add(1)
			}
		}
	}})
	client := startReadyNode(t, network, network.Routing).As(viewer)
	checkLikes := func(posts []string) {
		t.Helper()
		expectFields(t, client.Get(getPosts, "uris", posts[0], "uris", posts[1]).JSON, map[string]string{"posts.0.viewer.like": likes[posts[0]], "posts.1.viewer.like": ""})
	}
	checkLikes(newPosts)
	expectEqual(t, "lookups for new posts", lookupCount.Load(), 0)
	checkLikes(oldPosts)
	for _, posts := range [][]string{oldPosts, newPosts} {
		viewer.Delete(likes[posts[0]])
		other.Create(bsky.LikeCollection, object{"subject": querytest.NewReference(posts[0])})
		delete(likes, posts[0])
		client.Synchronize()
		checkLikes(posts)
	}
}
