package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query/querytest"
)

const threadV2Method, notificationsMethod = "app.bsky.unspecced.getPostThreadV2", "app.bsky.notification.listNotifications"

func commitThreadgate(author *querytest.Account, postURI string, gate object) querytest.Write {
	gate["post"] = postURI
	write := author.NewWrite(bsky.ThreadgateCollection, gate)
	_, write.Path = bsky.SplitURI(bsky.GetGateURI(bsky.ThreadgateCollection, postURI))
	author.Commit(write)
	return write
}

func putThreadgate(author *querytest.Account, postURI string, rules ...any) querytest.Write {
	return commitThreadgate(author, postURI, object{"allow": append([]any{}, rules...)})
}

func expectAbsent(t *testing.T, text string, responses ...querytest.Response) {
	t.Helper()
	for index, response := range responses {
		if body := fmt.Sprint(response.Value); strings.Contains(body, text) {
			t.Errorf("response %d has %q: %.2000s", index, text, body)
		}
	}
}

func newRefusedReply(parent, root string) object {
	reply := newReply(parent, root)
	reply["text"] = "refused"
	return reply
}

func TestThreadgateCannotBeBypassed(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	for name, write := range map[string]func(root string) (anchor string){
		"wrong root": func(root string) string {
			putThreadgate(alice, root)
			continuation := alice.Create(bsky.PostCollection, newReply(root, root))
			bob.Create(bsky.PostCollection, newRefusedReply(root, createPost(bob, "unrelated")))
			bob.Create(bsky.PostCollection, newRefusedReply(continuation, continuation))
			return root
		},
		"backdating": func(root string) string {
			gate := putThreadgate(alice, root)
			reply := bob.NewWrite(bsky.PostCollection, newRefusedReply(root, root))
			reply.SortTime = gate.SortTime - 1
			bob.Commit(reply)
			return root
		},
		"clock that is ahead": func(string) string {
			createdAt := time.Now().Add(time.Hour).Format(time.RFC3339)
			root := alice.Create(bsky.PostCollection, object{"text": "root", "createdAt": createdAt})
			commitThreadgate(alice, root, object{"allow": []any{}, "createdAt": createdAt})
			bob.Create(bsky.PostCollection, newRefusedReply(root, root))
			return root
		},
		"deleted list": func(root string) string {
			list := blockNewList(carol, alice, bob)
			putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#listRule", "list": list})
			alice.Delete(list)
			bob.Create(bsky.PostCollection, newRefusedReply(root, root))
			return root
		},
		"quote and ancestor": func(root string) string {
			putThreadgate(alice, root)
			reply := newRefusedReply(root, root)
			reply["embed"] = newQuote(createPost(carol, "quoted"))["embed"]
			return alice.Create(bsky.PostCollection, newReply(bob.Create(bsky.PostCollection, reply), root))
		},
	} {
		anchor := write(createPost(alice, "root"))
		client.Synchronize()
		t.Log(name)
		expectAbsent(t, "refused", client.Get(getPostThread, "uri", anchor), client.Get(threadV2Method, "anchor", anchor),
			client.As(alice).Get(notificationsMethod), client.As(carol).Get(notificationsMethod))
	}
}

// A sort time depends on when a view received the record, and on which version it received first.
func TestThreadgateDoesNotDependOnSortTimes(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	for _, test := range []struct {
		name                             string
		postShift, replyShift, gateShift time.Duration // Of the sort time, from the record's key.
		hasLaterReply, hasEarlierGate    bool          // By createdAt.
		expectedCount                    int
	}{
		{name: "reply from a clock that is ahead, or edited", hasLaterReply: true},
		{name: "gate updated to an earlier time", hasEarlierGate: true},
		{name: "post updated to an earlier time", postShift: time.Hour, expectedCount: 1},
		{name: "reply updated to an earlier time", replyShift: time.Hour, expectedCount: 1},
		{name: "gate updated to a later time", gateShift: -time.Hour, expectedCount: 1},
	} {
		post := alice.NewWrite(bsky.PostCollection, object{"text": "root"})
		root := alice.FormatURI(post.Path)
		replyRecord, gateRecord := newReply(root, root), object{"post": root, "allow": []any{}}
		if test.hasLaterReply {
			replyRecord["createdAt"] = time.UnixMicro(post.SortTime).Add(time.Hour).Format(time.RFC3339Nano)
		}
		if test.hasEarlierGate {
			gateRecord["createdAt"] = time.UnixMicro(post.SortTime).Format(time.RFC3339Nano)
		}
		reply, gate := bob.NewWrite(bsky.PostCollection, replyRecord), alice.NewWrite(bsky.ThreadgateCollection, gateRecord)
		_, gate.Path = bsky.SplitURI(bsky.GetGateURI(bsky.ThreadgateCollection, root))
		post.SortTime += test.postShift.Microseconds()
		reply.SortTime += test.replyShift.Microseconds()
		gate.SortTime += test.gateShift.Microseconds()
		alice.Commit(post, gate)
		bob.Commit(reply)
		client.Synchronize()
		thread := client.Get(getPostThread, "uri", root).At("thread")
		if replies, count := thread.Items("replies"), thread.Text("post.replyCount"); len(replies) != test.expectedCount || count != fmt.Sprint(test.expectedCount) {
			t.Errorf("%s: %d replies and replyCount=%s, expected %d", test.name, len(replies), count, test.expectedCount)
		}
	}
}

func TestFeedCountsTheSparedRepliesOfManyGatedPosts(t *testing.T) {
	t.Parallel()
	const postCount, replyCount = 10, 100
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	for range postCount {
		root := createPost(alice, "root")
		var replies []querytest.Write
		for range replyCount {
			replies = append(replies, bob.NewWrite(bsky.PostCollection, newReply(root, root)))
		}
		bob.Commit(replies...)
		putThreadgate(alice, root)
	}
	client.Synchronize()
	feed := client.Get(getAuthorFeed, "actor", alice.Handle, "limit", fmt.Sprint(postCount))
	for index := range postCount {
		if count := feed.Text(fmt.Sprintf("feed.%d.post.replyCount", index)); count != fmt.Sprint(replyCount) {
			t.Fatalf("post %d has replyCount=%s, expected %d", index, count, replyCount)
		}
	}
}

func TestRedactedRecordsLeaveListsAndBlocks(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	alice, bob, subscriber := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("subscriber")
	post := createPost(alice, "post")
	for _, uri := range []string{bob.Create(bsky.LikeCollection, newSubject(post)), bob.Create(bsky.RepostCollection, newSubject(post)), createFollow(bob, alice), blockNewList(subscriber, bob, alice)} {
		labeler.Publish(labeler.SignLabel(uri, "!takedown"))
	}
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	expectAbsent(t, string(bob.DID), client.Get(getLikes, "uri", post), client.Get("app.bsky.feed.getRepostedBy", "uri", post), client.Get(getFollowers, "actor", alice.Handle))
	expectAbsent(t, string(alice.DID), client.Get(getFollows, "actor", bob.Handle))
	client.As(subscriber).Get(getAuthorFeed, "actor", alice.Handle)
}

func TestNoListBlockIsSilentlyIgnored(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	subscriber, member := network.CreateAccount("subscriber"), network.CreateAccount("member")
	blockNewList(subscriber, subscriber, member)
	blockAbsentLists := func(count int) {
		var writes []querytest.Write
		for range count {
			writes = append(writes, subscriber.NewWrite(bsky.ListBlockCollection, object{"subject": subscriber.FormatURI(bsky.ListCollection + "/" + network.NextTID().String())}))
		}
		subscriber.Commit(writes...)
		client.Synchronize()
	}
	blockAbsentLists(999)
	client.As(subscriber).ExpectError(400, "BlockedActor", getAuthorFeed, "actor", member.Handle)
	blockAbsentLists(1)
	client.As(subscriber).ExpectError(400, "InvalidRequest", getAuthorFeed, "actor", member.Handle)
	client.As(member).ExpectError(503, "ServiceUnavailable", getAuthorFeed, "actor", subscriber.Handle)
	expectEqual(t, "existing lists", len(client.As(subscriber).ListAll("app.bsky.graph.getListBlocks", "lists", 100)), 1)
}

func TestListHasEachMemberOnce(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	list := blockNewList(alice, alice, bob, bob)
	client.Synchronize()
	expectFields(t, client.Get("app.bsky.graph.getList", "list", list).JSON, map[string]string{"list.listItemCount": "1", "items.0.subject.handle": bob.Handle, "items.1": ""})
}
