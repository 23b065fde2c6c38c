package query_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

// createReplies commits replyCount replies to parent, and returns their URIs.
func createReplies(author *querytest.Account, parent, root string, replyCount int) (uris []string) {
	var writes []querytest.Write
	for index := range replyCount {
		writes = append(writes, author.NewWrite(bsky.PostCollection, newReply(parent, root)))
		uris = append(uris, author.FormatURI(writes[index].Path))
	}
	author.Commit(writes...)
	return uris
}

func TestPopularThreadHasItsAuthorsContinuation(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	parts := []string{createPost(alice, "root")}
	for index := range 5 {
		parts = append(parts, createReplies(alice, parts[index], parts[0], 1)...)
	}
	for _, part := range parts {
		createReplies(bob, part, parts[0], 120)
	}
	client.Synchronize()
	for _, order := range []string{"oldest", "newest", "top"} {
		items := client.Get(getPostThreadV2, "anchor", parts[0], "sort", order).Items("thread")
		expectEqual(t, "first items by "+order, querytest.CollectTexts(items[:len(parts)], "uri"), parts)
	}
	thread := client.Get(getPostThread, "uri", parts[0]).At("thread")
	for _, part := range parts[1:] {
		replies := thread.Items("replies")
		thread = replies[len(replies)-1]
		expectEqual(t, "last reply", thread.Text("post.uri"), part)
	}
}

func TestPagesOfAThreadListEachContinuationOnce(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	var expected []string
	for range 4 {
		expected = slices.Concat(expected, createReplies(alice, root, root, 2), createReplies(bob, root, root, 5))
	}
	slices.Sort(expected)
	client.Synchronize()
	for limit := 1; limit <= len(expected); limit++ {
		actual := querytest.CollectTexts(client.ListAll(getPostThread, "thread.replies", limit, "uri", root), "post.uri")
		expectEqual(t, "replies", slices.Sorted(slices.Values(actual)), expected)
	}

	first := client.Get(getPostThread, "uri", root, "limit", "4")
	createReplies(alice, root, root, 3)
	client.Synchronize()
	rest := client.Get(getPostThread, "uri", root, "cursor", first.Text("cursor"))
	actual := querytest.CollectTexts(append(first.Items("thread.replies"), rest.Items("thread.replies")...), "post.uri")
	expectEqual(t, "replies after later continuations", slices.Sorted(slices.Values(actual)), expected)
	expectEqual(t, "the cursor names a continuation", strings.Contains(first.Text("cursor"), string(alice.DID)), true)
}

func TestAuthorThreadsOmitConversations(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	expected := []string{createPost(alice, "root")}
	root := expected[0]
	for index := range 40 {
		expected = append(expected, createReplies(alice, expected[index], root, 1)...)
	}
	conversation := createReplies(bob, expected[1], root, 1)
	for range 4 {
		conversation = createReplies(alice, conversation[0], root, 1)
	}
	slices.Reverse(expected)
	for _, limit := range []int{3, 100} {
		feed := client.ListAll(getAuthorFeed, "feed", limit, "actor", alice.Handle, "filter", "posts_and_author_threads")
		expectEqual(t, "feed", querytest.CollectTexts(feed, "post.uri"), expected)
	}
}

func TestLargeContinuationsRespectTheSizeOfAPage(t *testing.T) {
	t.Parallel()
	const continuationCount, otherCount, maxResponseBytes = 150, 300, 5 << 20
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	for range continuationCount {
		reply := newReply(root, root)
		reply["padding"] = strings.Repeat("x", 60_000)
		alice.Create(bsky.PostCollection, reply)
	}
	for range otherCount {
		bob.Create(bsky.PostCollection, newReply(root, root))
	}
	client.Synchronize()
	var uris []string
	for params := querytest.NewParams("uri", root, "limit", "300"); ; {
		var page querytest.JSON // It is too large for the validator of client.
		if err := (xrpc.Client{HTTP: http.DefaultClient, BaseURL: client.URL}).Query(t.Context(), getPostThread, params, &page.Value); err != nil {
			t.Fatal(err)
		} else if size := len(fmt.Sprint(page.Value)); size > maxResponseBytes {
			t.Errorf("the response has about %d bytes, expected at most %d", size, maxResponseBytes)
		}
		uris = append(uris, querytest.CollectTexts(page.Items("thread.replies"), "post.uri")...)
		if params.Set("cursor", page.Text("cursor")); page.Text("cursor") == "" {
			break
		}
	}
	expectEqual(t, "numbers of all and of distinct replies", []int{len(uris), len(slices.Compact(slices.Sorted(slices.Values(uris))))}, []int{continuationCount + otherCount, continuationCount + otherCount})
}
