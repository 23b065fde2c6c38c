package query_test

import (
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestRepliesOfTheAuthorEndAtTheSizeLimitOfAPage(t *testing.T) {
	t.Parallel()
	const replyCount, paddingBytes, maxPageBytes = 201, 60_000, 4 << 20
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	root := createPost(alice, "root")
	var writes []querytest.Write
	var expected, uris []string
	for range replyCount {
		reply := newReply(root, root)
		reply["padding"] = strings.Repeat("a", paddingBytes)
		writes = append(writes, alice.NewWrite(bsky.PostCollection, reply))
		expected = append(expected, alice.FormatURI(writes[len(writes)-1].Path))
	}
	alice.Commit(writes...)
	for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
		page, err := client.TrySend(getPostThread, querytest.NewParams("uri", root, "limit", "200", "cursor", cursor)) // A page is too large for the validation of its lexicon.
		if count := len(page.Items("thread.replies")); count == 0 || (count-1)*paddingBytes > maxPageBytes {
			t.Fatalf("a page has %d replies of %d bytes, expected it to end at %d bytes; error = %.200v", count, paddingBytes, maxPageBytes, err)
		}
		uris, cursor = append(uris, querytest.CollectTexts(page.Items("thread.replies"), "post.uri")...), page.Text("cursor")
	}
	slices.Sort(uris)
	expectEqual(t, "replies", uris, expected)
}
