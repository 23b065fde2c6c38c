package query_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

// maxRepostingFills is the number of fills during which the author of these tests writes.
const maxRepostingFills = 60

// The page has all reposts of alice, so it must restore each one that she deletes after her pin. Those of carol,
// which she replaces too, belong to no page.
func TestFeedHasExactlyTheRepostsOfItsReportedRevision(t *testing.T) {
	for _, method := range []string{getTimeline, getAuthorFeed} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 1, 0)
			viewer, alice, carol := network.CreateAccount("viewer"), network.CreateAccount("alice"), network.CreateAccount("carol")
			createFollow(viewer, alice)
			createPost(alice, "This post reports the revision.")
			var posts []string
			for range 3 * maxRepostingFills {
				posts = append(posts, createPost(carol, "post"))
			}
			random, reposts := rand.New(rand.NewPCG(1, 2)), make(map[*querytest.Account][]string)
			var repostsByRev sync.Map
			replaceReposts := func() {
				for _, author := range []*querytest.Account{alice, carol} {
					writes := []querytest.Write{author.NewWrite(bsky.RepostCollection, newSubject(posts[0]))}
					if len(reposts[author]) == 20 {
						index := random.IntN(20)
						_, path := bsky.SplitURI(reposts[author][index])
						writes, reposts[author] = append(writes, querytest.Write{Path: path}), slices.Delete(reposts[author], index, index+1)
					}
					posts, reposts[author] = posts[1:], slices.Insert(reposts[author], 0, author.FormatURI(writes[0].Path))
					author.Rev = network.NextTID()
					repostsByRev.Store(author.Rev.String(), slices.Clone(reposts[author]))
					author.Publish(writes...)
				}
			}
			for range 20 {
				replaceReposts()
			}
			var fillCount atomic.Int64
			changeDuringFills(t, client, func() {
				if fillCount.Add(1) <= maxRepostingFills {
					replaceReposts()
				}
			})
			feed := client.As(viewer).Get(method, "actor", string(alice.DID)).Items("feed")
			if fillCount.Load() > maxRepostingFills || len(feed) != 21 {
				t.Fatalf("%d items after %d fills, expected 21 after at most %d", len(feed), fillCount.Load(), maxRepostingFills)
			}
			expected, _ := repostsByRev.Load(feed[20].Text("post.repoRev"))
			expectEqual(t, "reposts", querytest.CollectTexts(feed[:20], "reason.uri"), expected.([]string))
			expectEqual(t, "values of repostCount", slices.Compact(querytest.CollectTexts(feed[:20], "post.repostCount")), []string{"1"})
		})
	}
}

// Each seventh post splits the head of the cached feed, until the list has more windows than it may keep.
func TestDeepReadOfAListThatSplitsDuringEveryFillNeedsFewFills(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	var posts []string
	for range 40 {
		posts = append(posts, createPost(alice, "post"))
	}
	replacePosts := func() {
		var writes []querytest.Write
		for range 7 {
			write := alice.NewWrite(bsky.PostCollection, object{"text": "post"})
			_, path := bsky.SplitURI(posts[0])
			writes, posts = append(writes, write, querytest.Write{Path: path}), append(posts[1:], alice.FormatURI(write.Path))
		}
		alice.Commit(writes...)
	}
	client.Synchronize()
	client.Get(getAuthorFeed, "actor", string(alice.DID))
	for range 200 {
		replacePosts()
	}
	var fillCount atomic.Int64
	changeDuringFills(t, client, func() {
		if fillCount.Add(1) <= maxRepostingFills {
			replacePosts()
		}
	})
	expectEqual(t, "length of the page", len(client.Get(getAuthorFeed, "actor", string(alice.DID)).Items("feed")), 40)
	if fillCount.Load() > 20 {
		t.Errorf("fillCount = %d, expected at most 20", fillCount.Load())
	}
}

func TestTimelineWhoseAuthorRepostsAndDeletesOldPostsIsServed(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	viewer, alice, bob := network.CreateAccount("viewer"), network.CreateAccount("alice"), network.CreateAccount("bob")
	createFollow(viewer, alice)
	var ownPosts, otherPosts []string
	for range maxRepostingFills {
		ownPosts, otherPosts = append(ownPosts, createPost(alice, "post")), append(otherPosts, createPost(bob, "post"))
	}
	var fillCount atomic.Int64
	changeDuringFills(t, client, func() {
		if index := fillCount.Add(1) - 1; index < maxRepostingFills {
			alice.Create(bsky.RepostCollection, newSubject(otherPosts[index]))
			alice.Delete(ownPosts[index])
		}
	})
	if feed := client.As(viewer).Get(getTimeline).Items("feed"); len(feed) != 50 || fillCount.Load() > 8 {
		t.Errorf("%d items after %d fills, expected 50 after at most 8", len(feed), fillCount.Load())
	}
}
