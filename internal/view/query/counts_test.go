package query_test

import (
	"errors"
	"net/http"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestTakedownLabelKeepsCachedCountsAvailableWithAFailedPartition(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 2, bsky.Indexes()), labeltest.Start(t)
	alice := network.CreateAccount("alice")
	bob, post := createAccountInOtherPartition(network, alice), createPost(alice, "post")
	bob.Create(bsky.LikeCollection, newSubject(post))
	labeler.Publish(labeler.SignLabel(string(network.CreateAccount("spammer").DID), "!takedown"))
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	client.WithHeader(labels.AcceptHeader, string(labeler.DID)).Get(getPosts, "uris", post) // This caches the post without its list.
	bob.Partition.SetFailure(errors.New("connection refused"))
	waitForStatus(t, client, http.StatusOK, getPosts, "uris", post)
	expectEqual(t, "likeCount", client.Get(getPosts, "uris", post).Text("posts.0.likeCount"), "1")
}

func TestReplyCountOfAGatedPostIsExactOrAbsent(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	putThreadgate(alice, root)
	alice.Create(bsky.PostCollection, newReply(root, root))
	for range 99 {
		bob.Create(bsky.PostCollection, newRefusedReply(root, root))
	}
	expectFields(t, client.Get(getPostThread, "uri", root).JSON, map[string]string{"thread.post.replyCount": "1", "thread.replies.1": ""})
	bob.Create(bsky.PostCollection, newRefusedReply(root, root))
	client = client.WithHeader("Mumble-Min-Rev", formatRev(bob))
	thread := client.Get(getPostThread, "uri", root)
	expectFields(t, thread.JSON, map[string]string{"thread.post.replyCount": "", "thread.post.likeCount": "0", "thread.replies.0.post.record.text": "reply"})
	expectEqual(t, "Mumble-Incomplete", thread.Header.Get("Mumble-Incomplete"), "counts")
	expectEqual(t, "flat thread", describeFlatThread(client.Get(getPostThreadV2, "anchor", root)), "0:root 1:reply")
}

func TestReadsAreMarkedWhileAnInactiveAccountLeavesCounts(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	post := createPost(alice, "post")
	for _, expected := range []string{"totals", ""} {
		alice.Partition.HasPartialCounts.Store(expected != "")
		alice.Commit()
		client.Synchronize()
		expectEqual(t, "Mumble-Incomplete", client.Get(getLikes, "uri", post).Header.Get("Mumble-Incomplete"), expected)
	}
}
