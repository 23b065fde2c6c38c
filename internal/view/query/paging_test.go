package query_test

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

// listPages follows the cursor, and fails for a page that is far above the size limit.
func listPages(t *testing.T, client querytest.Client, nsid string, pairs ...string) (pages []querytest.JSON) {
	for cursor := ""; len(pages) == 0 || cursor != ""; {
		// The lexicon validator of client refuses large bodies.
		caller := xrpc.Client{HTTP: http.DefaultClient, BaseURL: client.URL}
		if client.Viewer != nil {
			caller.Token = client.Viewer.SignToken(client.DID, nsid)
		}
		var body json.RawMessage
		var page querytest.JSON
		err := caller.Query(t.Context(), nsid, querytest.NewParams(append([]string{"cursor", cursor}, pairs...)...), &body)
		if err := cmp.Or(err, json.Unmarshal(body, &page.Value)); err != nil || len(body) > 4<<20+512<<10 {
			t.Fatalf("%s returned a page of %d bytes, error = %v", nsid, len(body), err)
		}
		pages, cursor = append(pages, page), page.Text("cursor")
	}
	return pages
}

func TestPagesOfLargePostsEndAtTheSizeLimit(t *testing.T) {
	// Not parallel: one read loads 3 MB of posts within cache.ReadTimeout, and would share the processors with every other test.
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	reply := newReply(root, root)
	reply["embed"] = object{"$type": bsky.EmbedExternal, "external": object{"uri": "https://link.test", "title": "title", "description": strings.Repeat("x", 60_000)}}
	var writes []querytest.Write
	for range 50 {
		writes = append(writes, bob.NewWrite(bsky.PostCollection, reply))
	}
	bob.Commit(writes...)
	client.Synchronize()
	for _, read := range []struct {
		nsid, array, uri string
		params           []string
	}{
		{threadV2Method, "thread", "uri", []string{"anchor", root}},
		{"app.bsky.feed.searchPosts", "posts", "uri", []string{"q", "reply", "limit", "100"}},
		{"app.bsky.notification.getGroupedNotifications", "relatedViews", "uri", []string{"limit", "50"}},
	} {
		var uris []string
		for _, page := range listPages(t, client.As(alice), read.nsid, read.params...) {
			uris = append(uris, querytest.CollectTexts(page.Items(read.array), read.uri)...)
		}
		uris = slices.DeleteFunc(uris, func(uri string) bool { return uri == root || uri == "" })
		expectEqual(t, "replies in "+read.nsid, []int{len(uris), len(slices.Compact(slices.Sorted(slices.Values(uris))))}, []int{50, 50})
	}
}

func TestOldReplyToADeletedReplyIsOnALaterPage(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	root := createPost(alice, "root")
	deleted, other := alice.Create(bsky.PostCollection, newReply(root, root)), alice.Create(bsky.PostCollection, newReply(root, root))
	detached := alice.Create(bsky.PostCollection, newReply(deleted, root))
	alice.Delete(deleted)
	for range 100 {
		alice.Create(bsky.PostCollection, newReply(other, root))
	}
	client.Synchronize()
	pages := listPages(t, client, getPostThread, "uri", root)
	expectFields(t, pages[len(pages)-1], map[string]string{"thread.detachedReplies.0.post.uri": detached, "thread.replies": "[]"})
	pages = listPages(t, client, threadV2Method, "anchor", root)
	expectEqual(t, "last page", querytest.CollectTexts(pages[len(pages)-1].Items("thread"), "uri"), []string{root, deleted, detached})
}

func TestSearchFindsSymbolsLettersAndHashtagsOfAText(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	for text, queries := range map[string][]string{
		"Mumble™ is out": {"mumble", "mumble™"},
		"ㅋㅋㅋㅠㅠ":          {"ㅠㅠ", "ㅋㅠ"},
		"coffee":         {"coffee (lang:de OR lang:en)", `("black tea" OR (coffee)) (-decaf)`},
		"good #morning!": {"#morning"},
	} {
		post := alice.Create(bsky.PostCollection, object{"text": text, "langs": []any{"en"}})
		client.Synchronize()
		for _, query := range queries {
			expectEqual(t, query, querytest.CollectTexts(client.Get("app.bsky.feed.searchPosts", "q", query).Items("posts"), "uri"), []string{post})
		}
	}
}

func TestHashtagWithPunctuationDoesNotMatchItsPrefix(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	facet := object{"index": object{"byteStart": 3, "byteEnd": 13}, "features": []any{object{"$type": "app.bsky.richtext.facet#tag", "tag": "rock&roll"}}}
	withFacet := alice.Create(bsky.PostCollection, object{"text": "é #rock&roll #live", "facets": []any{facet}})
	withoutFacet := createPost(alice, "#C++, #F# and #anti-war. #end- #话题# #AI#人工智能 #ML# x")
	for tag, expected := range map[string][]string{
		"#rock&roll": {withFacet}, "#live": {withFacet}, "#rock": nil, "#c": nil, "#f": nil, "#anti": nil,
		"#c++": {withoutFacet}, "#f#": {withoutFacet}, "#anti-war": {withoutFacet}, "#end": {withoutFacet}, "#话题": {withoutFacet},
		"#ai": {withoutFacet}, "#ml": {withoutFacet},
	} {
		expectEqual(t, tag, querytest.CollectTexts(client.Get("app.bsky.feed.searchPosts", "q", tag).Items("posts"), "uri"), expected)
	}
}

func TestTypeaheadRanksFollowedAccountsByFollowers(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	viewer, popular, other := network.CreateAccount("viewer"), network.CreateAccount("sample1"), network.CreateAccount("sample2")
	createFollow(viewer, popular)
	createFollow(viewer, other)
	createFollow(other, popular)
	client.Synchronize()
	actors := client.As(viewer).Get("app.bsky.actor.searchActorsTypeahead", "q", "samp").Items("actors")
	expectEqual(t, "handles", querytest.CollectTexts(actors, "handle"), []string{popular.Handle, other.Handle})
}

func TestHandleOfADeletedAccountDoesNotResolve(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	alice.Active, alice.Status = false, "deleted"
	alice.Publish()
	client.Synchronize()
	client.ExpectError(400, "HandleNotFound", resolveHandle, "handle", alice.Handle)
}

func TestFlatThreadListsEveryReplyToADeletedReply(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	root := createPost(alice, "root")
	deleted := alice.Create(bsky.PostCollection, newReply(root, root))
	expected := []string{root, deleted}
	for range 30 {
		expected = append(expected, alice.Create(bsky.PostCollection, newReply(deleted, root)))
	}
	alice.Delete(deleted)
	client.Synchronize()
	expectEqual(t, "items", querytest.CollectTexts(client.Get(threadV2Method, "anchor", root).Items("thread"), "uri"), expected)
}

func TestSearchFindsLinksAndHandlesOutsideFacets(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	facet := object{"index": object{"byteStart": 0, "byteEnd": 19}, "features": []any{object{"$type": "app.bsky.richtext.facet#link", "uri": "https://other.test"}}}
	withFacet := alice.Create(bsky.PostCollection, object{"text": "https://shop.test/a", "facets": []any{facet}})
	plain := createPost(alice, "See (https://shop.test/a), @Bob.test.")
	similar := createPost(alice, "See https://shop.test/a/b, me@bob.test and @bob.test.test")
	client.Synchronize()
	for query, expected := range map[string]string{
		"https://shop.test/a": plain, "@bob.test": plain, "@bob.test OR tea": plain, "see -https://shop.test/a": similar, "https://other.test": withFacet,
	} {
		expectEqual(t, query, querytest.CollectTexts(client.Get("app.bsky.feed.searchPosts", "q", query).Items("posts"), "uri"), []string{expected})
	}
}
