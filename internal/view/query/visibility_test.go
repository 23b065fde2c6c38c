package query_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/query/querytest"
)

var followerRule = object{"$type": bsky.ThreadgateCollection + "#followerRule"}

func TestFalseRootsOfAncestorsLiftNoThreadgate(t *testing.T) {
	for _, chainLength := range []int{1, 2, 5} {
		t.Run(fmt.Sprint("chainLength=", chainLength), func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 2, 0)
			alice, bob, mallory := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("mallory")
			createFollow(bob, alice)
			root, falseRoot := createPost(alice, "root"), createPost(bob, "other")
			putThreadgate(alice, root, followerRule)
			anchor := root
			for range chainLength {
				anchor = bob.Create(bsky.PostCollection, newReply(anchor, falseRoot))
			}
			refused := mallory.Create(bsky.PostCollection, newRefusedReply(anchor, root))
			mallory.Create(bsky.PostCollection, newRefusedReply(anchor, falseRoot))
			below := bob.Create(bsky.PostCollection, newReply(refused, falseRoot))
			client.Synchronize()
			thread, rootThread := client.As(mallory).Get(getPostThread, "uri", anchor), client.Get(getPostThread, "uri", root, "depth", "10")
			expectAbsent(t, "refused", thread, rootThread, client.Get(threadV2Method, "anchor", anchor), client.Get(getPostThread, "uri", below))
			expectFields(t, thread.JSON, map[string]string{"thread.post.replyCount": "0", "thread.post.viewer.replyDisabled": "true"})
			expectEqual(t, "parent of the refused reply", client.Get(getPostThread, "uri", refused).Text("thread.parent"), "")
			expectFields(t, client.Get(getAuthorFeed, "actor", mallory.Handle).JSON, map[string]string{"feed.1.post.uri": refused, "feed.1.reply": ""})
			expectEqual(t, "replyCount in the root's thread", rootThread.Text("thread"+strings.Repeat(".replies.0", chainLength)+".post.replyCount"), "0")
			expectEqual(t, "replyCount outside a thread", getPostView(client, anchor).Text("replyCount"), "0")
			expectAbsent(t, "refused", client.As(bob).Get(notificationsMethod))
		})
	}
}

func TestBlocksOfAHiddenAuthorStillRefuseFollowers(t *testing.T) {
	for name, hide := range map[string]func(*querytest.Account){
		"deactivated": func(author *querytest.Account) { author.Active, author.Status = false, "deactivated" },
		"withheld":    func(author *querytest.Account) { author.Withheld = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 2, 0)
			alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
			blocked, listed, ownListed := network.CreateAccount("blocked"), network.CreateAccount("listed"), network.CreateAccount("ownlisted")
			var writes []querytest.Write
			for index := range 1500 { // The block of the follower is on the second page.
				writes = append(writes, alice.NewWrite(bsky.BlockCollection, object{"subject": string(querytest.FormatDID(fmt.Sprint(index)))}))
			}
			alice.Commit(writes...)
			alice.Create(bsky.BlockCollection, object{"subject": string(blocked.DID)})
			blockNewList(alice, network.CreateAccount("owner"), listed)
			blockNewList(alice, alice, ownListed)
			root := createPost(alice, "root")
			putThreadgate(alice, root, followerRule)
			createFollow(bob, alice)
			anchor := bob.Create(bsky.PostCollection, newReply(root, root))
			allowed := bob.Create(bsky.PostCollection, newReply(anchor, root))
			for _, follower := range []*querytest.Account{blocked, listed, ownListed} {
				createFollow(follower, alice)
				follower.Create(bsky.PostCollection, newRefusedReply(anchor, root))
			}
			hide(alice)
			alice.Publish()
			client.Synchronize()
			expectEqual(t, "replies", querytest.CollectTexts(client.Get(getPostThread, "uri", anchor).Items("thread.replies"), "post.uri"), []string{allowed})
		})
	}
}

func TestRedactedAuthorKeepsItsListRuleAndLosesItsFollows(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	root := createPost(alice, "root")
	list, _ := createList(alice, "curatelist", bob, carol)
	putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#listRule", "list": list})
	anchor := bob.Create(bsky.PostCollection, newReply(root, root))
	reply := carol.Create(bsky.PostCollection, newReply(anchor, root))
	labeler.Publish(labeler.SignLabel(string(alice.DID), "!takedown"), labeler.SignLabel(createFollow(carol, bob), "!takedown"))
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	for _, reader := range []querytest.Client{client.As(bob), client.As(bob).WithHeader(labels.AcceptHeader, "")} {
		expectFields(t, reader.Get(getPostThread, "uri", anchor).JSON, map[string]string{
			"thread.parent.notFound": "true", "threadgate": "", "thread.replies.0.post.uri": reply, "thread.replies.0.post.author.viewer.followedBy": "",
		})
	}
}

func TestOwnThreadsOmitRepliesToADeletedRoot(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	root := createPost(alice, "root")
	alice.Create(bsky.PostCollection, newReply(alice.Create(bsky.PostCollection, newReply(root, root)), root))
	countItems := func() int {
		client.Synchronize()
		return len(client.Get(getAuthorFeed, "actor", alice.Handle, "filter", "posts_and_author_threads").Items("feed"))
	}
	expectEqual(t, "number of items", countItems(), 3)
	alice.Delete(root)
	expectEqual(t, "number of items after the deletion", countItems(), 0)
}

func TestFollowersOfAnAppOmitBlockedAccounts(t *testing.T) {
	t.Parallel()
	const method = "com.example.getFollowers"
	apps, err := apphost.NewSet(app.App{Name: "example", Queries: []app.Query{{NSID: method, Handle: func(reader app.Reader) (any, error) {
		var lists []app.List
		for _, did := range reader.Params("actors") {
			lists = append(lists, app.FollowersOf(did))
		}
		entries, _, err := reader.Page(lists...)
		return object{"listed": len(entries), "count": reader.Count(lists[0]), "isFound": reader.Lookup(lists[0], reader.Param("follower")) != ""}, err
	}}}})
	if err != nil {
		t.Fatal(err)
	}
	network := querytest.NewNetwork(t, 2, apps.Indexes())
	client := startNodeWith(t, network, query.Config{Apps: apps})
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	createFollow(bob, alice)
	createFollow(bob, carol)
	createFollow(carol, alice)
	alice.Create(bsky.BlockCollection, object{"subject": string(bob.DID)})
	client.Synchronize()
	getOutput := func(actors ...string) (output querytest.JSON) { // The method has no lexicon, which client requires.
		params := url.Values{"follower": {string(bob.DID)}, "actors": actors}
		if err := (xrpc.Client{HTTP: http.DefaultClient, BaseURL: client.URL}).Query(t.Context(), method, params, &output.Value); err != nil {
			t.Fatal(err)
		}
		return output
	}
	expectFields(t, getOutput(string(alice.DID)), map[string]string{"listed": "1", "count": "1", "isFound": "false"})
	expectFields(t, getOutput(string(alice.DID), string(carol.DID)), map[string]string{"listed": "2"})
}

func TestInactiveViewerIsRefusedWhereverItsBlocksApply(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	alice.Active, alice.Status = false, "deactivated"
	alice.Publish()
	post := createPost(bob, "post")
	client.Synchronize()
	client.As(alice).ExpectError(http.StatusBadRequest, "AccountDeactivated", getPosts, "uris", post)
	client.As(alice).Get(resolveHandle, "handle", bob.Handle)
}
