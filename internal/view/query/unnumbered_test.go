package query_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

const smallCacheBytes = 4 << 20

// exhaustOptionalIDs makes a cached reader follow, and then unfollow, DIDs that take several times a small cache's budget for them.
func exhaustOptionalIDs(network *querytest.Network, clients ...querytest.Client) (didCount int) {
	const roundCount, followCount = 60, 200
	reader, padding := network.CreateAccount("reader"), strings.Repeat("."+strings.Repeat("x", 60), 4)
	var writes []querytest.Write
	for round := range roundCount {
		for index := range followCount {
			write := reader.NewWrite(bsky.FollowCollection, object{"subject": fmt.Sprintf("did:web:n%d%s.test", didCount, padding)})
			if didCount++; round == 0 {
				writes = append(writes, write)
			}
			write.Path = writes[index].Path
			writes[index] = write
		}
		reader.Commit(writes...)
		for _, client := range clients {
			client.Synchronize()
			if round == 0 {
				client.As(reader).Get(getTimeline)
			}
		}
	}
	return didCount
}

func TestFormerFollowsTakeBoundedMemory(t *testing.T) {
	t.Parallel()
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	client := startNodeWith(t, network, query.Config{CacheBytes: smallCacheBytes})
	didCount := exhaustOptionalIDs(network, client)
	metrics, err := scrape.Fetch(t.Context(), http.DefaultClient, client.URL)
	if err != nil {
		t.Fatal(err)
	}
	// The metric counts over 32 bytes for each ID, and each of these takes ten times that.
	if sizeBytes := metrics.Sum("query_feed_index_bytes"); sizeBytes == 0 || 10*sizeBytes > smallCacheBytes/2 {
		t.Errorf("after %d DIDs, the feed index has %v bytes; a cache of %d bytes allows a twentieth of that", didCount, sizeBytes, smallCacheBytes)
	}
}

func TestFollowsOfAccountsWithoutAnIDStayExact(t *testing.T) {
	t.Parallel()
	const method, collection = "com.example.getNotes", "com.example.note"
	apps, err := apphost.NewSet(app.App{
		Name:    "example",
		Indexes: []app.Index{{Name: "notes", Collections: []string{collection}, Extract: func(record app.Record, emit func(key, value string)) { emit(record.DID, "") }}},
		Queries: []app.Query{{NSID: method, Handle: func(reader app.Reader) (any, error) {
			entries, _, err := reader.Page(app.List{Index: "notes", OfFollowed: true})
			return object{"count": len(entries)}, err
		}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	network := querytest.NewNetwork(t, 1, apps.Indexes())
	config := query.Config{CacheBytes: smallCacheBytes, Apps: apps}
	clients := []querytest.Client{startNodeWith(t, network, config)}
	// The second node never has a complete feed index.
	network.Routing, _ = viewstate.NewRouting(earlierPartition{network.Partitions[0]}) // One partition overlaps none.
	clients = append(clients, startNodeWith(t, network, config))
	exhaustOptionalIDs(network, clients...)
	viewer := network.CreateAccount("viewer")
	var authors []*querytest.Account
	var follows, posts []string
	followAuthors := func() {
		for range 20 {
			author := network.CreateAccount(fmt.Sprint("author", len(authors)))
			author.Create(collection, object{})
			authors, follows = append(authors, author), append(follows, createFollow(viewer, author))
		}
	}
	expectState := func(step string) {
		t.Helper()
		for index, client := range clients {
			client.Synchronize()
			var output struct{ Count int }
			caller := xrpc.Client{HTTP: http.DefaultClient, BaseURL: client.URL, Token: viewer.SignToken(client.DID, method)}
			if err := caller.Query(t.Context(), method, nil, &output); err != nil || output.Count != len(follows) {
				t.Errorf("%s, node %d: %d notes, error = %v; expected %d", step, index, output.Count, err, len(follows))
			}
			actual := querytest.CollectTexts(client.As(viewer).ListAll(getTimeline, "feed", 100), "post.uri")
			slices.Reverse(actual)
			expectEqual(t, fmt.Sprintf("%s, node %d: timeline", step, index), actual, posts)
			last := len(authors) - 1
			profile := client.As(viewer).Get("app.bsky.actor.getProfile", "actor", string(authors[last].DID))
			expectEqual(t, fmt.Sprintf("%s, node %d: viewer.following", step, index), profile.Text("viewer.following"), follows[last])
		}
	}
	followAuthors()
	expectState("loaded")
	followAuthors()
	expectState("followed")
	viewer.Delete(follows[25]) // Its subject never gets an ID.
	authors, follows = slices.Delete(authors, 25, 26), slices.Delete(follows, 25, 26)
	expectState("unfollowed")
	for _, author := range authors {
		posts = append(posts, createPost(author, "first"))
	}
	expectState("posted")
	viewer.Delete(follows[30])
	authors, follows, posts = slices.Delete(authors, 30, 31), slices.Delete(follows, 30, 31), slices.Delete(posts, 30, 31)
	expectState("unfollowed after a post")
}
