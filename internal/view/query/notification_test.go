package query_test

import (
	"maps"
	"net/http"
	"strconv"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

const (
	listNotifications = "app.bsky.notification.listNotifications"
	getUnreadCount    = "app.bsky.notification.getUnreadCount"
)

func TestNotifications(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 3, 0)
	alice, bob, blocked := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("blocked")
	uri := createPost(alice, "post")
	alice.Create(bsky.LikeCollection, newSubject(uri))
	alice.Create(bsky.BlockCollection, object{"subject": string(blocked.DID)})
	blocked.Create(bsky.LikeCollection, newSubject(uri))
	createFollow(bob, alice)
	like := bob.Create(bsky.LikeCollection, newSubject(uri))
	bob.Create(bsky.RepostCollection, newSubject(uri))
	bob.Create(bsky.PostCollection, newReply(uri, uri))
	bob.Create(bsky.PostCollection, newQuote(uri))
	mention := object{"$type": "app.bsky.richtext.facet#mention", "did": string(alice.DID)}
	bob.Create(bsky.PostCollection, object{"text": "@alice.test", "facets": []any{object{"features": []any{mention}}}})

	client = client.As(alice)
	all := client.ListAll(listNotifications, "notifications", 2)
	expectEqual(t, "reasons", querytest.CollectTexts(all, "reason"), []string{"mention", "quote", "reply", "repost", "like", "follow"})
	expectEqual(t, "subjects", querytest.CollectTexts(all, "reasonSubject"), []string{"", uri, uri, uri, uri, ""})
	expectEqual(t, "unread", client.Get(getUnreadCount).Text("count"), "6")
	seenAt := all[2].Text("indexedAt")
	expectEqual(t, "unread after seenAt", client.Get(getUnreadCount, "seenAt", seenAt).Text("count"), "2")
	filtered := client.Get(listNotifications, "seenAt", seenAt, "reasons", "quote", "reasons", "reply")
	expectEqual(t, "isRead", querytest.CollectTexts(filtered.Items("notifications"), "isRead"), []string{"false", "true"})

	bob.Delete(like)
	client.Synchronize()
	expectEqual(t, "unread after a deletion", client.Get(getUnreadCount).Text("count"), "5")
	client.ExpectError(http.StatusBadRequest, "InvalidRequest", getUnreadCount, "seenAt", "today")
}

func TestNotificationOutsideTheSeenSetIsUnread(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	var delayed querytest.Write
	for index := range 120 {
		if bob.Create(bsky.PostCollection, newReply(root, root)); index == 115 {
			delayed = bob.NewWrite(bsky.PostCollection, newReply(root, root))
		}
	}
	client = client.As(alice)
	page := client.Get(listNotifications, "limit", "1", "includeSeenSet", "true")
	state := []string{"seenAt", page.Text("notifications.0.indexedAt"), "seenSet", page.Text("seenSet")}
	expectEqual(t, "unread", client.Get(getUnreadCount, state...).Text("count"), "0")
	bob.Commit(delayed)
	client.Synchronize()
	expectEqual(t, "unread with a delayed reply", client.Get(getUnreadCount, state...).Text("count"), "1")
	for _, notification := range client.ListAll(listNotifications, "notifications", 100, state...) {
		expectEqual(t, "isRead", notification.Text("isRead") == "true", notification.Text("uri") != bob.FormatURI(delayed.Path))
	}
	expectEqual(t, "stored set", client.Get(listNotifications, append(state, "includeSeenSet", "stored")...).Text("seenSet"), page.Text("seenSet"))
	grouped, _ := client.TrySend("app.bsky.notification.getGroupedNotifications", querytest.NewParams(state...)) // The catalog lacks its lexicon.
	expectFields(t, grouped.JSON, map[string]string{"groups.3.isRead": "true", "groups.4.isRead": "false"})
}

func TestReactionsToAnyExistingPostNotifyOnce(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	oldest := createPost(alice, "oldest")
	for range 300 {
		createPost(alice, "newer")
	}
	like, repost := bob.Create(bsky.LikeCollection, newSubject(oldest)), bob.Create(bsky.RepostCollection, newSubject(oldest))
	duplicate, quote := bob.Create(bsky.LikeCollection, newSubject(oldest)), bob.Create(bsky.PostCollection, newQuote(oldest))
	bob.Create(bsky.LikeCollection, newSubject(alice.FormatURI(bsky.PostCollection+"/absent")))
	expectNotifications(client.As(alice), quote, repost, like)
	bob.Delete(like)
	expectNotifications(client.As(alice), quote, duplicate, repost)
	alice.Delete(oldest)
	expectNotifications(client.As(alice), quote)
}

func expectNotifications(client querytest.Client, expected ...string) {
	client.T.Helper()
	client.Synchronize()
	expectEqual(client.T, "notifications", querytest.CollectTexts(client.ListAll(listNotifications, "notifications", 2), "uri"), expected)
	expectEqual(client.T, "unread count", client.Get(getUnreadCount).Text("count"), strconv.Itoa(len(expected)))
}

func TestNestedReplyNotifiesTheAuthorOfTheRoot(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	root, otherRoot := createPost(alice, "root"), createPost(bob, "other root")
	direct := bob.Create(bsky.PostCollection, newReply(root, root))
	nested := carol.Create(bsky.PostCollection, newReply(direct, root))
	misattributed := carol.Create(bsky.PostCollection, newReply(otherRoot, root))
	expectNotifications(client.As(alice), nested, direct)
	expectNotifications(client.As(bob), misattributed, nested)
	expectFields(t, client.As(alice).Get(listNotifications).At("notifications.0"), map[string]string{"reason": "reply", "reasonSubject": root})
	expectEqual(t, "subject for the parent's author", client.As(bob).Get(listNotifications).Text("notifications.1.reasonSubject"), direct)

	gate := putGate(alice, bsky.ThreadgateCollection, root, object{"hiddenReplies": []any{direct}})
	expectNotifications(client.As(alice))
	alice.Delete(gate)
	alice.Create(bsky.BlockCollection, object{"subject": string(bob.DID)})
	expectNotifications(client.As(alice))
}

func TestUnreadCountThatReachesALimitIsMarkedAndContinues(t *testing.T) {
	for name, test := range map[string]struct {
		replyCount     int
		isBlocked      bool
		expectedCounts []string
	}{
		"unread items": {1000, false, []string{"1000", "1"}},
		"hidden items": {2000, true, []string{"0", "1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 1, 0)
			alice, carol := network.CreateAccount("alice"), network.CreateAccount("carol")
			root := createPost(alice, "root")
			if test.isBlocked {
				alice.Create(bsky.BlockCollection, object{"subject": string(carol.DID)})
			}
			createReplies(network.CreateAccount("bob"), root, root, 1)
			createReplies(carol, root, root, test.replyCount)
			client.Synchronize()
			first := client.As(alice).Get(getUnreadCount)
			second := client.As(alice).Get(getUnreadCount, "cursor", first.Text("cursor"))
			expectEqual(t, "counts", []string{first.Text("count"), second.Text("count")}, test.expectedCounts)
			expectEqual(t, "Mumble-Incomplete", []string{first.Header.Get("Mumble-Incomplete"), second.Header.Get("Mumble-Incomplete")}, []string{"totals", ""})
			expectEqual(t, "last cursor", second.Text("cursor"), "")
		})
	}
}

func TestSearchAndSuggestions(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, alina, bob, silent := network.CreateAccount("alice"), network.CreateAccount("alina"), network.CreateAccount("bob"), network.CreateAccount("silent")
	putProfile(bob, object{"displayName": "Robert Alimentary"})
	putProfile(silent, object{"displayName": "Émile Roberts"})
	for _, author := range []*querytest.Account{alice, alina, bob} {
		createPost(author, "post")
	}
	createFollow(silent, alice)
	for text, expected := range map[string][]string{
		"@Alice.Test": {"alice.test"}, "silent": {"silent.test"}, "ali": {"alice.test", "bob.test", "alina.test"}, string(bob.DID): {"bob.test"},
		"robert": {"bob.test", "silent.test"}, "roberts": {"silent.test"}, "ROB ém": {"silent.test"}, "nobody": nil, "": nil,
	} {
		expectEqual(t, "results for "+text, querytest.CollectTexts(client.ListAll("app.bsky.actor.searchActors", "actors", 3, "q", text), "handle"), expected)
	}
	expectEqual(t, "typeahead", client.Get("app.bsky.actor.searchActorsTypeahead", "q", "bo").Text("actors.0.handle"), "bob.test")

	listSuggestions := func(viewer *querytest.Account) []string {
		return querytest.CollectTexts(client.As(viewer).Get("app.bsky.actor.getSuggestions").Items("actors"), "handle")
	}
	expectEqual(t, "most followed first", listSuggestions(bob), []string{"alice.test", "alina.test"})
	expectEqual(t, "followed accounts omitted", listSuggestions(silent), []string{"bob.test", "alina.test"})
}

func TestLikesByActorAndByVersion(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	first, second := createPost(alice, "first"), createPost(alice, "second")
	bob.Create(bsky.LikeCollection, newSubject(first))
	bob.Create(bsky.LikeCollection, newSubject(second))
	const getActorLikes = "app.bsky.feed.getActorLikes"
	expectEqual(t, "liked posts", querytest.CollectTexts(client.As(bob).ListAll(getActorLikes, "feed", 1, "actor", bob.Handle), "post.uri"), []string{second, first})
	client.As(alice).ExpectError(http.StatusBadRequest, "InvalidRequest", getActorLikes, "actor", bob.Handle)
	for uri, expectedCount := range map[string]int{first: 1, second: 0} {
		likes := client.Get(getLikes, "uri", first, "cid", querytest.NewReference(uri)["cid"].(string)).Items("likes")
		expectEqual(t, "likes of one version", len(likes), expectedCount)
	}
}

func TestPostWithADetachedQuoteNotifiesForItsNextReason(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	quoted, root := createPost(alice, "quoted"), createPost(alice, "root")
	direct := bob.Create(bsky.PostCollection, newReply(root, root))
	createQuote := func(fields object) string {
		record := newQuote(quoted)
		maps.Copy(record, fields)
		return bob.Create(bsky.PostCollection, record)
	}
	mention := createQuote(object{"facets": newFacets("mention", "did", string(alice.DID))})
	nested := createQuote(newReply(direct, root))
	otherMention := createQuote(object{"facets": newFacets("mention", "did", string(bob.DID))})
	expectNotifications(client.As(alice), otherMention, nested, mention, direct)
	expectFields(t, client.As(alice).Get(listNotifications).At("notifications.2"), map[string]string{"reason": "quote"})

	putGate(alice, bsky.PostgateCollection, quoted, object{"detachedEmbeddingUris": []any{mention, nested, otherMention}})
	expectNotifications(client.As(alice), nested, mention, direct)
	expectFields(t, client.As(alice).Get(listNotifications).At("notifications"), map[string]string{"0.reason": "reply", "0.reasonSubject": root, "1.reason": "mention"})
	expectEqual(t, "the mentions", querytest.CollectTexts(client.As(alice).Get(listNotifications, "reasons", "mention").Items("notifications"), "uri"), []string{mention})
}
