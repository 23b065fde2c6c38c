package query_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	searchPostsMethod  = "app.bsky.feed.searchPosts"
	searchActorsMethod = "app.bsky.actor.searchActors"
)

// changeAfterSearches calls change with the number of each search that the only partition has answered, from 1. The node
// has applied that change before it gets the answer.
func changeAfterSearches(t *testing.T, client querytest.Client, change func(searchNumber int)) {
	clock, mutex, searchCount := client.Network.CreateAccount("clock"), new(sync.Mutex), 0
	anonymous := querytest.Client{T: t, URL: client.URL}.WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000")
	client.Synchronize()
	clock.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		if len(queries) == 0 || queries[0].Kind != viewstate.QuerySearch {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		searchCount++
		change(searchCount)
		clock.Commit()
		if _, err := anonymous.WithHeader("Mumble-Min-Rev", formatRev(clock)).TrySend(getRepoStatus, querytest.NewParams("did", string(clock.DID))); err != nil {
			t.Error(err)
		}
	}})
	t.Cleanup(func() { clock.Partition.SetHooks(querytest.Hooks{}) })
}

// createMatchesInTwoWindows returns two posts with the phrase "alpha beta", newest first. Other candidates separate them.
func createMatchesInTwoWindows(author, other *querytest.Account) []string {
	older := createPost(author, "alpha beta")
	for range 10 {
		createPost(other, "beta alpha")
	}
	return []string{createPost(author, "alpha beta"), older}
}

func searchPhrase(client querytest.Client) (uris []string, mark string) {
	response := client.Get(searchPostsMethod, "q", `"alpha beta"`, "limit", "5")
	return querytest.CollectTexts(response.Items("posts"), "uri"), response.Header.Get("Mumble-Incomplete")
}

func TestSearchKeepsTheMarkOfAnEarlierWindow(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	network.Partitions[0].WithheldKeys.Store(viewstate.NewKeySet(nil))
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	expected := createMatchesInTwoWindows(bob, bob)
	createPost(alice, "alpha beta")
	alice.Withheld = true
	alice.Publish()
	uris, mark := searchPhrase(client)
	expectEqual(t, "results and mark", append(uris, mark), append(expected, "records"))
}

func TestSearchHasAllMatchesOfItsLastSnapshot(t *testing.T) {
	t.Parallel()
	// Each case hides the matches of alice, and returns the change that shows them.
	for name, hideMatches := range map[string]func(alice, viewer *querytest.Account) (show func()){
		"reactivation": func(alice, _ *querytest.Account) func() {
			alice.Active = false
			alice.Publish()
			return func() { alice.Active = true; alice.Publish() }
		},
		"end of a block": func(alice, viewer *querytest.Account) func() {
			block := viewer.Create(bsky.BlockCollection, object{"subject": string(alice.DID)})
			return func() { viewer.Delete(block) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 1, 0)
			alice, viewer := network.CreateAccount("alice"), network.CreateAccount("viewer")
			expected, show := createMatchesInTwoWindows(alice, network.CreateAccount("bob")), hideMatches(alice, viewer)
			changeAfterSearches(t, client, func(searchNumber int) {
				if searchNumber == 2 {
					show()
				}
			})
			uris, mark := searchPhrase(client.As(viewer))
			expectEqual(t, "results and mark", append(uris, mark), append(expected, ""))
		})
	}
}

func TestSearchOmitsAndMarksAnAccountThatKeepsBeingRevealed(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	createMatchesInTwoWindows(alice, network.CreateAccount("bob"))
	changeAfterSearches(t, client, func(searchNumber int) {
		if searchNumber > 4 {
			t.Errorf("search %d exceeds twice the windows of the page", searchNumber)
			return
		}
		for _, alice.Active = range []bool{false, true} {
			alice.Publish()
		}
	})
	uris, mark := searchPhrase(client)
	expectEqual(t, "results and mark", append(uris, mark), []string{"records"})
}

func TestSearchIsRepeatedIfChangesSinceItsFirstWindowAreUnknown(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"feed reset", "new routing table"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 1, 0)
			alice := network.CreateAccount("alice")
			earlier, later := createMatchesInTwoWindows(alice, network.CreateAccount("bob")), alice.NewWrite(bsky.PostCollection, object{"text": "alpha beta"})
			changeAfterSearches(t, client, func(searchNumber int) {
				if searchNumber != 2 {
					return
				}
				alice.Partition.SetFeedPaused(true)
				if alice.Commit(later); cause == "feed reset" {
					alice.Partition.ResetFeed()
					alice.Partition.SetFeedPaused(false)
					return
				}
				if err := network.Routing.Publish(&struct{ *querytest.Partition }{alice.Partition}); err != nil {
					t.Error(err)
				}
				// Only the new cache has the write while the feed is paused.
				anonymous := querytest.Client{T: t, URL: client.URL}.WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000").WithHeader("Mumble-Min-Rev", formatRev(alice))
				if _, err := anonymous.TrySend(getRepoStatus, querytest.NewParams("did", string(alice.DID))); err != nil {
					t.Error(err)
				}
				alice.Partition.SetFeedPaused(false)
			})
			uris, _ := searchPhrase(client)
			expectEqual(t, "results", uris, slices.Insert(earlier, 0, alice.FormatURI(later.Path)))
		})
	}
}

func TestSearchOfNamesFindsWhatChangesBetweenItsQueries(t *testing.T) {
	t.Parallel()
	setName := func(account *querytest.Account, name string) {
		write := account.NewWrite("app.bsky.actor.profile", object{"displayName": name})
		write.Path = bsky.ProfilePath
		account.Commit(write)
	}
	for name, test := range map[string]struct {
		nsid, member string
		searchNumber int
		change       func(*querytest.Account)
	}{
		"display name in an earlier tier": {searchActorsMethod, "actors", 3, func(alice *querytest.Account) { setName(alice, "zebra") }},
		"handle in an earlier tier":       {searchActorsMethod, "actors", 3, func(alice *querytest.Account) { alice.Handle = "zebra.test"; alice.Publish() }},
		"feed generator": {"app.bsky.unspecced.getPopularFeedGenerators", "feeds", 1, func(alice *querytest.Account) {
			alice.Create(bsky.GeneratorCollection, object{"displayName": "zebra", "did": "did:web:feeds.test"})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 1, 0)
			alice := network.CreateAccount("alice")
			setName(alice, "azebras")
			changeAfterSearches(t, client, func(searchNumber int) {
				if searchNumber == test.searchNumber {
					test.change(alice)
				}
			})
			expectEqual(t, "number of results", len(client.Get(test.nsid, "q", "zebra", "query", "zebra").Items(test.member)), 1)
		})
	}
}

func TestAccountWithoutAHandleIsFoundByItsDID(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	alice.Handle = ""
	alice.Publish()
	for query, expected := range map[string][]string{string(alice.DID): {string(alice.DID)}, string(querytest.FormatDID("absent")): nil} {
		expectEqual(t, "results", querytest.CollectTexts(client.ListAll(searchActorsMethod, "actors", 1, "q", query), "did"), expected)
	}
}

func TestRankedGraphAcceptsItsCursorAfterTheLongestRecordKey(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	for index := range 3 {
		other := network.CreateAccount(fmt.Sprint("other", index))
		for follower, subject := range map[*querytest.Account]*querytest.Account{alice: other, other: alice} {
			write := follower.NewWrite(bsky.FollowCollection, object{"subject": string(subject.DID)})
			write.Path = bsky.FollowCollection + "/" + strings.Repeat("~", 511) + fmt.Sprint(index)
			follower.Commit(write)
		}
		if index == 0 { // It is first by rank and last by position.
			createFollow(network.CreateAccount("fan"), other)
		}
	}
	for nsid, member := range map[string]string{getFollowers: "followers", getFollows: "follows"} {
		expectEqual(t, "length of "+member, len(client.ListAll(nsid, member, 1, "actor", alice.Handle, "sort", "top")), 3)
	}
}
