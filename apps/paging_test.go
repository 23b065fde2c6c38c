package apps_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/apps"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestMediaHasGalleriesAndNoInvalidPath(t *testing.T) {
	network, client := startView(t, nil, "media")
	alice := network.CreateAccount("alice")
	gallery := alice.Create(bsky.PostCollection, object{"text": "", "embed": object{"$type": bsky.EmbedGallery}})
	invalid := alice.NewWrite(bsky.PostCollection, object{"text": "", "embed": object{"$type": bsky.EmbedImages}})
	invalid.Path = bsky.PostCollection + "/" + strings.Repeat("a", 513)
	alice.Commit(invalid)
	expectFeed(t, client, "media", gallery)
}

func TestRankedPagesSkipNoPostWhenTheRankingIsComputedAgain(t *testing.T) {
	network, client := startView(t, nil, "trending")
	alice := network.CreateAccount("alice")
	likes := make(map[string]string)
	for range 4 {
		post := alice.Create(bsky.PostCollection, object{"text": ""})
		likes[post] = alice.Create(bsky.LikeCollection, newSubject(post))
	}
	client.Synchronize()
	first := client.Get(getFeed, "feed", "trending", "limit", "2")
	alice.Delete(likes[first.Text("feed.0.post.uri")])
	set, _ := apphost.CreateSet([]string{"trending"}, apps.ListFactories(), nil)
	daemontest.Start(t, "view", func(node *daemon.Node) (*query.Server, error) {
		client.URL = node.PublicURL
		return query.Open(node, query.Config{Routing: network.Routing, Apps: set})
	})
	second := client.Get(getFeed, "feed", "trending", "cursor", first.Text("cursor"))
	actual := querytest.CollectTexts(append(first.Items("feed"), second.Items("feed")...), "post.uri")
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(maps.Keys(likes))) {
		t.Errorf("the pages have %q, expected each of the four posts once", actual)
	}
}

func TestTrendingLoadsNoLargeLike(t *testing.T) {
	network, client := startView(t, nil, "trending")
	alice := network.CreateAccount("alice")
	post := alice.Create(bsky.PostCollection, object{"text": ""})
	alice.Create(bsky.LikeCollection, object{"subject": querytest.NewReference(post), "padding": strings.Repeat("x", 900_000)})
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		if slices.ContainsFunc(queries, func(query viewstate.Query) bool { return strings.HasPrefix(query.Path, bsky.LikeCollection) }) {
			t.Error("the ranking loaded the like")
		}
	}})
	expectFeed(t, client, "trending", post)
}

func TestPollOfAnUnconfirmedAccountIsUnavailable(t *testing.T) {
	network, client := startView(t, nil, "polls")
	did := querytest.FormatDID("unfetched")
	network.Partitions[network.Routing.Table().IndexOfSlot(did.Slot())].SetUnconfirmed(did)
	client.ExpectError(http.StatusServiceUnavailable, "ServiceUnavailable", "social.mumble.poll.getResults", "uri", bsky.FormatURI(did, "social.mumble.poll.poll/a"))
}

func TestOwnFeedHasACreatorWhoseHandleResolves(t *testing.T) {
	_, client := startView(t, nil, "media")
	feed := client.Get("app.bsky.feed.getFeedGenerators", "feeds", "media").At("feeds.0")
	if did := client.Get("com.atproto.identity.resolveHandle", "handle", feed.Text("creator.handle")).Text("did"); did != client.DID || strings.HasPrefix(feed.Text("indexedAt"), "1970") {
		t.Errorf("the creator of %v resolves to %s, expected %s and a real time", feed.Value, did, client.DID)
	}
}

func TestOneSampledLikeDoesNotOutrankThreeRecentOnes(t *testing.T) {
	network, client := startView(t, nil, "trending")
	alice := network.CreateAccount("alice")
	var posts, likes []querytest.Write
	for range 2000 {
		posts = append(posts, alice.NewWrite(bsky.PostCollection, object{"text": ""}))
		likes = append(likes, alice.NewWrite(bsky.LikeCollection, newSubject(alice.FormatURI(posts[len(posts)-1].Path))))
	}
	alice.Commit(append(posts, likes...)...)
	popular := alice.Create(bsky.PostCollection, object{"text": ""})
	for index := range 3 {
		network.CreateAccount(fmt.Sprint("user", index)).Create(bsky.LikeCollection, newSubject(popular))
	}
	client.Synchronize()
	if first := client.Get(getFeed, "feed", "trending").Text("feed.0.post.uri"); first != popular {
		t.Errorf("the first post is %s, expected %s", first, popular)
	}
}
