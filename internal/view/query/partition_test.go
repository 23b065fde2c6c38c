package query_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

func createAccountInOtherPartition(network *querytest.Network, other *querytest.Account) *querytest.Account {
	for index := 0; ; index++ {
		if account := network.CreateAccount(fmt.Sprint("user", index)); account.Partition != other.Partition {
			return account
		}
	}
}

func TestReadThatNeedsAFailedPartitionIsRefused(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	bob := createAccountInOtherPartition(network, alice)
	cachedURI, uncachedURI, ownURI := createPost(bob, "cached"), createPost(bob, "uncached"), createPost(alice, "own")
	bob.Create(bsky.BlockCollection, object{"subject": string(alice.DID)})
	client.Get(getPosts, "uris", cachedURI)
	bob.Partition.SetFailure(errors.New("connection refused by 10.0.0.1"))

	for _, read := range [][]string{
		{getPosts, "uris", ownURI, "uris", uncachedURI}, {getLikes, "uri", ownURI}, {getFollowers, "actor", alice.Handle}, {listNotifications},
		{getPosts, "uris", cachedURI}, // Its author may block the viewer.
	} {
		refusal := client.As(alice).ExpectError(http.StatusServiceUnavailable, "ServiceUnavailable", read[0], read[1:]...)
		expectEqual(t, "message", refusal.Text("message"), fmt.Sprintf("this read needs the partition of slots %s, which is unavailable", bob.Partition.Slots()))
		expectEqual(t, "Retry-After", refusal.Header.Get("Retry-After"), "1")
	}
	client.ExpectError(http.StatusServiceUnavailable, "ServiceUnavailable", resolveHandle, "handle", bob.Handle)
	client.Get(getPosts, "uris", cachedURI)
	client.Get(listRecords, "did", string(alice.DID))

	bob.Partition.SetFailure(nil)
	waitForStatus(t, client, http.StatusOK, getPosts, "uris", uncachedURI)
	waitForStatus(t, client, http.StatusOK, resolveHandle, "handle", bob.Handle)
}

func TestCountsThatNeedAFailedPartitionAreOmitted(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	bob, post := createAccountInOtherPartition(network, alice), createPost(alice, "post")
	like := alice.Create(bsky.LikeCollection, newSubject(post))
	bob.Create(bsky.LikeCollection, newSubject(post))
	reply := bob.Create(bsky.PostCollection, newReply(post, post))
	createFollow(bob, alice)
	bob.Partition.SetFailure(errors.New("connection refused"))

	client = client.As(alice)
	timeline, thread, profile := client.Get(getTimeline), client.Get(getPostThread, "uri", post, "depth", "0"), client.Get(getProfile, "actor", alice.Handle)
	expectFields(t, timeline.At("feed.0.post"), map[string]string{"uri": post, "viewer.like": like, "likeCount": "", "replyCount": "", "repostCount": "", "quoteCount": ""})
	expectFields(t, thread.At("thread"), map[string]string{"post.uri": post, "replies": ""})
	expectFields(t, profile.JSON, map[string]string{"postsCount": "1", "followersCount": ""})
	for _, response := range []querytest.Response{timeline, thread, profile} {
		expectEqual(t, "Mumble-Incomplete", response.Header.Get("Mumble-Incomplete"), "counts")
	}

	bob.Partition.SetFailure(nil)
	daemontest.WaitUntil(t, "the responses are complete", func() error {
		thread, profile = client.Send(getPostThread, "uri", post), client.Send(getProfile, "actor", alice.Handle)
		if thread.Status != http.StatusOK || thread.Header.Get("Mumble-Incomplete")+profile.Header.Get("Mumble-Incomplete") != "" {
			return errors.New("a response is incomplete")
		}
		return nil
	})
	expectFields(t, thread.At("thread"), map[string]string{"post.likeCount": "2", "replies.0.post.uri": reply})
	expectEqual(t, "followersCount", profile.Text("followersCount"), "1")
}

// startNodeWithPartialPost returns a post of alice whose reply is in the failed partition of bob. Both accounts are cached.
func startNodeWithPartialPost(t *testing.T) (client querytest.Client, alice, bob *querytest.Account, post string) {
	network, client := startNode(t, 2, 0)
	alice = network.CreateAccount("alice")
	bob, post = createAccountInOtherPartition(network, alice), createPost(alice, "post")
	bob.Create(bsky.PostCollection, newReply(post, post))
	client.WithHeader("Mumble-Min-Rev", formatRev(alice)+","+formatRev(bob)).Get(getRepoStatus, "did", string(bob.DID))
	bob.Partition.SetFailure(errors.New("connection reset"))
	return client, alice, bob, post
}

func expectRefusals(t *testing.T, client querytest.Client, reads ...[]string) {
	t.Helper()
	for _, read := range reads {
		if response := client.Send(read[0], read[1:]...); response.Status != http.StatusServiceUnavailable {
			t.Errorf("%v: status %d, expected 503", read, response.Status)
		}
	}
}

func TestReadWithAMinimumIsCompleteOrRefused(t *testing.T) {
	t.Parallel()
	client, alice, bob, post := startNodeWithPartialPost(t)
	position := client.Get(getPosts, "uris", post).Header.Get("Mumble-Position")
	for _, header := range [][2]string{{"Mumble-Min-Rev", formatRev(bob)}, {"Mumble-Min-Rev", formatRev(alice)}, {"Mumble-Min-Position", position}} {
		expectRefusals(t, client.As(alice).WithHeader(header[0], header[1]),
			[]string{getPostThread, "uri", post}, []string{getPosts, "uris", post}, []string{getTimeline}, []string{getProfile, "actor", string(alice.DID)})
	}
}

// A proxy may remove Mumble-Incomplete, and no thread format can say that replies are missing.
func TestThreadNeverLacksTheRepliesOfAFailedPartition(t *testing.T) {
	t.Parallel()
	client, alice, _, post := startNodeWithPartialPost(t)
	cursor := fmt.Sprintf("%d~%s~app.bsky.feed.post/a", int64(1)<<60, alice.DID)
	expectRefusals(t, client,
		[]string{getPostThread, "uri", post}, []string{getPostThread, "uri", post, "cursor", cursor},
		[]string{getPostThreadV2, "anchor", post}, []string{getPostThreadV2, "anchor", post, "cursor", cursor})
}

func TestSearchDoesNotOmitAHandleOfAFailedPartition(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	bob := network.CreateAccount("bobwithalongname")
	// This query loads the same lists, but not the handle.
	client.Get("app.bsky.actor.searchActors", "q", "bobwithalongname x")
	bob.Partition.SetFailure(errors.New("connection reset"))
	expectRefusals(t, client, []string{"app.bsky.actor.searchActors", "q", bob.Handle})
}

func TestFeedResetKeepsTheCellsOfOtherPartitions(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	bob, post := createAccountInOtherPartition(network, alice), createPost(alice, "post")
	client.Get(getAuthorFeed, "actor", string(alice.DID))
	client.Synchronize()
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		if slices.ContainsFunc(queries, func(q viewstate.Query) bool {
			return q.Kind == viewstate.QueryList || (q.Kind == viewstate.QueryAccount && q.DID == alice.DID)
		}) {
			t.Errorf("queries = %+v, expected the account and its feed to stay cached", queries)
		}
	}})
	bob.Partition.SetFeedPaused(true)
	bob.Create(bsky.LikeCollection, newSubject(post))
	bob.Partition.ResetFeed()
	client.Synchronize()
	expectEqual(t, "likeCount", client.Get(getAuthorFeed, "actor", string(alice.DID)).Text("feed.0.post.likeCount"), "1")
}

// One partition has answered, and its feed is reset while the batch waits for the other.
func TestFillFromBeforeAFeedResetIsDiscarded(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	bob, post := createAccountInOtherPartition(network, alice), createPost(alice, "post")
	client.Get(getRepoStatus, "did", string(bob.DID))
	answered := make(chan struct{})
	signalAnswer := sync.OnceFunc(func() { close(answered) })
	bob.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { signalAnswer() }})
	resetFeed := sync.OnceFunc(func() {
		<-answered
		bob.Partition.SetFeedPaused(true)
		if _, err := client.TrySend(listRecords, querytest.NewParams("did", string(bob.DID))); err != nil {
			t.Error(err)
		}
		bob.Create(bsky.LikeCollection, newSubject(post))
		bob.Partition.ResetFeed()
		if _, err := client.WithHeader("Mumble-Min-Rev", formatRev(bob)).TrySend(listRecords, querytest.NewParams("did", string(bob.DID))); err != nil {
			t.Error(err)
		}
	})
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { resetFeed() }})
	expectEqual(t, "likeCount", client.Get(getPosts, "uris", post).Text("posts.0.likeCount"), "1")
}

func TestPositionTokenKeepsReadsFromGoingBackwards(t *testing.T) {
	t.Parallel()
	network, lagging := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	post := createPost(alice, "deleted")
	lagging.Get(getPosts, "uris", post)
	alice.Partition.SetFeedPaused(true)
	alice.Delete(post)
	// A new node starts at the partition's current state.
	token := startNodeWith(t, network, query.Config{}).ExpectError(400, "NotFound", getPostThread, "uri", post).Header.Get("Mumble-Position")
	expectEqual(t, "posts without the token", len(lagging.Get(getPosts, "uris", post).Items("posts")), 1)

	monotonic := lagging.WithHeader("Mumble-Min-Position", token)
	refusal := monotonic.WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").ExpectError(http.StatusPreconditionFailed, "NotYet", getPosts, "uris", post)
	expectEqual(t, "token of the refusal", refusal.Header.Get("Mumble-Position"), "")
	alice.Partition.SetFeedPaused(false)
	monotonic = monotonic.WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000")
	expectEqual(t, "posts with the token", len(monotonic.Get(getPosts, "uris", post).Items("posts")), 0)

	alice.Partition.ResetFeed()
	lagging.Synchronize()
	if monotonic.Get(getPosts, "uris", post).Header.Get("Mumble-Position") == token {
		t.Error("the token is unchanged after a reset of the feed")
	}
	lagging.WithHeader("Mumble-Min-Position", "no token").ExpectError(400, "InvalidRequest", getPosts, "uris", post)
}
