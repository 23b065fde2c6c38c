package query_test

import (
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

var blobCID = cid.SumRaw([]byte("image"))

func newBlob() object {
	return object{"$type": "blob", "ref": blobCID, "mimeType": "image/png", "size": 5}
}

func newImages() object {
	return object{"$type": bsky.EmbedImages, "images": []any{object{"image": newBlob(), "alt": "a \"cat\""}}}
}

func putProfile(account *querytest.Account, profile object) {
	write := account.NewWrite(bsky.ProfileCollection, profile)
	write.Path = bsky.ProfilePath
	account.Commit(write)
}

func TestEmbedsSurviveTheirAuthorsMoveAndFollowDeletions(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	putProfile(alice, object{"displayName": "Alice", "avatar": newBlob()})
	image := alice.Create(bsky.PostCollection, object{"text": "image", "embed": newImages()})
	link := object{"$type": bsky.EmbedExternal, "external": object{"uri": "https://example.com/a", "title": "Title", "description": ""}}
	quote := bob.Create(bsky.PostCollection, object{"text": "quote", "embed": object{
		"$type": bsky.EmbedRecordWithMedia, "media": link, "record": object{"record": querytest.NewReference(image)},
	}})
	expectImages := func() {
		suffix := "/plain/" + string(alice.DID) + "/" + blobCID.String() + "@jpeg"
		expectFields(t, client.Get(getPosts, "uris", quote).At("posts.0.embed"), map[string]string{
			"media.external.title": "Title", "record.record.value.text": "image", "record.record.author.avatar": client.URL + "/img/avatar" + suffix,
			"record.record.embeds.0.images.0.fullsize": client.URL + "/img/feed_fullsize" + suffix + "?r=" + image[len(image)-ids.TIDLength:], "record.record.embeds.0.images.0.alt": `a "cat"`,
		})
	}
	expectImages()
	alice.Host = "https://new-host.test"
	alice.Publish()
	client.Synchronize()
	expectImages()
	expectEqual(t, "quotes", client.Get("app.bsky.feed.getQuotes", "uri", image).Text("posts.0.uri"), quote)

	alice.Delete(image)
	client.Synchronize()
	expectFields(t, client.Get(getPosts, "uris", quote).At("posts.0.embed.record.record"), map[string]string{"notFound": "true", "value": ""})
}

// The client validates every response against its lexicon.
func TestMalformedRecordsDoNotBreakAPage(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	putProfile(alice, object{
		"displayName": strings.Repeat("👩‍👩‍👧‍👦", 100), "description": strings.Repeat("x", 300), "avatar": 7, "createdAt": "yesterday",
		"website": "not a URI", "pinnedPost": object{"uri": "at://alice.test/a", "cid": "none"},
	})
	var expected []string
	for _, record := range []object{
		{"text": "NUL \x00, backslash \\, separator \u2028", "createdAt": 5},
		{"text": "", "reply": object{"parent": object{"uri": "at://\""}}},
		{"text": "the$link", "embed": object{"$type": bsky.EmbedImages, "images": []any{object{"image": "none"}}}},
		{"text": "", "embed": object{"$type": bsky.EmbedImages, "images": slices.Repeat([]any{object{"image": newBlob(), "aspectRatio": object{"width": 0}}}, 5)}},
		{"text": "", "embed": object{"$type": bsky.EmbedExternal, "external": object{"uri": "no scheme"}}},
		{"text": "", "embed": object{"$type": bsky.EmbedRecordWithMedia, "media": 1, "record": 2}},
		newQuote(alice.FormatURI(bsky.ProfilePath)),
	} {
		expected = slices.Insert(expected, 0, alice.Create(bsky.PostCollection, record))
	}
	alice.Create(bsky.PostCollection, object{"text": 1})
	putRecord(alice, alice.FormatURI(bsky.PostCollection+"/.."), object{"text": "no AT URI has this key"})
	for key, value := range map[string]string{"float": "\xa2\x61a\xfb\x40\x12\x00\x00\x00\x00\x00\x00\x64text\x61a", "truncated": "\xa2\x64text\x61a", "empty": ""} {
		alice.Commit(querytest.Write{Path: bsky.PostCollection + "/" + key, Value: []byte(value)})
	}
	alice.Create(bsky.RepostCollection, object{"subject": "none"})
	alice.Create(bsky.FollowCollection, object{"subject": "alice.test"})
	alice.Create(bsky.LikeCollection, object{"subject": querytest.NewReference(expected[0]), "createdAt": "\""})
	reservedKey := dagcbor.AppendText(dagcbor.AppendText(dagcbor.AppendMapHeader(nil, 2), "text"), "")
	reservedKey = dagcbor.AppendText(dagcbor.AppendText(reservedKey, "$link"), "not a CID")
	alice.Commit(querytest.Write{Path: bsky.PostCollection + "/reserved", Value: reservedKey})

	expectEqual(t, "feed", querytest.CollectTexts(client.As(alice).ListAll(getTimeline, "feed", 50), "post.uri"), expected)
	expectFields(t, client.Get(getProfile, "actor", alice.Handle).JSON, map[string]string{"postsCount": "7", "followsCount": "0", "description": strings.Repeat("x", 256)})
	expectEqual(t, "likes", len(client.Get(getLikes, "uri", expected[0]).Items("likes")), 1)
}

func TestPostSizeLimit(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	for excess, expectedCount := range []int{1, 0} {
		const overheadBytes = len("\xa1\x64text\x79..")
		value, err := dagcbor.Marshal(object{"text": strings.Repeat("x", bsky.MaxRecordBytes-overheadBytes+excess)})
		expectEqual(t, "error", err, nil)
		alice.Commit(querytest.Write{Path: bsky.PostCollection + "/large", Value: value})
		client.Synchronize()
		expectEqual(t, "posts", len(client.Get(getAuthorFeed, "actor", alice.Handle).Items("feed")), expectedCount)
	}
}

func TestAuthorFeedFilters(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	other, plain := createPost(bob, "other"), createPost(alice, "plain")
	selfReply, reply := alice.Create(bsky.PostCollection, newReply(plain, plain)), alice.Create(bsky.PostCollection, newReply(other, other))
	image := alice.Create(bsky.PostCollection, object{"text": "", "embed": newImages()})
	video := alice.Create(bsky.PostCollection, object{"text": "", "embed": object{"$type": bsky.EmbedVideo, "video": newBlob()}})
	alice.Create(bsky.RepostCollection, newSubject(other))
	putProfile(alice, object{"pinnedPost": querytest.NewReference(plain)})
	for filter, expected := range map[string][]string{
		"posts_with_replies":       {other, video, image, reply, selfReply, plain},
		"posts_and_replies_only":   {video, image, reply, selfReply, plain},
		"posts_no_replies":         {other, video, image, plain},
		"posts_and_author_threads": {other, video, image, selfReply, plain},
		"posts_with_media":         {video, image},
		"posts_with_video":         {video},
	} {
		expectEqual(t, filter, querytest.CollectTexts(client.ListAll(getAuthorFeed, "feed", 2, "actor", " @Alice.Test", "filter", filter), "post.uri"), expected)
	}
	pinned := client.Get(getAuthorFeed, "actor", alice.Handle, "filter", "posts_no_replies", "includePins", "true")
	expectEqual(t, "pinned", querytest.CollectTexts(pinned.Items("feed"), "post.uri"), []string{plain, other, video, image})
}

func TestThreadWithBlocksAndDeletions(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 3, 0)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	root := createPost(alice, "root")
	middle := bob.Create(bsky.PostCollection, newReply(root, root))
	leaf := alice.Create(bsky.PostCollection, newReply(middle, root))
	byHandle := strings.Replace(root, string(alice.DID), alice.Handle, 1)
	expectFields(t, client.Get(getPostThread, "uri", byHandle).At("thread"), map[string]string{"replies.0.post.uri": middle, "replies.0.replies.0.post.uri": leaf})
	expectFields(t, client.Get(getPostThread, "uri", root, "depth", "1").At("thread"), map[string]string{"replies.0.post.uri": middle, "replies.0.replies": ""})
	expectFields(t, client.Get(getPostThread, "uri", leaf, "parentHeight", "1").At("thread"), map[string]string{"parent.post.uri": middle, "parent.parent": ""})
	expectFields(t, client.Get(getAuthorFeed, "actor", alice.Handle).At("feed.0.reply"), map[string]string{"parent.uri": middle, "root.uri": root, "grandparentAuthor.handle": alice.Handle})

	block := carol.Create(bsky.BlockCollection, object{"subject": string(bob.DID)})
	alice.Delete(root)
	client.Synchronize()
	expectFields(t, client.Get(getPostThread, "uri", leaf).At("thread"), map[string]string{"parent.parent.notFound": "true"})
	expectFields(t, client.As(carol).Get(getPostThread, "uri", leaf).At("thread.parent"), map[string]string{"blocked": "true", "author.viewer.blocking": block, "post": ""})
	client.As(carol).ExpectError(400, "BlockedActor", getAuthorFeed, "actor", bob.Handle)
	client.As(bob).ExpectError(400, "BlockedByActor", getAuthorFeed, "actor", carol.Handle)
	expectEqual(t, "blocks", client.As(carol).Get("app.bsky.graph.getBlocks").Text("blocks.0.did"), string(bob.DID))
}

func TestCyclicAndLargeThreadsAreBounded(t *testing.T) {
	// Not parallel: one read needs over ten rounds of fills within cache.ReadTimeout, and would share the processors with every other test.
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	cyclic := alice.FormatURI(bsky.PostCollection + "/cyclic")
	writes := []querytest.Write{alice.NewWrite(bsky.PostCollection, newReply(cyclic, cyclic))}
	writes[0].Path = bsky.PostCollection + "/cyclic"
	for range 1001 {
		writes = append(writes, alice.NewWrite(bsky.PostCollection, newReply(cyclic, cyclic)))
	}
	alice.Commit(writes...)
	first := client.Get(getPostThread, "uri", cyclic, "depth", "1000", "parentHeight", "1000", "limit", "1000")
	second := client.Get(getPostThread, "uri", cyclic, "cursor", first.Text("cursor"))
	expectEqual(t, "page lengths", []int{len(first.Items("thread.replies")), len(second.Items("thread.replies"))}, []int{1000, 1})
	expectEqual(t, "length of the default page", len(client.Get(getPostThread, "uri", cyclic).Items("thread.replies")), 50)
	expectEqual(t, "parent", first.Text("thread.parent"), "")
}

func TestHandleChangeAndInactivePlaceholder(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	putProfile(alice, object{"displayName": "Alice"})
	createFollow(bob, alice)
	client.ExpectError(400, "HandleNotFound", resolveHandle, "handle", "renamed.test")
	client.Get(resolveHandle, "handle", "alice.test")
	alice.Handle = "renamed.test"
	alice.Publish()
	client.Synchronize()
	expectEqual(t, "DID", client.Get(resolveHandle, "handle", "renamed.test").Text("did"), string(alice.DID))
	client.ExpectError(400, "HandleNotFound", resolveHandle, "handle", "alice.test")

	alice.Active, alice.Status = false, "deactivated"
	alice.Publish()
	client.Synchronize()
	expectFields(t, client.Get(getFollows, "actor", bob.Handle).At("follows.0"), map[string]string{"did": string(alice.DID), "handle": "handle.invalid", "displayName": ""})
	client.As(alice).ExpectError(400, "AccountDeactivated", getTimeline)
}

func TestParameterLimits(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	uri := createPost(alice, "post")
	client.Get(getAuthorFeed, "actor", alice.Handle, "limit", "100")
	client.Get(getPosts, slices.Repeat([]string{"uris", uri}, 25)...)
	client.Get(getProfiles, slices.Repeat([]string{"actors", alice.Handle}, 25)...)
	for _, request := range [][]string{
		{getAuthorFeed}, {getAuthorFeed, "actor", "no handle"}, {getAuthorFeed, "actor", "did:\xff"},
		{getAuthorFeed, "actor", alice.Handle, "limit", "101"}, {getAuthorFeed, "actor", alice.Handle, "limit", "0"},
		{getAuthorFeed, "actor", alice.Handle, "cursor", "1~2~3"},
		{getPostThread, "uri", uri, "depth", "1001"}, {getPostThread, "uri", "https://example.com"}, {getLikes, "uri", uri, "cid", "\""},
		append([]string{getPosts}, slices.Repeat([]string{"uris", uri}, 26)...),
		append([]string{getProfiles}, slices.Repeat([]string{"actors", alice.Handle}, 26)...),
	} {
		client.ExpectError(400, "InvalidRequest", request[0], request[1:]...)
	}
}

func TestParametersThatTheLexiconsAllowAreAccepted(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	for _, request := range [][]string{
		{getPosts, "uris", "at://" + string(alice.DID), "uris", "at://alice.test/app.bsky.feed.post"},
		{getLikes, "uri", "at://nobody.test/app.bsky.feed.post/a"},
		{"app.bsky.actor.searchActors", "q", strings.Repeat("a", 1000)},
		append([]string{listNotifications}, slices.Repeat([]string{"reasons", "like"}, 26)...),
	} {
		client.As(alice).Get(request[0], request[1:]...)
	}
	proxied := client.WithHeader("Authorization", "Bearer "+alice.SignToken(client.DID, "app.bsky.feed.getFeedSkeleton"))
	proxied.ExpectError(400, "UnknownFeed", "app.bsky.feed.getFeed", "feed", alice.FormatURI(bsky.GeneratorCollection+"/a"))
	proxied.ExpectError(401, "BadJwtLexiconMethod", getTimeline)
}

func TestSearchTextAboveItsLimitMatchesNothing(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	putProfile(network.CreateAccount("alice"), object{"displayName": strings.Repeat("x", 700)})
	for length, expected := range map[int]int{640: 1, 641: 0} {
		expectEqual(t, "matches", len(client.Get("app.bsky.actor.searchActors", "q", strings.Repeat("x", length)).Items("actors")), expected)
	}
}
