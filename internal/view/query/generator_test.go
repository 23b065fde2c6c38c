package query_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedgen"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
)

const (
	getFeed          = "app.bsky.feed.getFeed"
	getFeedGenerator = "app.bsky.feed.getFeedGenerator"
)

// startResolvingNode starts a node whose small cache admits only a few reads that wait for fills.
func startResolvingNode(t testing.TB) (*querytest.Network, querytest.Client) {
	network := querytest.NewNetwork(t, 2, bsky.Indexes())
	instance := daemontest.Start(t, "view", func(node *daemon.Node) (*query.Server, error) {
		return query.Open(node, query.Config{Routing: network.Routing, CacheBytes: 16 << 20, Resolver: identity.NewResolver(node.Network, "")})
	})
	return network, querytest.Client{T: t, Network: network, URL: instance.URL, DID: instance.Node.DID}
}

// startGenerator serves the result of getSkeleton, which may be an error, and publishes a record for that feed.
func startGenerator(t testing.TB, owner *querytest.Account, getSkeleton func(*http.Request) any) (server *httptest.Server, did, feedURI string) {
	server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var output any = xrpc.NotImplemented(r.URL.Path)
		switch origin := "http://" + r.Host; r.URL.Path {
		case "/.well-known/did.json":
			output = object{"id": netclient.WebDID(origin), "service": []object{{"id": "#bsky_fg", "type": "BskyFeedGenerator", "serviceEndpoint": origin}}}
		case xrpc.PathPrefix + feedgen.SkeletonMethod:
			output = getSkeleton(r)
		}
		if err, isError := output.(error); isError {
			xrpc.WriteError(w, err)
		} else {
			_ = json.NewEncoder(w).Encode(output)
		}
	}))
	t.Cleanup(server.Close)
	did = netclient.WebDID(server.URL)
	return server, did, owner.Create(bsky.GeneratorCollection, object{"did": did, "displayName": "Feed"})
}

func TestSkeletonsAreHydratedByTheRulesOfTheView(t *testing.T) {
	network, client := startResolvingNode(t)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	first, second, deleted, blocked := createPost(bob, "1"), createPost(bob, "2"), createPost(bob, "3"), createPost(carol, "4")
	bob.Delete(deleted)
	carol.Create(bsky.BlockCollection, object{"subject": string(alice.DID)})
	repost := object{"$type": "app.bsky.feed.defs#skeletonReasonRepost", "repost": alice.Create(bsky.RepostCollection, newSubject(second))}
	requests := make(chan *http.Request, 10)
	server, did, feed := startGenerator(t, bob, func(r *http.Request) any {
		requests <- r
		return object{"cursor": `"next"`, "reqId": "r", "feed": []object{
			{"post": first, "feedContext": `"\`, "reason": object{"$type": "app.bsky.feed.defs#skeletonReasonPin"}},
			{"post": deleted}, {"post": blocked}, {"post": `at://"`}, {"post": repost["repost"]},
			{"post": first, "reason": repost}, {"post": second, "reason": repost, "feedContext": strings.Repeat("a", 2001)},
		}}
	})
	authorization := "Bearer " + alice.SignToken(did, feedgen.SkeletonMethod)
	proxied := client.WithHeader("Authorization", authorization).WithHeader("Accept-Language", "de")
	expectFields(t, proxied.Get(getFeed, "feed", strings.Replace(feed, string(bob.DID), bob.Handle, 1), "cursor", "a&b").JSON, map[string]string{
		"feed.0.post.uri": first, "feed.0.reason.$type": "app.bsky.feed.defs#reasonPin", "feed.0.feedContext": `"\`, "feed.0.reqId": "r",
		"feed.1.post.viewer.repost": repost["repost"].(string), "feed.1.reason.by.handle": "alice.test", "feed.1.feedContext": "", "feed.2": "", "cursor": `"next"`,
	})
	expectEqual(t, "requests for one read from a cold cache", len(requests), 1)
	request := <-requests
	expectEqual(t, "query", request.URL.Query(), querytest.NewParams("feed", feed, "cursor", "a&b", "limit", "50"))
	expectEqual(t, "headers", []string{request.Header.Get("Authorization"), request.Header.Get("Accept-Language")}, []string{authorization, "de"})

	expectFields(t, client.As(alice).Get(getFeed, "feed", feed, "cursor", `"next"`, "limit", "3").JSON, map[string]string{"feed.0.post.uri": first, "feed.1": "", "cursor": ""})
	expectEqual(t, "what the generator gets of a token for the view", (<-requests).Header.Get("Authorization"), "")
	proxied.ExpectError(401, "BadJwtAudience", getFeed, "feed", "latest")
	proxied.ExpectError(401, "BadJwtAudience", getTimeline)
	client.WithHeader("Authorization", "Bearer "+alice.SignToken(client.DID, feedgen.SkeletonMethod)).ExpectError(401, "BadJwtAudience", getFeed, "feed", feed)

	expectFields(t, client.Get(getFeedGenerator, "feed", feed).JSON, map[string]string{"isValid": "true", "isOnline": "true", "view.did": did})
	server.Close()
	expectFields(t, client.Get(getFeedGenerator, "feed", feed).JSON, map[string]string{"isValid": "true", "isOnline": "false"})
	bob.Delete(feed)
	client.Synchronize()
	client.ExpectError(400, "UnknownFeed", getFeed, "feed", feed)
}

func TestFailuresOfAGeneratorAreNotEmptyFeeds(t *testing.T) {
	network, client := startResolvingNode(t)
	alice := network.CreateAccount("alice")
	for _, test := range []struct {
		output any
		status int
		name   string
	}{
		{object{}, 502, "InvalidFeedResponse"},
		{object{"feed": "text"}, 502, "InvalidFeedResponse"},
		{object{"feed": []any{}, "cursor": strings.Repeat("a", feedgen.MaxResponseBytes)}, 502, "InvalidFeedResponse"},
		{object{"feed": slices.Repeat([]object{{"post": createPost(alice, strings.Repeat(`"`, 60_000))}}, 50)}, 400, "InvalidRequest"},
		{xrpc.Unavailable("down"), 502, "UpstreamFailure"},
		{xrpc.NewError(401, "AuthRequired", "sign in"), 401, "AuthRequired"},
	} {
		_, _, feed := startGenerator(t, alice, func(*http.Request) any { return test.output })
		client.ExpectError(test.status, test.name, getFeed, "feed", feed)
	}
	unresolvable := alice.Create(bsky.GeneratorCollection, object{"did": "did:example:a", "displayName": "Feed"})
	client.ExpectError(502, "UpstreamFailure", getFeed, "feed", unresolvable)
	expectFields(t, client.Get(getFeedGenerator, "feed", unresolvable).JSON, map[string]string{"isValid": "false", "isOnline": "false"})
}

func TestSlowGeneratorDelaysOnlyItsReaders(t *testing.T) {
	network, client := startResolvingNode(t)
	alice := network.CreateAccount("alice")
	skeleton := object{"feed": []object{{"post": createPost(alice, "a")}}}
	arrived, released := make(chan struct{}, feedgen.MaxRequests), make(chan struct{})
	_, _, slowFeed := startGenerator(t, alice, func(*http.Request) any {
		arrived <- struct{}{}
		<-released
		return skeleton
	})
	_, _, otherFeed := startGenerator(t, alice, func(*http.Request) any { return skeleton })
	client.Get(getFeedGenerator, "feed", slowFeed)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(released)
	for range 100 {
		readers.Go(func() {
			if response, err := client.TrySend(getFeed, querytest.NewParams("feed", slowFeed)); err != nil || len(response.Items("feed")) != 1 {
				t.Errorf("getFeed = %v, %v; expected one post", response.Value, err)
				arrived <- struct{}{}
			}
		})
		<-arrived
	}
	expectEqual(t, "posts of another generator", len(client.Get(getFeed, "feed", otherFeed).Items("feed")), 1)
	expectEqual(t, "posts of the timeline", len(client.As(alice).Get(getTimeline).Items("feed")), 1)
}
