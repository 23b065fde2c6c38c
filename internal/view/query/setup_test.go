package query_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
)

const (
	getTimeline   = "app.bsky.feed.getTimeline"
	getAuthorFeed = "app.bsky.feed.getAuthorFeed"
	getPostThread = "app.bsky.feed.getPostThread"
	getPosts      = "app.bsky.feed.getPosts"
	getLikes      = "app.bsky.feed.getLikes"
	getProfile    = "app.bsky.actor.getProfile"
	getProfiles   = "app.bsky.actor.getProfiles"
	getFollows    = "app.bsky.graph.getFollows"
	getFollowers  = "app.bsky.graph.getFollowers"
	resolveHandle = "com.atproto.identity.resolveHandle"
	getRepoStatus = "social.mumble.view.getRepoStatus"
	listRecords   = "social.mumble.view.listRecords"
)

type object = querytest.Object

// startNode starts a query node over new partitions. A cacheBytes of zero selects the default.
func startNode(t testing.TB, partitionCount int, cacheBytes int64) (*querytest.Network, querytest.Client) {
	network := querytest.NewNetwork(t, partitionCount, bsky.Indexes())
	return network, startNodeWith(t, network, query.Config{CacheBytes: cacheBytes})
}

func startNodeWith(t testing.TB, network *querytest.Network, config query.Config) querytest.Client {
	config.Routing = network.Routing
	client := querytest.Client{T: t, Network: network}
	daemontest.Start(t, "view", func(node *daemon.Node) (*query.Server, error) {
		client.URL, client.DID = node.PublicURL, node.DID
		return query.Open(node, config)
	})
	return client
}

func expectEqual[T any](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); difference != "" {
		t.Fatalf("%s (-expected +actual):\n%s", description, difference)
	}
}

// expectFields compares the text at each path, where "" stands for an absent value.
func expectFields(t testing.TB, value querytest.JSON, expected map[string]string) {
	t.Helper()
	actual := make(map[string]string)
	for path := range expected {
		actual[path] = value.Text(path)
	}
	expectEqual(t, "fields", actual, expected)
}

func createPost(author *querytest.Account, text string) string {
	return author.Create(bsky.PostCollection, object{"text": text})
}

func newReply(parent, root string) object {
	return object{"text": "reply", "reply": object{"parent": querytest.NewReference(parent), "root": querytest.NewReference(root)}}
}

func newQuote(uri string) object {
	return object{"text": "quote", "embed": object{"$type": bsky.EmbedRecord, "record": querytest.NewReference(uri)}}
}

func newSubject(uri string) object { return object{"subject": querytest.NewReference(uri)} }

func createFollow(follower, subject *querytest.Account) string {
	return follower.Create(bsky.FollowCollection, object{"subject": string(subject.DID)})
}

func formatRev(account *querytest.Account) string {
	return string(account.DID) + "=" + account.Rev.String()
}
