package query_test

import (
	"strings"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
)

const getPostThreadV2 = "app.bsky.unspecced.getPostThreadV2"

// describeFlatThread gives the depth of each item, and its text or its type.
func describeFlatThread(response querytest.Response) string {
	var items []string
	for _, item := range response.Items("thread") {
		_, text, _ := strings.Cut(item.Text("value.$type"), "#threadItem")
		if text == "Post" {
			text = item.Text("value.post.record.text")
		}
		items = append(items, item.Text("depth")+":"+text)
	}
	return strings.Join(items, " ")
}

func TestFlatThread(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	root := createPost(alice, "root")
	createReply := func(author *querytest.Account, parent, text string) string {
		record := newReply(parent, root)
		record["text"] = text
		return author.Create(bsky.PostCollection, record)
	}
	first, liked := createReply(bob, root, "first"), createReply(carol, root, "liked")
	createReply(alice, root, "own")
	last, nested := createReply(bob, root, "last"), createReply(carol, first, "a")
	laterNested := createReply(carol, first, "b")
	bob.Create(bsky.LikeCollection, newSubject(liked))
	expectThread := func(client querytest.Client, anchor, expected string, pairs ...string) querytest.Response {
		t.Helper()
		client.Synchronize()
		response := client.Get(getPostThreadV2, append(pairs, "anchor", anchor)...)
		expectEqual(t, "thread", describeFlatThread(response), expected)
		return response
	}

	expectFields(t, expectThread(client, root, "0:root 1:own 1:first 2:a 1:liked 1:last", "branchingFactor", "1").JSON, map[string]string{
		"thread.1.value.opThread": "true", "thread.2.value.opThread": "false", "thread.2.value.moreReplies": "1", "hasOtherReplies": "false",
	})
	expectThread(client, root, "0:root 1:own 1:last 1:liked 1:first 2:b 2:a", "sort", "newest")
	expectThread(client, root, "0:root 1:own 1:liked 1:last 1:first", "sort", "top", "below", "1")
	expectThread(client.As(bob), root, "0:root 1:own 1:first 1:last 1:liked", "below", "1")
	cursor := expectThread(client, root, "0:root 1:own 1:last", "limit", "2").Text("cursor")
	expectThread(client, root, "0:root 1:first 1:liked", "cursor", cursor, "below", "1")
	expectThread(client, nested, "-2:root -1:first 0:a")
	expectThread(client, nested, "0:a", "above", "false")

	gate := putGate(alice, bsky.ThreadgateCollection, root, object{"hiddenReplies": []any{last}, "allow": []any{}})
	createReply(carol, root, "refused")
	expectFields(t, expectThread(client, root, "0:root 1:own 1:first 1:liked", "below", "1").JSON, map[string]string{"hasOtherReplies": "true", "threadgate.uri": gate})
	expectThread(client.As(bob), root, "0:root 1:own 1:first 1:last 1:liked", "below", "1")
	expectFields(t, client.Get("app.bsky.unspecced.getPostThreadOtherV2", "anchor", root).JSON,
		map[string]string{"thread.0.uri": last, "thread.0.value.hiddenByThreadgate": "true", "thread.1": ""})
	expectEqual(t, "notifications", querytest.CollectTexts(client.As(alice).Get(listNotifications).Items("notifications"), "uri"), []string{laterNested, nested, liked, first})

	block := carol.Create(bsky.BlockCollection, object{"subject": string(bob.DID)})
	expectThread(client.As(carol), nested, "-1:Blocked 0:a")
	expectThread(client, nested, "-1:Blocked 0:a")
	carol.Delete(block)
	putProfile(bob, object{"labels": object{"$type": "com.atproto.label.defs#selfLabels", "values": []any{object{"val": "!no-unauthenticated"}}}})
	alice.Delete(root)
	expectThread(client, nested, "-2:NotFound -1:NoUnauthenticated 0:a")
	expectThread(client, root, "0:NotFound")
}

// Repeated reads share compressed segments, which must reflect each change and each viewer.
func TestCompressedThreadEqualsUncompressedThread(t *testing.T) {
	t.Parallel()
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	client := startNodeWith(t, network, query.Config{Compression: query.CompressAll})
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	var replies []string
	for range 30 {
		replies = append(replies, alice.Create(bsky.PostCollection, newReply(root, root)))
	}
	for round := range 3 {
		bob.Create(bsky.LikeCollection, newSubject(replies[round*10]))
		client.Synchronize()
		for _, viewer := range []*querytest.Account{alice, alice, bob, alice} {
			expected := client.As(viewer).WithHeader("Accept-Encoding", "identity").Get(getPostThread, "uri", root)
			expectEqual(t, "thread", client.As(viewer).Get(getPostThread, "uri", root).Value, expected.Value)
		}
	}
}
