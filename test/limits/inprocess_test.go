//go:build linux

package limits

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
)

// startQueryNode runs a query node with a bounded cache over a partition in memory.
func startQueryNode(t *testing.T) (*querytest.Network, querytest.Client) {
	partitions := querytest.NewNetwork(t, 1, bsky.Indexes())
	client := querytest.Client{T: t, Network: partitions}
	daemontest.Start(t, "view", func(node *daemon.Node) (*query.Server, error) {
		client.URL, client.DID = node.PublicURL, node.DID
		return query.Open(node, query.Config{Routing: partitions.Routing, CacheBytes: 64 << 20})
	})
	return partitions, client
}

// createPosts commits postCount posts with the same content.
func createPosts(author *querytest.Account, postCount int, record object) (uris []string) {
	var writes []querytest.Write
	for range postCount {
		write := author.NewWrite(bsky.PostCollection, maps.Clone(record))
		writes, uris = append(writes, write), append(uris, author.FormatURI(write.Path))
	}
	author.Commit(writes...)
	return uris
}

func newReply(parentURI string) object {
	parent := querytest.NewReference(parentURI)
	return object{"text": "", "reply": object{"parent": parent, "root": parent}}
}

func TestDeeperRepliesAreBounded(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ parentCount, repliesPerParent, expected int }{
		{1, 100, 100}, {1, 101, 100}, {20, 50, 1000}, {13, 77, 1000},
	} {
		partitions, client := startQueryNode(t)
		alice := partitions.CreateAccount("alice")
		anchor := createPosts(alice, 1, object{"text": ""})[0]
		for _, parent := range createPosts(alice, test.parentCount, newReply(anchor)) {
			createPosts(alice, test.repliesPerParent, newReply(parent))
		}
		replyCount := 0
		for _, parent := range client.Get("app.bsky.feed.getPostThread", "uri", anchor, "limit", "1000").Items("thread.replies") {
			replyCount += len(parent.Items("replies"))
		}
		if replyCount != test.expected {
			t.Errorf("%+v: the thread has %d deeper replies", test, replyCount)
		}
	}
}

func TestUnreadCountIsBounded(t *testing.T) {
	t.Parallel()
	for replyCount, expected := range map[int]string{999: "999", 1000: "1000", 1001: "1000"} {
		partitions, client := startQueryNode(t)
		alice := partitions.CreateAccount("alice")
		createPosts(partitions.CreateAccount("bob"), replyCount, newReply(createPosts(alice, 1, object{"text": ""})[0]))
		if count := client.As(alice).Get("app.bsky.notification.getUnreadCount").Text("count"); count != expected {
			t.Errorf("%d replies gave an unread count of %s, expected %s", replyCount, count, expected)
		}
	}
}

func TestPageEndsEarlyAndLosesNothing(t *testing.T) {
	t.Parallel()
	const getAuthorFeed = "app.bsky.feed.getAuthorFeed"
	for name, test := range map[string]struct {
		visibleCount, textBytes, hiddenCount int
		isComplete                           bool
	}{
		"2,000 items": {1, 1, 1999, true},
		"2,001 items": {1, 1, 2000, false},
		"below 4 MiB": {64, 60 << 10, 0, true},
		"above 4 MiB": {70, 60 << 10, 0, false},
	} {
		partitions, client := startQueryNode(t)
		alice, bob := partitions.CreateAccount("alice"), partitions.CreateAccount("bob")
		createPosts(alice, test.visibleCount, object{"text": fill(test.textBytes)})
		var reposts []querytest.Write
		for index := range test.hiddenCount { // A repost of a missing post is examined and not shown.
			missingPost := querytest.NewReference(bob.FormatURI(fmt.Sprint(bsky.PostCollection, "/", index)))
			reposts = append(reposts, alice.NewWrite(bsky.RepostCollection, object{"subject": missingPost}))
		}
		alice.Commit(reposts...)
		// querytest.Client validates responses with indigo, which refuses a body of this size.
		view, params := xrpc.Client{HTTP: &http.Client{Timeout: requestTimeout}, BaseURL: client.URL}, url.Values{"actor": {alice.Handle}, "limit": {"100"}}
		var first, second struct {
			Feed   []struct{}
			Cursor string
		}
		err := view.Query(t.Context(), getAuthorFeed, params, &first)
		if params.Set("cursor", first.Cursor); first.Cursor != "" {
			err = view.Query(t.Context(), getAuthorFeed, params, &second)
		}
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		firstCount, totalCount := len(first.Feed), len(first.Feed)+len(second.Feed)
		if (firstCount == test.visibleCount) != test.isComplete || totalCount != test.visibleCount {
			t.Errorf("%s: the first page has %d items and all pages %d, for %+v", name, firstCount, totalCount, test)
		}
	}
}

func TestServiceTokenSizeLimit(t *testing.T) {
	key := signing.DerivePrivateKey(signing.K256, []byte("key"))
	for nonceLength, tokenLength := 5800, 0; tokenLength <= 8192; nonceLength++ {
		token, err := servicetoken.Sign(servicetoken.Claims{Issuer: "did:web:a.test", Audience: "did:web:b.test", IssuedAt: 1, ExpiresAt: 2, Nonce: fill(nonceLength)}, key)
		if err != nil {
			t.Fatal(err)
		}
		tokenLength = len(token)
		if _, err := servicetoken.Parse(token); (err == nil) != (tokenLength <= 8192) {
			t.Fatalf("a token of %d bytes: error = %v", tokenLength, err)
		}
	}
}

func TestWebDocumentSizeLimit(t *testing.T) {
	var document atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, document.Load()) }))
	defer server.Close()
	did := ids.DID(netclient.WebDID(strings.Replace(server.URL, "127.0.0.1", "localhost", 1)))
	client := netclient.NewUnguarded()
	defer client.Close()
	encoded, _ := json.Marshal(object{"id": did})
	for byteCount, isValid := range map[int]bool{64 << 10: true, 64<<10 + 1: false} {
		document.Store(string(encoded) + strings.Repeat(" ", byteCount-len(encoded)))
		if _, err := identity.NewResolver(client, server.URL).FetchDocument(t.Context(), did); (err == nil) != isValid {
			t.Errorf("a document of %d bytes: error = %v", byteCount, err)
		}
	}
}

func TestConfigurationLimits(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	writeFile := func(content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for length, isValid := range map[int]bool{15: false, 16: true} {
		writeFile(fill(length) + "\n")
		if _, err := daemon.ReadSecretFile(path); (err == nil) != isValid {
			t.Errorf("a secret of %d characters: error = %v", length, err)
		}
	}
	for field, limit := range map[string]int{"hosts": 2000, "views": 2000, "relays": 100, "relayMirrors": 100, "viewPartitions": 256, "viewQueryNodes": 1000} {
		for _, value := range []int{limit, limit + 1} {
			writeFile(fmt.Sprintf("%s: %d", field, value))
			topology, err := cluster.ReadTopology(path)
			if err = errors.Join(err, topology.Validate()); (err == nil) != (value == limit) {
				t.Errorf("topology with %s=%d: error = %v", field, value, err)
			}
		}
	}
}
