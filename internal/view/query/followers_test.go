package query_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// createFollowers returns new accounts that follow subject, oldest first.
func createFollowers(network *querytest.Network, subject *querytest.Account, followerCount int) (followers []*querytest.Account) {
	for index := range followerCount {
		followers = append(followers, network.CreateAccount("follower"+strconv.Itoa(index)))
		createFollow(followers[index], subject)
	}
	return followers
}

func blockStrangers(blocker *querytest.Account, strangerCount int) {
	var writes []querytest.Write
	for index := range strangerCount {
		writes = append(writes, blocker.NewWrite(bsky.BlockCollection, object{"subject": string(querytest.FormatDID("stranger" + strconv.Itoa(index)))}))
	}
	blocker.Commit(writes...)
}

func TestBlockedAccountIsNoFollower(t *testing.T) {
	for name, size := range map[string]struct{ followerCount, strangerCount int }{
		"few of each": {3, 0}, "many followers": {1100, 150}, "many blocks": {150, 1100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 3, 0)
			alice, visitor := network.CreateAccount("alice"), network.CreateAccount("visitor")
			followers := createFollowers(network, alice, size.followerCount)
			blocked, listed := followers[0], followers[1]
			createFollow(visitor, blocked)
			block := alice.Create(bsky.BlockCollection, object{"subject": string(blocked.DID)})
			blockStrangers(alice, size.strangerCount)
			blockNewList(alice, network.CreateAccount("owner"), listed)
			blockNewList(alice, visitor, blocked)
			expectFollowers := func(expectedCount int, omitted ...*querytest.Account) {
				t.Helper()
				client.Synchronize()
				for _, reader := range []querytest.Client{client, client.As(visitor), client.As(alice)} {
					profile, dids := reader.Get(getProfile, "actor", alice.Handle), querytest.CollectTexts(reader.ListAll(getFollowers, "followers", 100, "actor", alice.Handle), "did")
					expectEqual(t, "followersCount and length", []string{profile.Text("followersCount"), strconv.Itoa(len(dids))}, slices.Repeat([]string{strconv.Itoa(expectedCount)}, 2))
					expectEqual(t, "Mumble-Incomplete", profile.Header.Get("Mumble-Incomplete"), "")
					expectEqual(t, "lists a blocked account", slices.ContainsFunc(omitted, func(a *querytest.Account) bool { return slices.Contains(dids, string(a.DID)) }), false)
				}
			}
			expectFollowers(size.followerCount-2, blocked, listed)
			expectEqual(t, "known followers", len(client.As(visitor).Get("app.bsky.graph.getKnownFollowers", "actor", alice.Handle).Items("followers")), 0)
			expectEqual(t, "followedBy", client.As(alice).Get(getProfile, "actor", blocked.Handle).Text("viewer.followedBy"), "")
			expectEqual(t, "own follows", len(client.As(blocked).Get(getFollows, "actor", blocked.Handle).Items("follows")), 1)

			alice.Delete(block)
			visitor.Active = false // Its list no longer applies.
			visitor.Publish()
			visitor = network.CreateAccount("second-visitor")
			expectFollowers(size.followerCount-1, listed)
		})
	}
}

func TestFollowersCountIsMarkedIfBothSetsAreTooLarge(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	createFollowers(network, alice, 1001)
	blockStrangers(alice, 1001)
	profile := client.Get(getProfile, "actor", alice.Handle)
	expectEqual(t, "count and header", []string{profile.Text("followersCount"), profile.Header.Get("Mumble-Incomplete")}, []string{"1001", "totals"})
}

func TestBlockedAccountDoesNotPassTheFollowerRuleOfAThreadgate(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#followerRule"})
	alice.Create(bsky.BlockCollection, object{"subject": string(bob.DID)})
	createFollow(bob, alice)
	bob.Create(bsky.PostCollection, newRefusedReply(root, root))
	expectAbsent(t, "refused", client.Get(getPostThread, "uri", root))
}

func TestTopSortRanksFollowersAndFollowsByTheirFollowers(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	followers := createFollowers(network, alice, 300)
	var expected []string
	for _, follower := range followers {
		createFollow(alice, follower)
		expected = append(expected, follower.Handle)
	}
	for _, follower := range followers[:2] {
		createFollow(follower, followers[100])
	}
	createFollow(followers[0], followers[200])
	slices.Sort(expected)
	for method, path := range map[string]string{getFollowers: "followers", getFollows: "follows"} {
		for _, limit := range []int{7, 100} {
			handles := querytest.CollectTexts(client.ListAll(method, path, limit, "actor", alice.Handle, "sort", "top"), "handle")
			expectEqual(t, "first "+path, handles[:3], []string{followers[100].Handle, followers[200].Handle, followers[299].Handle})
			expectEqual(t, "all "+path, slices.Sorted(slices.Values(handles)), expected)
		}
	}
}

// The viewer's followers exceed a batch's limit. The first timeline loads them all, so a new author needs no lookup.
func TestViewerWithManyFollowersNeedsNoLookupOfEachAuthor(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	viewer := network.CreateAccount("viewer")
	var author *querytest.Account
	var follow string
	for index := range 2500 {
		author = network.CreateAccount(fmt.Sprint("user", index))
		follow = createFollow(author, viewer)
	}
	createFollow(viewer, author)
	createPost(author, "post")
	for _, partition := range network.Partitions {
		partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
			if slices.ContainsFunc(queries, func(query viewstate.Query) bool { return query.Kind == viewstate.QueryLookup }) {
				t.Error("a fill has a lookup")
			}
		}})
	}
	expectEqual(t, "followedBy", client.As(viewer).Get(getTimeline).Text("feed.0.post.author.viewer.followedBy"), follow)
	author.Delete(follow)
	expectEqual(t, "followedBy after its deletion", client.As(viewer).Get(getTimeline).Text("feed.0.post.author.viewer.followedBy"), "")
}

func TestViewerWithMoreFollowersThanASetHoldsSeesWhoFollows(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	viewer := network.CreateAccount("viewer")
	var followers []*querytest.Account
	var follows []string
	for index := range viewstate.MaxQueryLimit + 1 {
		followers = append(followers, network.CreateAccount(fmt.Sprint("user", index)))
		follows = append(follows, createFollow(followers[index], viewer))
	}
	client.As(followers[0]).Get(getTimeline) // Only this account's follows are cached.
	for index, follower := range followers[:2] {
		expectEqual(t, "followedBy", client.As(viewer).Get(getProfile, "actor", string(follower.DID)).Text("viewer.followedBy"), follows[index])
	}
}
