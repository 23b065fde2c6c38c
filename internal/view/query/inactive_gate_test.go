package query_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestThreadgateOfAnInactiveAuthorApplies(t *testing.T) {
	for _, status := range []string{"deactivated", "takendown"} {
		t.Run(status, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 1, 0)
			alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
			createFollow(carol, alice)
			root := createPost(alice, "root")
			member := network.CreateAccount("member")
			putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#followerRule"},
				object{"$type": bsky.ThreadgateCollection + "#listRule", "list": blockNewList(network.CreateAccount("blocker"), alice, member)})
			anchor := carol.Create(bsky.PostCollection, newReply(root, root))
			bob.Create(bsky.PostCollection, newRefusedReply(anchor, root))
			alice.Active, alice.Status = false, status
			alice.Publish()
			allowed := member.Create(bsky.PostCollection, newReply(anchor, root))
			client.Synchronize()
			thread, threadV2 := client.As(bob).Get(getPostThread, "uri", anchor), client.Get(threadV2Method, "anchor", anchor)
			expectAbsent(t, "refused", thread, threadV2, client.As(carol).Get(notificationsMethod))
			expectAbsent(t, bsky.ThreadgateCollection, thread, threadV2)
			expectEqual(t, "replies", querytest.CollectTexts(thread.Items("thread.replies"), "post.uri"), []string{allowed})
			expectEqual(t, "replyCount", thread.Text("thread.post.replyCount"), "1")
			expectEqual(t, "replyDisabled", thread.Text("thread.post.viewer.replyDisabled"), "true")
			expectEqual(t, "Mumble-Incomplete", thread.Header.Get("Mumble-Incomplete"), "")
		})
	}
}

func TestThreadIsIncompleteWhileItsGateNeedsTheFollowsOfAnInactiveAuthor(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	createFollow(alice, bob)
	root := createPost(alice, "root")
	putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#followingRule"})
	anchor := bob.Create(bsky.PostCollection, newReply(root, root))
	bob.Create(bsky.PostCollection, newReply(anchor, root))
	getThread := func(status string) querytest.Response {
		alice.Active, alice.Status = status == "", status
		alice.Publish()
		bob.Commit()
		client.Synchronize()
		return client.Get(getPostThread, "uri", anchor)
	}
	expectEqual(t, "Mumble-Incomplete", getThread("deactivated").Header.Get("Mumble-Incomplete"), "records")
	expectEqual(t, "number of replies after the reactivation", len(getThread("").Items("thread.replies")), 1)
	expectEqual(t, "number of replies after the deletion", len(getThread("deleted").Items("thread.replies")), 1)
}

func TestRepliesUnderAThreadgateThatTheViewNeverReceivedAreOmitted(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("alice")
	bob, carol := network.CreateAccount("bob"), network.CreateAccount("carol")
	createFollow(carol, alice)
	root := createPost(alice, "root")
	putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#followerRule"})
	network.Partitions[0].Apply(viewstate.Account{DID: alice.DID, Status: "deactivated"})
	anchor := carol.Create(bsky.PostCollection, newReply(root, root))
	bob.Create(bsky.PostCollection, newRefusedReply(anchor, root))
	client.Synchronize()
	thread := client.Get(getPostThread, "uri", anchor)
	expectFields(t, thread.JSON, map[string]string{"thread.post.uri": anchor, "thread.replies.0": "", "thread.post.replyCount": ""})
	expectEqual(t, "Mumble-Incomplete", thread.Header.Values("Mumble-Incomplete"), []string{"counts, records"})
	expectAbsent(t, "refused", client.Get(threadV2Method, "anchor", anchor), client.As(carol).Get(notificationsMethod))

	network.Partitions[0].Apply(viewstate.Account{DID: alice.DID, Status: "deleted"})
	client.Synchronize()
	expectEqual(t, "number of replies after the deletion", len(client.Get(getPostThread, "uri", anchor).Items("thread.replies")), 1)
}

// A Mumble host knows that the account has no gate, but has no method that says so.
func TestKnownIssueRebuiltViewOmitsRepliesUnderAnInactiveRootWithoutAGate(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("alice")
	bob, carol := network.CreateAccount("bob"), network.CreateAccount("carol")
	root := createPost(alice, "root")
	network.Partitions[0].Apply(viewstate.Account{DID: alice.DID, Status: "deactivated"})
	anchor := carol.Create(bsky.PostCollection, newReply(root, root))
	bob.Create(bsky.PostCollection, newReply(anchor, root))
	client.Synchronize()
	var violation error
	if len(client.Get(getPostThread, "uri", anchor).Items("thread.replies")) == 0 {
		violation = errors.New("the thread lacks a reply that no gate refuses")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestReplyToAParentThatTheViewNeverReceivedCannotNameAnotherRoot(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	carol := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("carol")
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	createFollow(alice, carol)
	root := createPost(alice, "root")
	putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#followingRule"})
	network.Partitions[0].Apply(viewstate.Account{DID: carol.DID, Status: "deactivated"})
	bob.Create(bsky.PostCollection, newRefusedReply(carol.Create(bsky.PostCollection, newReply(root, root)), createPost(alice, "other")))
	client.Synchronize()
	feed := client.Get(getAuthorFeed, "actor", string(bob.DID))
	expectEqual(t, "parents", querytest.CollectTexts(feed.Items("feed"), "reply.parent.uri"), []string{""})
	expectEqual(t, "Mumble-Incomplete", feed.Header.Get("Mumble-Incomplete"), "records")
}
