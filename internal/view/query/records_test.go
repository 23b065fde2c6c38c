package query_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

func putRecord(account *querytest.Account, uri string, record object) {
	write := account.NewWrite(bsky.GetCollection(uri), record)
	_, write.Path = bsky.SplitURI(uri)
	account.Commit(write)
}

func putGate(author *querytest.Account, collection, post string, gate object) string {
	gate["post"] = post
	uri := strings.Replace(post, bsky.PostCollection, collection, 1)
	putRecord(author, uri, gate)
	return uri
}

func createList(owner *querytest.Account, purpose string, members ...*querytest.Account) (list string, items []string) {
	list = owner.Create(bsky.ListCollection, object{"name": "List", "purpose": "app.bsky.graph.defs#" + purpose})
	for _, member := range members {
		items = append(items, owner.Create(bsky.ListItemCollection, object{"list": list, "subject": string(member.DID)}))
	}
	return list, items
}

func getPostView(client querytest.Client, uri string) querytest.JSON {
	client.T.Helper()
	client.Synchronize()
	return client.Get(getPosts, "uris", uri).At("posts.0")
}

func TestEveryKindOfMediaHasAView(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	quoted := object{"record": querytest.NewReference(createPost(alice, "quoted"))}
	formatURL := func(path, postURI string) string {
		recordKey := postURI[strings.LastIndexByte(postURI, '/')+1:]
		if path == "playlist" {
			return client.URL + "/video/" + string(alice.DID) + "/" + recordKey + "/" + blobCID.String() + "/playlist.m3u8"
		}
		return client.URL + "/img/feed_thumbnail/plain/" + string(alice.DID) + "/" + blobCID.String() + "@jpeg?r=" + recordKey
	}
	for _, blob := range []any{newBlob(), object{"cid": blobCID.String(), "mimeType": "image/png"}} {
		image := object{"$type": "app.bsky.embed.gallery#image", "image": blob, "alt": ""}
		for path, media := range map[string]object{
			"images.0.thumb":    {"$type": bsky.EmbedImages, "images": []any{object{"image": blob, "alt": ""}}},
			"items.4.thumbnail": {"$type": bsky.EmbedGallery, "items": append([]any{object{"$type": "com.example.item"}}, slices.Repeat([]any{image}, 5)...)},
			"playlist":          {"$type": bsky.EmbedVideo, "video": blob, "alt": strings.Repeat("a", 1001)},
			"external.thumb":    {"$type": bsky.EmbedExternal, "external": object{"uri": "https://example.com", "thumb": blob}},
		} {
			alone := alice.Create(bsky.PostCollection, object{"text": "", "embed": media})
			withQuote := alice.Create(bsky.PostCollection, object{"text": "", "embed": object{"$type": bsky.EmbedRecordWithMedia, "media": media, "record": quoted}})
			expectEqual(t, path, getPostView(client, alone).Text("embed."+path), formatURL(path, alone))
			expectEqual(t, path+" beside a quote", getPostView(client, withQuote).Text("embed.media."+path), formatURL(path, withQuote))
		}
	}
	expectEqual(t, "posts with media", len(client.Get(getAuthorFeed, "actor", alice.Handle, "filter", "posts_with_media").Items("feed")), 12)
}

func TestEveryKindOfEmbeddedRecordHasAView(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob, blocker := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("blocker")
	blocker.Create(bsky.BlockCollection, object{"subject": string(alice.DID)})
	facet := object{"index": object{"byteStart": 0, "byteEnd": 2}, "features": []any{object{"$type": "app.bsky.richtext.facet#tag", "tag": "a"}}}
	generator := alice.Create(bsky.GeneratorCollection, object{"did": "did:example:feed", "displayName": "Feed", "description": "#a", "descriptionFacets": []any{object{}, facet}})
	list, items := createList(alice, "curatelist", bob)
	bob.Create(bsky.ListItemCollection, object{"list": list, "subject": string(alice.DID)}) // Only the owner can add to a list.
	pack := alice.Create(bsky.StarterPackCollection, object{"name": "Pack", "list": list})
	labeler := alice.FormatURI(bsky.LabelerCollection + "/self")
	putRecord(alice, labeler, object{"policies": object{"labelValues": []any{}}})
	like := bob.Create(bsky.LikeCollection, newSubject(generator))
	putProfile(bob, object{"joinedViaStarterPack": querytest.NewReference(pack)})
	expectEqual(t, "joinedViaStarterPack", client.Get(getProfile, "actor", bob.Handle).Text("joinedViaStarterPack.uri"), pack)
	expectEqual(t, "generator", client.Get("app.bsky.feed.getFeedGenerator", "feed", generator).Text("view.displayName"), "Feed")
	expectEqual(t, "items", querytest.CollectTexts(client.ListAll("app.bsky.graph.getList", "items", 5, "list", list), "uri"), items)

	for uri, expected := range map[string]map[string]string{
		generator: {"$type": "app.bsky.feed.defs#generatorView", "displayName": "Feed", "descriptionFacets.0.features.0.tag": "a", "likeCount": "1", "viewer.like": like},
		list:      {"$type": "app.bsky.graph.defs#listView", "name": "List", "listItemCount": "1"},
		pack:      {"$type": "app.bsky.graph.defs#starterPackViewBasic", "record.name": "Pack", "listItemCount": "1"},
		labeler:   {"$type": "app.bsky.labeler.defs#labelerView", "likeCount": "0"},
	} {
		post := bob.Create(bsky.PostCollection, newQuote(uri))
		expected["uri"], expected["creator.handle"] = uri, alice.Handle
		expectFields(t, getPostView(client.As(bob), post).At("embed.record"), expected)
		expectEqual(t, "blocked", getPostView(client.As(blocker), post).Text("embed.record.blocked"), "true")
		alice.Delete(uri)
		expectEqual(t, "notFound", getPostView(client, post).Text("embed.record.notFound"), "true")
	}
}

func TestSelfLabels(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	newLabels := func(value string) object {
		return object{"$type": "com.atproto.label.defs#selfLabels", "values": []any{object{"val": "constructor"}, object{"val": 1}, object{"val": value}}}
	}
	putProfile(alice, object{"labels": newLabels("!no-unauthenticated")})
	record := newQuote(createPost(bob, "quoted"))
	record["labels"] = newLabels("nudity")
	post := alice.Create(bsky.PostCollection, record)
	expected := map[string]string{
		"labels.0.val": "nudity", "labels.0.src": string(alice.DID), "labels.0.uri": post, "labels.1": "",
		"author.labels.0.val": "!no-unauthenticated", "author.labels.0.uri": alice.FormatURI(bsky.ProfilePath),
	}
	expectFields(t, getPostView(client, post), expected)
	expectFields(t, getPostView(client, bob.Create(bsky.PostCollection, newQuote(post))).At("embed.record"), expected)
	expectFields(t, client.As(bob).Get(listNotifications).At("notifications.0"), expected)
}

func TestThreadgateRules(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 3, 0)
	alice, accounts := network.CreateAccount("alice"), make(map[string]*querytest.Account)
	for _, rule := range []string{"mention", "follower", "following", "list", "unknown"} {
		accounts[rule] = network.CreateAccount(rule)
	}
	createFollow(accounts["follower"], alice)
	createFollow(alice, accounts["following"])
	list, _ := createList(alice, "curatelist", accounts["list"])
	mention := object{"features": []any{object{"$type": "app.bsky.richtext.facet#mention", "did": string(accounts["mention"].DID)}}}
	for rule := range accounts {
		root := alice.Create(bsky.PostCollection, object{"text": rule, "facets": []any{mention}})
		expected := []string{accounts["unknown"].Create(bsky.PostCollection, newReply(root, root))} // It precedes the gate.
		gate := putGate(alice, bsky.ThreadgateCollection, root, object{"allow": []any{object{"$type": bsky.ThreadgateCollection + "#" + rule + "Rule", "list": list}}})
		backdated := accounts["unknown"].NewWrite(bsky.PostCollection, newReply(root, root))
		backdated.SortTime = 1
		accounts["unknown"].Commit(backdated)
		expected = slices.Insert(expected, 0, alice.Create(bsky.PostCollection, newReply(root, root)))
		for name, account := range accounts {
			isAllowed := name == rule && rule != "unknown"
			reply := account.Create(bsky.PostCollection, newReply(root, root))
			if isAllowed {
				expected = slices.Insert(expected, 0, reply)
			}
			expectEqual(t, name+" under the rule "+rule, []bool{
				getPostView(client.As(account), root).Text("viewer.replyDisabled") == "false",
				client.Get(getPostThread, "uri", reply).Text("thread.parent.post.uri") == root,
				client.Get(getAuthorFeed, "actor", account.Handle).Text("feed.0.reply.root.uri") == root,
				client.As(alice).Get(listNotifications).Text("notifications.0.uri") == reply,
			}, slices.Repeat([]bool{isAllowed}, 4))
		}
		thread := client.Get(getPostThread, "uri", root).At("thread")
		expectEqual(t, "replies under the rule "+rule, querytest.CollectTexts(thread.Items("replies"), "post.uri"), expected)
		expectFields(t, thread.At("post"), map[string]string{"threadgate.uri": gate, "threadgate.record.post": root, "replyCount": strconv.Itoa(len(expected))})
		expectEqual(t, "the gate shows its list", thread.Text("post.threadgate.lists.0.uri") == list, rule == "list")
		alice.Delete(gate)
		expectFields(t, getPostView(client, root), map[string]string{"threadgate": "", "replyCount": "8"})
	}
}

func TestPostgateDetachesQuotes(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	post := createPost(alice, "post")
	kept, detached := bob.Create(bsky.PostCollection, newQuote(post)), bob.Create(bsky.PostCollection, newQuote(post))
	expectEqual(t, "text before the gate", getPostView(client, detached).Text("embed.record.value.text"), "post")
	putGate(alice, bsky.PostgateCollection, post, object{
		"detachedEmbeddingUris": []any{detached}, "embeddingRules": []any{object{"$type": "app.bsky.feed.postgate#disableRule"}},
	})
	refused, own := bob.Create(bsky.PostCollection, newQuote(post)), alice.Create(bsky.PostCollection, newQuote(post))
	for quote, expected := range map[string]string{kept: "viewRecord", own: "viewRecord", detached: "viewDetached", refused: "viewDetached"} {
		expectEqual(t, "type of the embed", getPostView(client, quote).Text("embed.record.$type"), "app.bsky.embed.record#"+expected)
	}
	expectEqual(t, "embeddingDisabled for another account", getPostView(client.As(bob), post).Text("viewer.embeddingDisabled"), "true")
	expectEqual(t, "embeddingDisabled for the author", getPostView(client.As(alice), post).Text("viewer.embeddingDisabled"), "false")
	expectEqual(t, "notifications", querytest.CollectTexts(client.As(alice).Get(listNotifications).Items("notifications"), "uri"), []string{kept})
}

func TestListBlockAppliesInBothDirections(t *testing.T) {
	t.Parallel()
	for _, undo := range []string{"item", "list", "block", "purpose", "owner"} {
		network, client := startNode(t, 3, 0)
		owner, blocker, member := network.CreateAccount("owner"), network.CreateAccount("blocker"), network.CreateAccount("member")
		list, items := createList(owner, "modlist", member, blocker)
		createFollow(blocker, member)
		createFollow(member, blocker)
		createPost(member, "by the member")
		createPost(blocker, "by the blocker")
		expectTimelineLengths := func(expected int) {
			t.Helper()
			client.Synchronize()
			for _, viewer := range []*querytest.Account{blocker, member} {
				expectEqual(t, undo+": length of the timeline of "+viewer.Handle, len(client.As(viewer).Get(getTimeline).Items("feed")), expected)
			}
		}
		expectTimelineLengths(2)
		block := blocker.Create(bsky.ListBlockCollection, object{"subject": list})
		expectTimelineLengths(1)
		expectFields(t, client.As(blocker).Get(getProfile, "actor", member.Handle).At("viewer"),
			map[string]string{"blocking": list, "blockingByList.uri": list, "blockingByList.viewer.blocked": block, "blockedBy": "false"})
		expectEqual(t, "blocked list", client.As(blocker).Get("app.bsky.graph.getListBlocks").Text("lists.0.uri"), list)
		client.As(member).ExpectError(400, "BlockedByActor", getAuthorFeed, "actor", blocker.Handle)
		switch undo {
		case "purpose":
			putRecord(owner, list, object{"name": "List", "purpose": "app.bsky.graph.defs#curatelist"})
		case "owner":
			owner.Active, owner.Status = false, "takendown"
			owner.Publish()
		case "block":
			blocker.Delete(block)
		default:
			owner.Delete(map[string]string{"item": items[0], "list": list}[undo])
		}
		expectTimelineLengths(2)
	}
}

func TestTakedownRemovesCachedRecords(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	putProfile(alice, object{"displayName": "Alice"})
	list, _ := createList(alice, "curatelist")
	for uri, field := range map[string]string{createPost(alice, "post"): "embed.record.cid", list: "embed.record.cid", alice.FormatURI(bsky.ProfilePath): "author.displayName"} {
		quote := alice.Create(bsky.PostCollection, newQuote(uri))
		expectEqual(t, uri+" is shown", getPostView(client, quote).Text(field) != "", true)
		_, path := bsky.SplitURI(uri)
		alice.Publish(querytest.Write{Path: path, IsTakedown: true})
		expectEqual(t, uri+" after its takedown", getPostView(client, quote).Text(field), "")
	}
}

func TestRefusedQuoteOfADeletedPostDoesNotNotify(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	post := createPost(alice, "post")
	kept, detached := bob.Create(bsky.PostCollection, newQuote(post)), bob.Create(bsky.PostCollection, newQuote(post))
	putGate(alice, bsky.PostgateCollection, post, object{
		"detachedEmbeddingUris": []any{detached}, "embeddingRules": []any{object{"$type": "app.bsky.feed.postgate#disableRule"}},
	})
	bob.Create(bsky.PostCollection, newQuote(post))
	alice.Delete(post)
	expectEqual(t, "notifications", querytest.CollectTexts(client.As(alice).Get(listNotifications).Items("notifications"), "uri"), []string{kept})
}
