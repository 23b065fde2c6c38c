package query_test

import (
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

const (
	getListFeed = "app.bsky.feed.getListFeed"
	getLists    = "app.bsky.graph.getLists"
)

func TestListFeedFollowsTheMembers(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	owner := network.CreateAccount("owner")
	list := owner.Create(bsky.ListCollection, object{"name": "List", "purpose": "app.bsky.graph.defs#curatelist"})
	owner.Create(bsky.ListCollection, object{"name": "Without a purpose"})
	var members []*querytest.Account
	var items, posts []string
	for number := range 110 {
		members = append(members, network.CreateAccount(fmt.Sprint("member", number)))
		items = append(items, owner.Create(bsky.ListItemCollection, object{"list": list, "subject": string(members[number].DID)}))
		posts = append(posts, createPost(members[number], "post"))
	}
	owner.Create(bsky.ListItemCollection, object{"list": list, "subject": string(members[5].DID)})
	expectPosts := func(expected []string) {
		t.Helper()
		client.Synchronize()
		actual := querytest.CollectTexts(client.As(owner).ListAll(getListFeed, "feed", 40, "list", list), "post.uri")
		slices.Reverse(actual)
		expectEqual(t, "the list's feed", actual, expected)
	}
	expectPosts(posts)
	owner.Delete(items[0])
	members[1].Create(bsky.BlockCollection, object{"subject": string(owner.DID)})
	expectPosts(posts[2:])
	expectFields(t, client.Get(getProfile, "actor", owner.Handle).JSON, map[string]string{"associated.lists": "1"})
	expectEqual(t, "lists", querytest.CollectTexts(client.ListAll(getLists, "lists", 1, "actor", owner.Handle), "uri"), []string{list})
	expectEqual(t, "lists across a block", client.As(members[1]).Get(getLists, "actor", owner.Handle).Items("lists"), nil)

	owner.Delete(list)
	client.Synchronize()
	client.ExpectError(400, "UnknownList", getListFeed, "list", list)
	client.As(owner).ExpectError(400, "InvalidRequest", "app.bsky.graph.getListMutes")
}

func TestThreadListsTheRepliesToADeletedReply(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	root := createPost(alice, "root")
	first := alice.Create(bsky.PostCollection, newReply(root, root))
	deleted := bob.Create(bsky.PostCollection, newReply(first, root))
	detached := carol.Create(bsky.PostCollection, newReply(deleted, root))
	last := alice.Create(bsky.PostCollection, newReply(detached, root))
	expectFields(t, client.Get(getPostThread, "uri", root).JSON, map[string]string{"thread.detachedReplies": ""})
	bob.Delete(deleted)
	bob.Create(bsky.BlockCollection, object{"subject": string(carol.DID)})
	client.Synchronize()
	expectFields(t, client.Get(getPostThread, "uri", root).At("thread"), map[string]string{
		"post.replyCount": "1", "replies.0.replies": "[]", "replies.1": "", "detachedReplies.1": "",
		"detachedReplies.0.post.uri": detached, "detachedReplies.0.parent.uri": deleted, "detachedReplies.0.parent.notFound": "true", "detachedReplies.0.replies.0.post.uri": last,
	})
	expectEqual(t, "flat thread", querytest.CollectTexts(client.Get(getPostThreadV2, "anchor", root).Items("thread"), "uri"), []string{root, first, deleted, detached, last})
	expectEqual(t, "flat thread with a block", querytest.CollectTexts(client.As(bob).Get(getPostThreadV2, "anchor", root).Items("thread"), "uri"), []string{root, first})
}

func TestExtendedBatchNamesThePostsOfUnknownAccounts(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	withheld, deleted := createPost(bob, "withheld"), createPost(alice, "deleted")
	quote := alice.Create(bsky.PostCollection, newQuote(withheld))
	alice.Delete(deleted)
	bob.Withheld = true
	bob.Publish()
	response := client.Get(getPosts, "uris", withheld, "uris", deleted, "uris", quote, "moreKeys", "")
	expectFields(t, response.JSON, map[string]string{"posts.0.uri": quote, "unknownKeys": "[" + withheld + "]"})
}
