package query_test

import (
	"slices"
	"sync"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

// Alice posts a match after the first window of candidates was read, and is no source of that window.
func TestSearchHasTheMatchesOfEachAccountWhoseRevisionItReports(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(alice, bob *querytest.Account) (viewer *querytest.Account){
		"viewer": func(alice, bob *querytest.Account) *querytest.Account {
			createPost(bob, "alpha beta")
			return alice
		},
		"author in a later window": func(alice, bob *querytest.Account) *querytest.Account {
			createPost(alice, "alpha beta")
			for range 10 {
				createPost(bob, "beta alpha")
			}
			return nil
		},
		"quoted author": func(alice, bob *querytest.Account) *querytest.Account {
			quote := newQuote(createPost(alice, "quoted"))
			quote["text"] = "alpha beta"
			bob.Create(bsky.PostCollection, quote)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 1, 0)
			alice := network.CreateAccount("alice")
			reader := client.As(prepare(alice, network.CreateAccount("bob")))
			reader.Get(getProfile, "actor", alice.Handle) // The search is then the first fill.
			match := alice.NewWrite(bsky.PostCollection, object{"text": "alpha beta"})
			changeDuringFills(t, client, sync.OnceFunc(func() { alice.Commit(match) }))
			uris := querytest.CollectTexts(reader.Get("app.bsky.feed.searchPosts", "q", `"alpha beta"`, "limit", "3").Items("posts"), "uri")
			if len(uris) != 2 || !slices.Contains(uris, alice.FormatURI(match.Path)) {
				t.Errorf("results = %q, expected the earlier match and %s", uris, match.Path)
			}
		})
	}
}
