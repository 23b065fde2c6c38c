package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestTokenOfAnAccountThatIsNotFetchedYetWaits(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, partition := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("alice"), network.Partitions[0]
	immediate := client.As(alice).WithHeader("Mumble-Min-Rev-Timeout-Ms", "0")
	immediate.ExpectError(401, "AuthenticationRequired", getTimeline)
	partition.SetAnnounced(alice.DID)
	immediate.ExpectError(503, "ServiceUnavailable", getTimeline)
	immediate.WithHeader("Mumble-Min-Rev", formatRev(alice)).ExpectError(412, "NotYet", getTimeline)
	time.AfterFunc(100*time.Millisecond, func() { partition.Apply(alice.Account) })
	client.As(alice).WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000").Get(getTimeline)
}

func TestWithheldViewerKeepsItsBlocks(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	post := createPost(bob, "blocked")
	alice.Create(bsky.BlockCollection, object{"subject": string(bob.DID)})
	alice.Withheld = true
	alice.Publish()
	client.Synchronize()
	client.As(alice).WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").ExpectError(503, "ServiceUnavailable", getPosts, "uris", post)
}

func blockNewList(blocker, owner *querytest.Account, members ...*querytest.Account) (listURI string) {
	listURI = owner.Create(bsky.ListCollection, object{"name": "list", "purpose": "app.bsky.graph.defs#modlist"})
	for _, member := range members {
		owner.Create(bsky.ListItemCollection, object{"list": listURI, "subject": string(member.DID)})
	}
	blocker.Create(bsky.ListBlockCollection, object{"subject": listURI})
	return listURI
}

func TestUnconfirmedAccountLiftsNoBlockOrGateAndIsNotAbsent(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	// The owner's records are in another network, so this view has not fetched them.
	owner := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("owner")
	subscriber, member := network.CreateAccount("subscriber"), network.CreateAccount("member")
	network.Partitions[0].SetUnconfirmed(owner.DID)
	blockNewList(subscriber, owner, member)
	root, subscriberPost := createPost(owner, "root"), createPost(subscriber, "hidden")
	reply, quote := member.Create(bsky.PostCollection, newReply(root, root)), member.Create(bsky.PostCollection, newQuote(root))
	client.Synchronize()

	client.As(subscriber).ExpectError(503, "ServiceUnavailable", getPosts, "uris", quote)
	client.As(subscriber).Get("app.bsky.graph.getListBlocks")
	expectEqual(t, "posts of a possible blocker", len(client.As(member).Get(getPosts, "uris", subscriberPost).Items("posts")), 0)
	expectEqual(t, "blockedBy", client.As(member).Get(getProfile, "actor", subscriber.Handle).Text("viewer.blockedBy"), "")
	expectIncompleteThread(t, client, reply)
	client.ExpectError(503, "ServiceUnavailable", "app.bsky.feed.getFeedGenerators", "feeds", owner.FormatURI(bsky.GeneratorCollection+"/a"))
	feed := client.Get(getAuthorFeed, "actor", member.Handle)
	expectFields(t, feed.JSON, map[string]string{"feed.0.post.uri": quote, "feed.0.post.embed": "", "feed.1.post.uri": reply, "feed.1.reply": ""})
	expectEqual(t, "Mumble-Incomplete", feed.Header.Get("Mumble-Incomplete"), "records")
}

func TestListOfAWithheldOwnerStillBlocks(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	owner, subscriber, member := network.CreateAccount("owner"), network.CreateAccount("subscriber"), network.CreateAccount("member")
	blockNewList(subscriber, owner, member)
	post := createPost(member, "blocked")
	for expectedCount, isActive := range []bool{true, false} {
		owner.Withheld, owner.Active, owner.SyncState = isActive, isActive, viewstate.AwaitingHost
		owner.Publish()
		client.Synchronize()
		expectEqual(t, "number of posts", len(client.As(subscriber).Get(getPosts, "uris", post).Items("posts")), expectedCount)
	}
}

func TestListOfAnUnknownOwnerStillMutes(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	owner, viewer, member := network.CreateAccount("owner"), network.CreateAccount("viewer"), network.CreateAccount("member")
	list := blockNewList(owner, owner, member)
	owner.Withheld, owner.SyncState = true, viewstate.AwaitingHost
	owner.Publish()
	client = client.As(viewer)
	expectFields(t, client.Get(getProfile, "actor", member.Handle, "mutedList", list).JSON, map[string]string{"viewer.muted": "true", "viewer.mutedByList": ""})

	unconfirmed := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("unconfirmed")
	network.Partitions[0].SetUnconfirmed(unconfirmed.DID)
	unconfirmedList := blockNewList(unconfirmed, unconfirmed, member)
	expectEqual(t, "profile", client.Get(getProfile, "actor", member.Handle, "mutedList", unconfirmedList).Header.Get("Mumble-Incomplete"), "records")
	expectEqual(t, "muted lists", client.Get("app.bsky.graph.getListMutes", "mutedList", unconfirmedList).Header.Get("Mumble-Incomplete"), "records")
}

func TestStoredListOfAnUnconfirmedOwnerMutesWithoutFailingReads(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	owner, viewer, blocker, member := network.CreateAccount("owner"), network.CreateAccount("viewer"), network.CreateAccount("blocker"), network.CreateAccount("member")
	list := blockNewList(blocker, owner, member)
	network.Partitions[0].SetUnconfirmed(owner.DID)
	profile := client.As(viewer).Get(getProfile, "actor", member.Handle, "mutedList", list)
	expectFields(t, profile.JSON, map[string]string{"viewer.muted": "true", "viewer.mutedByList": ""})
	expectEqual(t, "profile", profile.Header.Get("Mumble-Incomplete"), "records")
	expectEqual(t, "blocked lists", client.As(blocker).Get("app.bsky.graph.getListBlocks").Header.Get("Mumble-Incomplete"), "records")
}

func TestExtendedBatchCoversEveryKeyAndOmitsWithheldAccounts(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	params := []string{"uris", createPost(bob, "withheld"), "moreKeys", ""}
	bob.Withheld = true
	bob.Publish()
	client.Synchronize()
	expectFields(t, client.Get(getPosts, params...).JSON, map[string]string{"posts": "[]", "keyCount": "1"})
	for range 99 {
		params = append(params, "moreKeys", createPost(alice, "post"))
	}
	client.Synchronize()
	response := client.Get(getPosts, params...)
	expectEqual(t, "posts and keyCount", fmt.Sprint(len(response.Items("posts")), " ", response.Text("keyCount")), "99 100")
	client.ExpectError(400, "InvalidRequest", getPosts, append(params, "moreKeys", params[1])...)
}

func TestMinRevOfALostWriteIsNotMet(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	kept := formatRev(alice)
	createPost(alice, "lost")
	lost := formatRev(alice)
	alice.Epoch, alice.LostRevs = cid.SumCBOR([]byte("migration")), viewstate.NewRevSet(viewstate.RevRange{First: alice.Rev, Last: alice.Rev})
	alice.Commit()
	client.WithHeader("Mumble-Min-Rev", kept).WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000").Get(getAuthorFeed, "actor", alice.Handle)
	client.WithHeader("Mumble-Min-Rev", lost).WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").ExpectError(412, "NotYet", getAuthorFeed, "actor", alice.Handle)
}

// expectIncompleteThread expects the thread of uri to have that post, and no other.
func expectIncompleteThread(t *testing.T, client querytest.Client, uri string) {
	t.Helper()
	thread := client.Get(getPostThread, "uri", uri)
	expectFields(t, thread.JSON, map[string]string{"thread.post.uri": uri, "thread.parent": "", "thread.replies.0": ""})
	expectEqual(t, "Mumble-Incomplete has records", slices.Contains(strings.Split(thread.Header.Get("Mumble-Incomplete"), ", "), "records"), true)
}

func TestThreadIsIncompleteWhileItsGateNeedsTheFollowsOfAWithheldAuthor(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	putThreadgate(alice, root, object{"$type": bsky.ThreadgateCollection + "#followingRule"})
	reply := bob.Create(bsky.PostCollection, newReply(root, root))
	bob.Create(bsky.PostCollection, newReply(reply, root))
	alice.Withheld, alice.SyncState = true, viewstate.AwaitingHost
	alice.Publish()
	client.Synchronize()
	expectIncompleteThread(t, client, reply)
}

func TestListThatOmitsAPossibleBlockerIsIncomplete(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	owner := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("owner")
	subscriber, viewer := network.CreateAccount("subscriber"), network.CreateAccount("viewer")
	network.Partitions[0].SetUnconfirmed(owner.DID)
	blockNewList(subscriber, owner)
	post := createPost(viewer, "post")
	subscriber.Create(bsky.LikeCollection, newSubject(post))
	createFollow(subscriber, viewer)
	client.Synchronize()
	for method, params := range map[string][]string{getFollowers: {"actor", viewer.Handle}, getLikes: {"uri", post}, notificationsMethod: nil} {
		expectEqual(t, "Mumble-Incomplete of "+method, client.As(viewer).Get(method, params...).Header.Get("Mumble-Incomplete"), "records")
	}
}

func TestListThatOmitsAnUnconfirmedAccountIsIncomplete(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	unconfirmed, viewer := network.CreateAccount("unconfirmed"), network.CreateAccount("viewer")
	post := createPost(viewer, "post")
	unconfirmed.Create(bsky.LikeCollection, newSubject(post))
	unconfirmed.Create(bsky.RepostCollection, newSubject(post))
	createFollow(unconfirmed, viewer)
	network.Partitions[0].SetUnconfirmed(unconfirmed.DID)
	createFollow(viewer, unconfirmed)
	client = client.As(viewer).WithHeader("Mumble-Min-Rev", formatRev(viewer)).WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000")
	for method, params := range map[string][]string{
		getFollowers: {"actor", viewer.Handle}, getLikes: {"uri", post}, "app.bsky.feed.getRepostedBy": {"uri", post}, getTimeline: nil, notificationsMethod: nil,
	} {
		expectEqual(t, "Mumble-Incomplete of "+method, client.Get(method, params...).Header.Get("Mumble-Incomplete"), "records")
	}
}

func TestTimelineIsIncompleteWithoutTheEntriesOfAnUnknownAccount(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	unfetched := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("unfetched")
	network.Partitions[0].SetUnconfirmed(unfetched.DID)
	withheld, known := network.CreateAccount("withheld"), network.CreateAccount("known")
	withheld.Withheld = true
	withheld.Publish()
	for index, followed := range []*querytest.Account{unfetched, withheld, known} {
		viewer := network.CreateAccount(fmt.Sprint("viewer", index))
		createFollow(viewer, followed)
		response := client.As(viewer).WithHeader("Mumble-Min-Rev", formatRev(viewer)).WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000").Get(getTimeline)
		expectEqual(t, "the timeline is incomplete without "+followed.Handle, response.Header.Get("Mumble-Incomplete") == "records", followed != known)
	}
}

func TestInboundListsAreIncompleteWhileAnAccountWithoutEntriesIsUnknown(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	unfetched := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("unfetched")
	viewer, moving := network.CreateAccount("viewer"), network.CreateAccount("moving")
	post, list := createPost(viewer, "post"), blockNewList(unfetched, viewer, moving)
	createFollow(moving, viewer)
	moving.Create(bsky.PostCollection, newReply(post, post))
	expectHeader := func(state, expected string) {
		t.Helper()
		moving.Commit() // The feed reports the unconfirmed set no later than this change.
		client.Synchronize()
		for method, params := range map[string][]string{
			getFollowers: {"actor", viewer.Handle}, getLikes: {"uri", post}, "app.bsky.feed.getRepostedBy": {"uri", post}, "app.bsky.feed.getQuotes": {"uri", post},
			getPostThread: {"uri", post, "depth", "1"}, "app.bsky.unspecced.getPostThreadV2": {"anchor", post}, notificationsMethod: nil,
			"app.bsky.feed.searchPosts": {"q", "reply"}, "app.bsky.feed.getListFeed": {"list", list},
		} {
			expectEqual(t, method+" with an account that is "+state, client.As(viewer).Get(method, params...).Header.Get("Mumble-Incomplete"), expected)
		}
		expectEqual(t, "author feed", client.As(viewer).Get(getAuthorFeed, "actor", viewer.Handle).Header.Get("Mumble-Incomplete"), strings.Replace(expected, "records", "totals", 1))
	}
	moving.Partition.SetUnconfirmed(unfetched.DID)
	expectHeader("unfetched", "records")
	moving.Partition.SetUnconfirmed()
	expectHeader("confirmed", "")
	moving.Withheld, moving.SyncState = true, viewstate.AwaitingHost
	expectHeader("withheld", "records")
	moving.Withheld, moving.SyncState = false, viewstate.Synchronized
	expectHeader("synchronized", "")
}

func TestBacklinksOfARepositoryWithoutARevisionAreNotFound(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	author := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("author")
	post := createPost(author, "post")
	reads := [][]string{{getLikes, "uri", post}, {"app.bsky.feed.getRepostedBy", "uri", post}, {"app.bsky.feed.getQuotes", "uri", post}, {"app.bsky.feed.getQuotes", "uri", post, "sort", "top"}}
	for _, read := range reads {
		client.ExpectError(400, "NotFound", read[0], read[1:]...)
	}
	network.Partitions[0].Apply(author.Account)
	client.Synchronize()
	for _, read := range reads {
		expectEqual(t, "Mumble-Repo-Rev of "+read[0], client.Get(read[0], read[1:]...).Header.Get("Mumble-Repo-Rev"), formatRev(author))
	}
}

func TestAccountThatIsInactiveInANewEpochIsNotUnavailable(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	alice.Active, alice.Status, alice.SyncState, alice.Withheld = false, "deactivated", viewstate.AwaitingHost, true
	alice.Publish()
	client.Synchronize()
	client.As(alice).WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").ExpectError(400, "AccountDeactivated", getTimeline)
	status := client.Get("social.mumble.view.getRepoStatus", "did", string(alice.DID))
	expectFields(t, status.JSON, map[string]string{"active": "false", "status": "deactivated", "syncState": "awaitingHost", "rev": ""})
}

func TestAccountThatIsInactiveWithoutAReasonIsNotUnknown(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	alice.Active, alice.SyncState, alice.Withheld = false, viewstate.AwaitingHost, true
	alice.Publish()
	client.Synchronize()
	client = client.WithHeader("Mumble-Min-Rev-Timeout-Ms", "0")
	client.ExpectError(400, "InvalidRequest", getAuthorFeed, "actor", string(alice.DID))
	client.As(alice).ExpectError(400, "InvalidRequest", getTimeline)
	client.ExpectError(400, "RepoNotFound", "social.mumble.view.listRecords", "did", string(alice.DID))
	expectEqual(t, "Mumble-Incomplete", client.Get("app.bsky.graph.getFollowers", "actor", bob.Handle).Header.Get("Mumble-Incomplete"), "")
}

func TestReadsThatAnUnfetchedAccountCanAffectAreIncomplete(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	unfetched, alice := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("unfetched"), network.CreateAccount("alice")
	network.Partitions[0].SetUnconfirmed(unfetched.DID)
	createFollow(alice, unfetched)
	post := createPost(alice, "post")
	pack := alice.Create(bsky.StarterPackCollection, object{"name": "pack", "list": unfetched.FormatURI(bsky.ListCollection + "/a")})
	client.Synchronize()
	for _, read := range []struct{ nsid, name, value, expected string }{
		{"app.bsky.graph.getKnownFollowers", "actor", alice.Handle, "records"},
		{"app.bsky.graph.getFollows", "actor", alice.Handle, "records"},
		{"app.bsky.graph.getStarterPack", "starterPack", pack, "records"},
		{getProfile, "actor", alice.Handle, "totals"},
		{getPosts, "uris", post, "totals"},
	} {
		expectEqual(t, "Mumble-Incomplete of "+read.nsid, client.As(alice).Get(read.nsid, read.name, read.value).Header.Get("Mumble-Incomplete"), read.expected)
	}
}

func TestDeletedAccountDoesNotKeepAReusedHandle(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"alice", "bob"}, {"bob", "alice"}} { // Either DID can be the higher one.
		network, client := startNode(t, 1, 0)
		deleted, successor := network.CreateAccount(names[0]), network.CreateAccount(names[1])
		deleted.Active, deleted.Status, successor.Handle = false, "deleted", ""
		deleted.Publish()
		successor.Publish()
		client.Synchronize()
		waiting := client.WithHeader("Mumble-Min-Rev", formatRev(successor)).WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000")
		successor.Handle = deleted.Handle
		time.AfterFunc(100*time.Millisecond, func() { successor.Publish() })
		expectEqual(t, "did", waiting.Get(getProfile, "actor", deleted.Handle).Text("did"), string(successor.DID))
	}
}

func TestWithheldKeysMarkOnlyTheirListsAndCounts(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	liked, other := createPost(alice, "liked"), createPost(bob, "other")
	indexes := bsky.Indexes()
	network.Partitions[0].WithheldKeys.Store(viewstate.NewKeySet([]uint64{
		viewstate.HashList(indexes[bsky.IndexLikes].Name, liked), viewstate.HashList(indexes[bsky.IndexFollows].Name, string(alice.DID)),
	}))
	alice.Commit()
	client.Synchronize()
	for _, read := range []struct{ nsid, name, value, expected string }{
		{getLikes, "uri", liked, "records"}, {getLikes, "uri", other, ""}, {"app.bsky.feed.getRepostedBy", "uri", liked, ""},
		{getPosts, "uris", liked, "totals"}, {getPosts, "uris", other, ""}, {getPostThread, "uri", other, ""},
		{getFollowers, "actor", alice.Handle, "records"}, {getFollowers, "actor", bob.Handle, ""},
		{"app.bsky.graph.getKnownFollowers", "actor", alice.Handle, "records"},
		{getProfile, "actor", alice.Handle, "totals"}, {getProfile, "actor", bob.Handle, ""},
		{"app.bsky.feed.searchPosts", "q", "other", "records"},
	} {
		expectEqual(t, read.nsid+" of "+read.value, client.As(bob).Get(read.nsid, read.name, read.value).Header.Get("Mumble-Incomplete"), read.expected)
	}
}

func TestAccountThatWasNeverFetchedFailsNoOtherRead(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	unfetched := querytest.NewNetwork(t, 1, bsky.Indexes()).CreateAccount("unfetched")
	subscriber, alice := network.CreateAccount("subscriber"), network.CreateAccount("alice")
	network.Partitions[0].WithheldKeys.Store(viewstate.NewKeySet(nil))
	network.Partitions[0].SetUnconfirmed(unfetched.DID)
	blockNewList(subscriber, unfetched)
	createFollow(subscriber, alice)
	lost, post := createPost(unfetched, "lost"), createPost(subscriber, "post")
	reply := alice.Create(bsky.PostCollection, newReply(lost, lost))
	client.Synchronize()
	expectIncompleteThread(t, client, reply)
	for name, response := range map[string]querytest.Response{
		"profiles": client.Get("app.bsky.actor.getProfiles", "actors", string(alice.DID), "actors", string(unfetched.DID)),
		"posts":    client.As(alice).Get(getPosts, "uris", post, "uris", lost),
		"feed":     client.As(subscriber).Get(getAuthorFeed, "actor", alice.Handle),
	} {
		expectEqual(t, name, fmt.Sprint(len(response.Items(name)), " ", response.Header.Get("Mumble-Incomplete")), "1 records")
	}
	expectEqual(t, "an unrelated list", client.Get(getFollowers, "actor", alice.Handle).Header.Get("Mumble-Incomplete"), "")
}
