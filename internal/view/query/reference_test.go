package query_test

import (
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestBlockSeparatesPostsForEveryViewer(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 3, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	reply, quote := bob.Create(bsky.PostCollection, newReply(root, root)), bob.Create(bsky.PostCollection, newQuote(root))
	list := alice.Create(bsky.ListCollection, object{"name": "list", "purpose": "app.bsky.graph.defs#modlist"})
	alice.Create(bsky.ListItemCollection, object{"list": list, "subject": string(bob.DID)})
	expectBlocked := func(isBlocked string) {
		t.Helper()
		client.Synchronize()
		expectFields(t, client.Get(getPostThread, "uri", root).JSON, map[string]string{"thread.post.replyCount": "1", "thread.replies.0.blocked": isBlocked})
		expectFields(t, client.Get(getPostThread, "uri", reply).JSON, map[string]string{"thread.post.uri": reply, "thread.parent.blocked": isBlocked})
		expectFields(t, client.Get(getAuthorFeed, "actor", bob.Handle).JSON, map[string]string{
			"feed.0.post.uri": quote, "feed.0.post.embed.record.blocked": isBlocked, "feed.1.reply.parent.blocked": isBlocked, "feed.1.reply.root.blocked": isBlocked,
		})
		expectEqual(t, "the flat thread has the reply", len(client.Get(getPostThreadV2, "anchor", root).Items("thread")) == 2, isBlocked == "")
	}
	expectBlocked("")
	for _, block := range []struct {
		author              *querytest.Account
		collection, subject string
	}{{alice, bsky.BlockCollection, string(bob.DID)}, {bob, bsky.BlockCollection, string(alice.DID)}, {alice, bsky.ListBlockCollection, list}} {
		uri := block.author.Create(block.collection, object{"subject": block.subject})
		expectBlocked("true")
		block.author.Delete(uri)
		expectBlocked("")
	}
}

func TestMoreRepliesOmitsThoseThatNoRequestWouldList(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	parent := alice.Create(bsky.PostCollection, newReply(root, root))
	for _, author := range []*querytest.Account{alice, alice, bob} {
		author.Create(bsky.PostCollection, newReply(parent, root))
	}
	alice.Create(bsky.BlockCollection, object{"subject": string(bob.DID)})
	for _, viewer := range []querytest.Client{client, client.As(alice)} {
		expectFields(t, viewer.Get(getPostThreadV2, "anchor", root, "branchingFactor", "1").JSON, map[string]string{"thread.1.value.moreReplies": "1"})
	}
}

func TestReactionThroughARepostNotifiesTheReposter(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 3, 0)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	uri, otherURI := createPost(alice, "post"), createPost(alice, "other")
	repost := bob.Create(bsky.RepostCollection, newSubject(uri))
	react := func(collection, subject string) {
		carol.Create(collection, object{"subject": querytest.NewReference(subject), "via": querytest.NewReference(repost)})
	}
	react(bsky.LikeCollection, uri)
	react(bsky.RepostCollection, uri)
	react(bsky.LikeCollection, otherURI) // The repost is not of that post.
	client.Synchronize()
	notifications := client.As(bob).Get(listNotifications).Items("notifications")
	expectEqual(t, "reasons", querytest.CollectTexts(notifications, "reason"), []string{"repost-via-repost", "like-via-repost"})
	expectEqual(t, "subjects", querytest.CollectTexts(notifications, "reasonSubject"), []string{repost, repost})
	expectEqual(t, "the author's unread count", client.As(alice).Get(getUnreadCount).Text("count"), "4")
	bob.Delete(repost)
	client.Synchronize()
	expectEqual(t, "unread count without the repost", client.As(bob).Get(getUnreadCount).Text("count"), "0")
}

func TestFeedGeneratorNotifiesOfLikesButNotOfEmbeds(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	feed := alice.Create(bsky.GeneratorCollection, object{"did": "did:web:feed.test", "displayName": "Feed"})
	like := bob.Create(bsky.LikeCollection, newSubject(feed))
	bob.Create(bsky.PostCollection, newQuote(feed))
	client.Synchronize()
	expectEqual(t, "notifications", querytest.CollectTexts(client.As(alice).Get(listNotifications).Items("notifications"), "uri"), []string{like})
}

func TestProfileNotifiesTheCreatorOfItsStarterPack(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	pack := alice.Create(bsky.StarterPackCollection, object{"name": "Pack", "list": alice.FormatURI(bsky.ListCollection + "/a"), "createdAt": "2026-01-01T00:00:00Z"})
	putProfile(bob, object{"joinedViaStarterPack": querytest.NewReference(pack)})
	expectFields(t, client.As(alice).Get(listNotifications).JSON, map[string]string{"notifications.0.reason": "starterpack-joined", "notifications.0.reasonSubject": pack})
	alice.Delete(pack)
	client.Synchronize()
	expectEqual(t, "unread count without the pack", client.As(alice).Get(getUnreadCount).Text("count"), "0")
}

func TestDeletingItsParentDoesNotShowABlockedReply(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	parent := bob.Create(bsky.PostCollection, newReply(root, root))
	bob.Create(bsky.PostCollection, newReply(parent, root))
	bob.Delete(parent)
	expectEqual(t, "detached replies", len(client.Get(getPostThread, "uri", root).Items("thread.detachedReplies")), 1)
	alice.Create(bsky.BlockCollection, object{"subject": string(bob.DID)})
	client.Synchronize()
	expectEqual(t, "detached replies after the block", len(client.Get(getPostThread, "uri", root).Items("thread.detachedReplies")), 0)
}
