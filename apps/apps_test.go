package apps_test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/apps"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/query/querytest"
)

const getFeed = "app.bsky.feed.getFeed"

type object = querytest.Object

func startView(t *testing.T, extra []app.App, specifications ...string) (*querytest.Network, querytest.Client) {
	t.Parallel()
	set, err := apphost.CreateSet(specifications, apps.ListFactories(), extra)
	if err != nil {
		t.Fatal(err)
	}
	network := querytest.NewNetwork(t, 3, set.Indexes())
	client := querytest.Client{T: t, Network: network}
	daemontest.Start(t, "view", func(node *daemon.Node) (*query.Server, error) {
		client.URL, client.DID = node.PublicURL, node.DID
		return query.Open(node, query.Config{Routing: network.Routing, Apps: set})
	})
	return network, client
}

func expectFeed(t *testing.T, client querytest.Client, name string, expected ...string) {
	t.Helper()
	client.Synchronize()
	uri := fmt.Sprintf("at://%s/app.bsky.feed.generator/%s", client.DID, name)
	if actual := querytest.CollectTexts(client.ListAll(getFeed, "feed", 2, "feed", uri), "post.uri"); !slices.Equal(actual, expected) {
		t.Fatalf("feed %s = %q, expected %q", name, actual, expected)
	}
}

func newSubject(uri string) object { return object{"subject": querytest.NewReference(uri)} }

func TestFollowing(t *testing.T) {
	network, client := startView(t, nil, "following", "following:name=plain:replies=false:reposts=false", "following:name=liked:min-likes=1")
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	alice.Create(bsky.FollowCollection, object{"subject": string(bob.DID)})
	other, post := carol.Create(bsky.PostCollection, object{"text": ""}), bob.Create(bsky.PostCollection, object{"text": ""})
	reply := bob.Create(bsky.PostCollection, object{"text": "", "reply": object{"parent": querytest.NewReference(other)}})
	bob.Create(bsky.RepostCollection, newSubject(other))
	carol.Create(bsky.LikeCollection, newSubject(other))
	expectFeed(t, client.As(alice), "following", other, reply, post)
	expectFeed(t, client.As(alice), "plain", post)
	expectFeed(t, client.As(alice), "liked", other)
	client.ExpectError(http.StatusUnauthorized, "AuthenticationRequired", getFeed, "feed", "following")
}

func TestTopicsAndMedia(t *testing.T) {
	network, client := startView(t, nil, "topics", "topics:name=go:tag=#GoLang:word=gopher", "topics:name=pt:lang=pt", "media", "media:name=links:kind=links")
	alice := network.CreateAccount("alice")
	tagged := alice.Create(bsky.PostCollection, object{"text": "Hello #golang!", "langs": []any{"pt-BR"}})
	keyword := alice.Create(bsky.PostCollection, object{"text": "A Gopher.", "embed": object{"$type": bsky.EmbedImages}})
	other := alice.Create(bsky.PostCollection, object{"text": "gophers", "tags": []any{"art"}, "embed": object{"$type": bsky.EmbedExternal}})
	expectFeed(t, client, "topics", other, tagged)
	expectFeed(t, client, "go", keyword, tagged)
	expectFeed(t, client, "pt", tagged)
	expectFeed(t, client, "media", keyword)
	expectFeed(t, client, "links", other)
	if actual := client.Get(getFeed, "feed", "topics", "tag", "#Art").Text("feed.0.post.uri"); actual != other {
		t.Errorf("first post with the tag = %q, expected %q", actual, other)
	}
	alice.Delete(tagged)
	expectFeed(t, client, "go", keyword)
}

func TestTopicDoesNotMatchThePrefixOfAHashtag(t *testing.T) {
	network, client := startView(t, nil, "topics:name=c:tag=c", "topics:name=cpp:tag=c++")
	post := network.CreateAccount("alice").Create(bsky.PostCollection, object{"text": "#C++"})
	expectFeed(t, client, "c")
	expectFeed(t, client, "cpp", post)
}

func TestTrendingDecaysAndPagesStably(t *testing.T) {
	network, client := startView(t, nil, "trending:half-life=1h", "trending:name=slow:half-life=1000h")
	author := network.CreateAccount("author")
	engage := func(uri, collection string, age time.Duration, count int) {
		for index := range count {
			fan := network.CreateAccount(fmt.Sprint("fan", network.NextTID(), index))
			write := fan.NewWrite(collection, newSubject(uri))
			write.SortTime -= age.Microseconds()
			fan.Commit(write)
		}
	}
	var posts [4]string
	for index := range posts {
		posts[index] = author.Create(bsky.PostCollection, object{"text": ""})
	}
	engage(posts[0], bsky.LikeCollection, 5*time.Hour, 10)
	engage(posts[1], bsky.LikeCollection, 0, 3)
	engage(posts[2], bsky.RepostCollection, 0, 2)
	spammer := network.CreateAccount("spammer")
	for range 20 {
		spammer.Create(bsky.LikeCollection, newSubject(posts[3]))
	}
	expectFeed(t, client, "trending", posts[2], posts[1], posts[3], posts[0])
	expectFeed(t, client, "slow", posts[0], posts[2], posts[1], posts[3])

	cursor := client.Get(getFeed, "feed", "trending", "limit", "2").Text("cursor")
	engage(posts[0], bsky.LikeCollection, 0, 10)
	author.Delete(posts[3])
	client = client.WithHeader("Mumble-Min-Rev", string(author.DID)+"="+author.Rev.String())
	if rest := querytest.CollectTexts(client.Get(getFeed, "feed", "trending", "cursor", cursor).Items("feed"), "post.uri"); !slices.Equal(rest, posts[:1]) {
		t.Errorf("second page = %q, expected %q", rest, posts[:1])
	}
	expectFeed(t, client, "trending", posts[0], posts[2], posts[1])
}

// The newest likes fill the dense levels, so the older and larger total is visible only in the sparse ones.
func TestTrendingEstimatesTotalsBeyondItsSample(t *testing.T) {
	network, client := startView(t, nil, "trending:half-life=1000h")
	author := network.CreateAccount("author")
	older, newer := author.Create(bsky.PostCollection, object{"text": ""}), author.Create(bsky.PostCollection, object{"text": ""})
	for index := range 4000 {
		uri := older
		if index >= 3000 {
			uri = newer
		}
		network.CreateAccount("fan"+strconv.Itoa(index)).Create(bsky.LikeCollection, newSubject(uri))
	}
	expectFeed(t, client, "trending", older, newer)
}

func TestPolls(t *testing.T) {
	network, client := startView(t, nil, "polls")
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	post := alice.Create(bsky.PostCollection, object{"text": "Tea or coffee?"})
	record := object{"post": post, "options": []any{"tea", "coffee"}}
	poll := alice.Create("social.mumble.poll.poll", record)
	bob.Create("social.mumble.poll.poll", record)
	expectFeed(t, client, "polls", post)

	vote := bob.Create("social.mumble.poll.vote", object{"poll": poll, "option": 1})
	bob.Create("social.mumble.poll.vote", object{"poll": poll, "option": 1})
	alice.Create("social.mumble.poll.vote", object{"poll": poll, "option": "violates the lexicon"})
	expectResults := func(viewer *querytest.Account, expected ...string) {
		t.Helper()
		client.Synchronize()
		results := client.As(viewer).Get("social.mumble.poll.getResults", "uri", poll)
		if actual := []string{results.Text("options.0.voteCount"), results.Text("options.1.voteCount"), results.Text("options.1.viewerVote")}; !slices.Equal(actual, expected) {
			t.Fatalf("results = %q, expected %q", actual, expected)
		}
	}
	expectResults(bob, "0", "1", vote)
	bob.Active = false
	bob.Publish()
	expectResults(alice, "0", "0", "")
	client.As(bob).ExpectError(http.StatusBadRequest, "InvalidRequest", "social.mumble.poll.getResults", "uri", poll)
	client.ExpectError(http.StatusBadRequest, "InvalidRequest", "social.mumble.poll.getResults", "uri", post)
}

func TestFeedsAreListed(t *testing.T) {
	_, client := startView(t, nil, apps.SelectForView(0)...)
	uris := querytest.CollectTexts(client.Get("app.bsky.feed.describeFeedGenerator").Items("feeds"), "uri")
	suggested := querytest.CollectTexts(client.Get("app.bsky.feed.getSuggestedFeeds").Items("feeds"), "uri")
	if len(uris) != 5 || !slices.Equal(uris, suggested) {
		t.Fatalf("feeds = %q and %q, expected the same five", uris, suggested)
	}
	names := []string{
		client.Get("app.bsky.feed.getFeedGenerator", "feed", uris[1]).Text("view.displayName"),
		client.Get("app.bsky.feed.getFeedGenerators", "feeds", "unknown", "feeds", uris[1]).Text("feeds.0.displayName"),
	}
	if !slices.Equal(names, []string{"Trending", "Trending"}) {
		t.Errorf("display names = %q, expected Trending", names)
	}
	client.ExpectError(http.StatusBadRequest, "UnknownFeed", getFeed, "feed", uris[1]+"x")
	client.ExpectError(http.StatusBadRequest, "InvalidRequest", getFeed, "feed", uris[1], "cursor", "x")
}

func TestFeedMergesDeclaredListsOnly(t *testing.T) {
	all := app.List{Index: "posts", Key: "all"}
	network, client := startView(t, []app.App{{
		Name: "merging",
		Indexes: []app.Index{{Name: "posts", Collections: []string{bsky.PostCollection}, Extract: func(record app.Record, emit func(key, value string)) {
			emit(all.Key, "")
			emit("first", record.Value.Get("text").Text()[:1])
		}}},
		Feeds: []app.Feed{
			{Name: "merged", Select: func(app.Reader) []app.List { return []app.List{all, {Index: "posts", Key: "first"}} }},
			{Name: "undeclared", Select: func(app.Reader) []app.List { return []app.List{{Index: "other", Key: "all"}} }},
		},
	}})
	alice := network.CreateAccount("alice")
	var expected []string
	for range 5 {
		expected = slices.Insert(expected, 0, alice.Create(bsky.PostCollection, object{"text": "post"}))
	}
	expectFeed(t, client, "merged", expected...)
	client.ExpectError(http.StatusInternalServerError, "InternalServerError", getFeed, "feed", "undeclared")
}

func TestSelectionsAreValidAndDistinct(t *testing.T) {
	isSeen := make(map[string]bool)
	for index := range 100 {
		specifications := apps.SelectForView(index)
		if _, err := apphost.CreateSet(specifications, apps.ListFactories(), nil); err != nil || isSeen[fmt.Sprint(specifications)] {
			t.Errorf("view %d has the apps %q, error %v; expected a valid new selection", index, specifications, err)
		}
		isSeen[fmt.Sprint(specifications)] = true
	}
}

func TestInvalidSpecificationNamesItsCause(t *testing.T) {
	for specifications, expected := range map[string]string{
		"news": "expected one of following, media", "media:size=1": `"size=1"`, "media:kind=audio": `"audio"`, "trending:half-life=0s": `"0s"`,
		"following:replies=maybe": `"maybe"`, "media media": `already has the app "media"`, "topics:name=My_Feed": "must match",
	} {
		if _, err := apphost.CreateSet(strings.Fields(specifications), apps.ListFactories(), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q = %v, expected it to contain %s", specifications, err, expected)
		}
	}
}

func TestTopicFindsEachOf63Hashtags(t *testing.T) {
	network, client := startView(t, nil, "topics")
	text := "#A0" // It repeats the first tag.
	for index := range 63 {
		text += fmt.Sprintf(" #%c%d", 'a'+index/10, index%10)
	}
	post := network.CreateAccount("alice").Create(bsky.PostCollection, object{"text": text})
	client.Synchronize()
	if actual := client.Get("app.bsky.feed.getFeed", "feed", "topics", "tag", "g2").Text("feed.0.post.uri"); actual != post {
		t.Errorf("first post with tag=g2 = %q, expected %s", actual, post)
	}
}

func TestPageListsARecordOfTwoListsOnceAtAnyLimit(t *testing.T) {
	const nsid = "com.example.listPosts"
	index := app.Index{Name: "posts", Collections: []string{bsky.PostCollection}, Extract: func(_ app.Record, emit func(key, value string)) {
		emit("a", "")
		emit("b", "")
	}}
	listPosts := app.Query{NSID: nsid, Handle: func(reader app.Reader) (any, error) {
		entries, cursor, err := reader.Page(app.List{Index: "posts", Key: "a"}, app.List{Index: "posts", Key: "b"})
		return object{"entries": entries, "cursor": cursor}, err
	}}
	network, client := startView(t, []app.App{{Name: "pages", Indexes: []app.Index{index}, Queries: []app.Query{listPosts}}})
	alice := network.CreateAccount("alice")
	for range 5 {
		alice.Create(bsky.PostCollection, object{"text": "post"})
	}
	client.Synchronize()
	for _, limit := range []int{1, 3, 100} {
		entryCount, params := 0, querytest.NewParams("limit", fmt.Sprint(limit))
		for hasMore := true; hasMore; hasMore = params.Get("cursor") != "" {
			var page struct {
				Entries []app.Entry
				Cursor  string
			}
			if err := (xrpc.Client{HTTP: http.DefaultClient, BaseURL: client.URL}).Query(t.Context(), nsid, params, &page); err != nil {
				t.Fatal(err)
			}
			entryCount += len(page.Entries)
			params.Set("cursor", page.Cursor)
		}
		if entryCount != 5 {
			t.Errorf("%d entries with limit=%d, expected 5", entryCount, limit)
		}
	}
}

func TestTopicMatchesWordsWithPunctuationOrWithoutSpaces(t *testing.T) {
	cases := []struct{ word, matching, other string }{
		{"covid-19", "After COVID-19.", "covid-190 and xcovid-19"},
		{"node.js", "(Node.js)", "node.json"},
		{"c++", "abc++ or C++, then", "c and abc++"},
		{"don't", "I don’t", "I dont"},
		{"machine learning", "Machine\nlearning", "learning machine"},
		{"猫", "黒猫が好き", "犬が好き"},
		{"golang", "今日はGolangを", "golangci"},
		{"🦋", "hello🦋", "hello"},
	}
	var specifications []string
	for index, test := range cases {
		specifications = append(specifications, fmt.Sprintf("topics:name=w%d:word=%s", index, test.word))
	}
	network, client := startView(t, nil, specifications...)
	alice := network.CreateAccount("alice")
	for index, test := range cases {
		matching := alice.Create(bsky.PostCollection, object{"text": test.matching})
		alice.Create(bsky.PostCollection, object{"text": test.other})
		expectFeed(t, client, fmt.Sprint("w", index), matching)
	}
}
