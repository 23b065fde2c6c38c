package query_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

const (
	searchPosts     = "app.bsky.feed.searchPosts"
	searchPostsV2   = "app.bsky.feed.searchPostsV2"
	searchActors    = "app.bsky.actor.searchActors"
	searchTypeahead = "app.bsky.actor.searchActorsTypeahead"
)

func findPosts(client querytest.Client, nsid string, pairs ...string) []string {
	client.T.Helper()
	return querytest.CollectTexts(client.ListAll(nsid, "posts", 2, pairs...), "uri")
}

func newFacets(kind, field, value string) []any {
	return []any{object{"index": object{"byteStart": 0, "byteEnd": 1}, "features": []any{object{"$type": "app.bsky.richtext.facet#" + kind, field: value}}}}
}

func TestPostSearchMatchesTextAndFilters(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 3, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	createFollow(alice, bob)
	coffee := alice.Create(bsky.PostCollection, object{"text": "Black coffee at José's café", "langs": []any{"en-US"}, "tags": []any{"Morning"}})
	tea := bob.Create(bsky.PostCollection, object{"text": "Coffee? Black tea!", "facets": newFacets("mention", "did", string(alice.DID))})
	middle := network.NextTID().Time().UTC().Format(time.RFC3339Nano)
	tokyo := bob.Create(bsky.PostCollection, object{"text": "東京都のコーヒー", "langs": []any{"ja"}, "facets": newFacets("link", "uri", "https://www.News.example.com/a/#top")})
	kyoto := createPost(alice, "京都と東の都")
	video := alice.Create(bsky.PostCollection, object{"text": "", "embed": object{"$type": bsky.EmbedVideo, "alt": "A teapot"}})
	reply, quote := bob.Create(bsky.PostCollection, newReply(tea, coffee)), alice.Create(bsky.PostCollection, newQuote(tea))
	for query, expected := range map[string][]string{
		"COFFEE black": {tea, coffee}, `"black coffee"`: {coffee}, "jose cafe": {coffee}, "coffee -tea": {coffee}, "coff": nil, "teapot OR café": {video, coffee},
		"京都": {kyoto, tokyo}, "東京": {tokyo}, "ｺｰﾋｰ": {tokyo}, "と": {kyoto}, "都の都": nil,
		"#morning": {coffee}, "@alice.test": {tea}, "from:me coffee": {coffee}, "coffee -from:alice.test": {tea}, "from:nobody.test": nil,
		"lang:en": {coffee}, "domain:example.com": {tokyo}, "http://news.example.com/a": {tokyo}, "from:bob.test until:" + middle: {tea},
	} {
		expectEqual(t, "results for "+query, findPosts(client.As(alice), searchPosts, "q", query), expected)
	}
	for _, test := range []struct{ params, expected []string }{
		{[]string{searchPosts, "q", "coffee", "author", "@Bob.test", "mentions", string(alice.DID)}, []string{tea}},
		{[]string{searchPosts, "q", "*", "tag", "MORNING", "lang", "en-GB"}, []string{coffee}},
		{[]string{searchPosts, "q", "*", "tag", "morning", "tag", "evening"}, nil},
		{[]string{searchPosts, "q", "*", "domain", "news.example.com", "url", "https://news.example.com/a"}, []string{tokyo}},
		{[]string{searchPosts, "q", "from:bob.test", "since", middle, "until", "9999-01-01"}, []string{reply, tokyo}},
		{[]string{searchPosts, "q", "coffee", "until", "1900-01-01"}, nil},
		{[]string{searchPostsV2, "hashtags", "morning", "hashtags", "evening"}, []string{coffee}},
		{[]string{searchPostsV2, "following", "true", "excludeReplies", "true", "excludeLanguages", "ja"}, []string{tea}},
		{[]string{searchPostsV2, "hasMedia", "true", "hasVideo", "true"}, []string{video}},
		{[]string{searchPostsV2, "repliesOnly", "true", "threadRootUri", coffee, "replyParentUri", tea}, []string{reply}},
		{[]string{searchPostsV2, "query", "quote", "embeddedAtUris", tea}, []string{quote}},
	} {
		expectEqual(t, fmt.Sprint("results for ", test.params), findPosts(client.As(alice), test.params[0], test.params[1:]...), test.expected)
	}
	for _, query := range []string{"-coffee", "?!", "coffee since:yesterday", strings.Repeat("a ", 65), strings.Repeat("a", 3001)} {
		client.ExpectError(400, "BadQueryString", searchPosts, "q", query)
	}
	client.ExpectError(400, "InvalidRequest", searchPosts, "q", "coffee", "cursor", "0~A~")
	client.ExpectError(401, "AuthenticationRequired", searchPosts, "q", "from:me")
}

func TestPostSearchFollowsTheStateOfOtherReads(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	deleted, blocked, inactive := createPost(alice, "word"), createPost(bob, "word"), createPost(carol, "word")
	expectEqual(t, "results", findPosts(client, searchPosts, "q", "word"), []string{inactive, blocked, deleted})
	alice.Delete(deleted)
	bob.Create(bsky.BlockCollection, object{"subject": string(alice.DID)})
	carol.Active, carol.Status = false, "takendown"
	carol.Publish()
	client.Synchronize()
	expectEqual(t, "anonymous results", findPosts(client, searchPosts, "q", "word"), []string{blocked})
	expectEqual(t, "a blocked viewer's results", findPosts(client.As(alice), searchPosts, "q", "word"), nil)

	alice.Partition.SetFeedPaused(true)
	added := createPost(alice, "word")
	current := client.As(alice).WithHeader("Mumble-Min-Rev", formatRev(alice))
	current.WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").ExpectError(412, "NotYet", searchPosts, "q", "word")
	alice.Partition.SetFeedPaused(false)
	expectEqual(t, "results at a minimum revision", findPosts(current.WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000"), searchPosts, "q", "word"), []string{added})

	alice.Partition.SetFailure(errors.New("connection reset"))
	expectRefusals(t, client, []string{searchPosts, "q", "word"})
}

func TestRankedPagesNeitherRepeatNorSkipWhileScoresChange(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 3, 0)
	var expected, listed []string
	for number := range 20 {
		author := network.CreateAccount(fmt.Sprint("author", number))
		for range 15 {
			expected = append(expected, createPost(author, "word"))
		}
	}
	fan := network.CreateAccount("fan")
	fan.Create(bsky.LikeCollection, newSubject(expected[100]))
	for cursor := ""; cursor != "" || listed == nil; {
		page := client.Get(searchPosts, "q", "word", "sort", "top", "limit", "40", "cursor", cursor)
		listed, cursor = append(listed, querytest.CollectTexts(page.Items("posts"), "uri")...), page.Text("cursor")
		fan.Create(bsky.LikeCollection, newSubject(expected[len(listed)/2]))
		fan.Create(bsky.LikeCollection, newSubject(listed[len(listed)-1]))
		createPost(fan, "word")
		client.Synchronize()
	}
	expectEqual(t, "the first results", listed[:2], []string{expected[100], expected[299]})
	expectEqual(t, "all results", slices.Sorted(slices.Values(listed)), slices.Sorted(slices.Values(expected)))
}

func TestAccountSearchRanksByMatchAndFollowers(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	accounts := make(map[string]*querytest.Account)
	for _, name := range []string{"ann", "mary-ann", "anna", "annette", "joanne", "jose", "tanaka"} {
		accounts[name] = network.CreateAccount(name)
	}
	putProfile(accounts["tanaka"], object{"displayName": "田中太郎 (José)"})
	viewer := accounts["jose"]
	createFollow(viewer, accounts["annette"])
	findHandles := func(client querytest.Client, text string) string {
		return strings.ReplaceAll(strings.Join(querytest.CollectTexts(client.ListAll(searchActors, "actors", 2, "q", text), "handle"), " "), ".test", "")
	}
	for text, expected := range map[string]string{
		"ann": "ann mary-ann annette anna joanne", "JOSE": "jose tanaka", "太郎": "tanaka", "tan josé": "tanaka", "mary-ann.te": "mary-ann", "nn": "", "?": "",
	} {
		expectEqual(t, "results for "+text, findHandles(client, text), expected)
	}
	typeahead := client.As(viewer).Get(searchTypeahead, "q", "ann", "limit", "4")
	expectEqual(t, "typeahead", querytest.CollectTexts(typeahead.Items("actors"), "handle"), []string{"annette.test", "ann.test", "mary-ann.test", "anna.test"})

	viewer.Create(bsky.BlockCollection, object{"subject": string(accounts["ann"].DID)})
	accounts["anna"].Handle = "hanna.test"
	accounts["joanne"].Active, accounts["joanne"].Status = false, "deactivated"
	accounts["anna"].Publish()
	accounts["joanne"].Publish()
	client.Synchronize()
	expectEqual(t, "results after changes", findHandles(client.As(viewer), "ann"), "mary-ann annette hanna")
	expectEqual(t, "a blocked account by its handle", findHandles(client.As(viewer), "ann.test"), "ann mary-ann")
}

func TestPhraseIsFoundBehindWindowsWithoutAMatch(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	match := createPost(alice, "black coffee")
	var writes []querytest.Write
	for range 700 {
		writes = append(writes, alice.NewWrite(bsky.PostCollection, object{"text": "coffee, black"}))
	}
	alice.Commit(writes...)
	page := client.Get(searchPosts, "q", `"black coffee"`, "limit", "1")
	expectFields(t, page.JSON, map[string]string{"posts.0.uri": match, "cursor": ""})
}

func TestQuotesSortByLikes(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	post := createPost(alice, "post")
	liked, newer := alice.Create(bsky.PostCollection, newQuote(post)), alice.Create(bsky.PostCollection, newQuote(post))
	alice.Create(bsky.LikeCollection, newSubject(liked))
	expectEqual(t, "top quotes", findPosts(client, "app.bsky.feed.getQuotes", "uri", post, "sort", "top"), []string{liked, newer})
}

func TestSearchForAHandleOrALinkSkipsPostsWithOthersOfItsDomain(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	expected := createPost(alice, "@bo.example.test\nhttps://example.test/articles/1")
	var writes []querytest.Write
	for range 2100 {
		writes = append(writes, alice.NewWrite(bsky.PostCollection, object{"text": "@al.example.test https://example.test/articles/2"}))
	}
	alice.Commit(writes...)
	client.Synchronize()
	for _, query := range []string{"@bo.example.test", "https://example.test/articles/1", "@bo.example.test OR tea"} {
		expectFields(t, client.Get(searchPosts, "q", query).JSON, map[string]string{"posts.0.uri": expected, "posts.1": "", "cursor": ""})
	}
}

func TestTopSearchRanksAWholeWindowOfOnePartition(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 8, 0)
	alice := network.CreateAccount("alice")
	var posts []string
	for range 251 {
		posts = append(posts, createPost(alice, "word"))
	}
	// Only posts[0] is outside the window.
	alice.Create(bsky.LikeCollection, newSubject(posts[0]))
	alice.Create(bsky.LikeCollection, newSubject(posts[1]))
	client.Synchronize()
	page := client.Get(searchPosts, "q", "word", "sort", "top", "limit", "3")
	expectEqual(t, "the first results", querytest.CollectTexts(page.Items("posts"), "uri"), []string{posts[1], posts[250], posts[249]})
}
