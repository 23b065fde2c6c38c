package query_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// startReaders repeats read in several goroutines until the returned function is called.
func startReaders(t *testing.T, read func(random *rand.Rand) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for index := range uint64(3) {
		readers.Go(func() {
			for random := rand.New(rand.NewPCG(index, 0)); ctx.Err() == nil; {
				if err := read(random); err != nil && ctx.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		readers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func delayFills(network *querytest.Network) {
	for _, partition := range network.Partitions {
		partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { time.Sleep(rand.N(500 * time.Microsecond)) }})
	}
}

// Background readers keep fills racing with the changes, so that the comparisons read cells that
// were loaded at arbitrary points and updated by the feed since.
func TestResponsesMatchModel(t *testing.T) {
	for seed, scenario := range []struct {
		partitionCount int
		cacheBytes     int64
		hasListFilters bool
	}{{1, 0, false}, {3, 0, false}, {1, 400 << 10, false}, {4, 400 << 10, false}, {5, 400 << 10, true}} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, scenario.partitionCount, scenario.cacheBytes)
			delayFills(network)
			network.Partitions[0].RetainsNoStates.Store(scenario.partitionCount > 1)
			for _, partition := range network.Partitions {
				partition.SendsListFilter.Store(scenario.hasListFilters)
			}
			m := &model{random: rand.New(rand.NewPCG(uint64(seed), 1))}
			for index := range 12 {
				m.accounts = append(m.accounts, network.CreateAccount("user"+strconv.Itoa(index)))
			}
			startReaders(t, func(random *rand.Rand) error {
				viewer := m.accounts[random.IntN(len(m.accounts))]
				_, err := client.As(viewer).WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").TrySend(getTimeline, querytest.NewParams("limit", "10"))
				time.Sleep(time.Millisecond)
				return err
			})
			for round := range 25 {
				paused := network.Partitions[m.random.IntN(scenario.partitionCount)]
				for step := range 20 {
					paused.SetFeedPaused(step%10 < 5)
					m.applyRandomChange()
				}
				if round == 8 {
					paused.ResetFeed()
				}
				client.Synchronize()
				compareWithModel(t, m, client)
			}
		})
	}
}

func compareWithModel(t *testing.T, m *model, client querytest.Client) {
	viewer, actor, uri, limit := m.pickAccount(), m.pickAccount(), m.pickPostURI(), 3+m.random.IntN(30)
	if !viewer.Visible() {
		return
	}
	client = client.As(viewer)
	followed := m.listFollowed(viewer)
	expectEqual(t, "timeline", describeFeedItems(client.ListAll(getTimeline, "feed", limit)),
		m.describeFeed(viewer, func(a *querytest.Account) bool { return a == viewer || slices.Contains(followed, string(a.DID)) }))
	expectEqual(t, "likes", querytest.CollectTexts(client.ListAll(getLikes, "likes", limit, "uri", uri), "actor.did"),
		m.listVisibleSources(viewer, bsky.LikeCollection, uri))
	expectEqual(t, "reposts", querytest.CollectTexts(client.ListAll("app.bsky.feed.getRepostedBy", "repostedBy", limit, "uri", uri), "did"),
		m.listVisibleSources(viewer, bsky.RepostCollection, uri))
	if m.findVisiblePost(viewer, uri) != nil {
		var actual, expected []string
		for _, reply := range client.ListAll(getPostThread, "thread.replies", limit, "uri", uri) {
			if reply.Text("blocked") == "true" {
				actual = append(actual, "blocked "+reply.Text("uri"))
			} else {
				actual = append(actual, describePostView(reply.At("post")))
			}
		}
		for _, reply := range m.listPagedReplies(viewer, m.findVisiblePost(viewer, uri), limit) {
			if m.isVisibleBeside(viewer, uri, reply.author) {
				expected = append(expected, m.describePost(viewer, reply))
			} else {
				expected = append(expected, "blocked "+reply.uri)
			}
		}
		expectEqual(t, "replies", actual, expected)
	}
	if !m.canSee(viewer, actor) {
		expected := http.StatusBadRequest
		if actor.Withheld {
			expected = http.StatusServiceUnavailable
		}
		expectEqual(t, "status of a hidden author feed", client.WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").Send(getAuthorFeed, "actor", actor.Handle).Status, expected)
		return
	}
	did := string(actor.DID)
	expectEqual(t, "author feed", describeFeedItems(client.ListAll(getAuthorFeed, "feed", limit, "actor", actor.Handle)),
		m.describeFeed(viewer, func(a *querytest.Account) bool { return a == actor }))
	expectEqual(t, "follows", querytest.CollectTexts(client.ListAll(getFollows, "follows", 3, "actor", did), "did"), m.listShownFollows(viewer, actor))
	expectEqual(t, "followers", querytest.CollectTexts(client.ListAll(getFollowers, "followers", 3, "actor", did), "did"),
		m.omitBlocked(actor, m.listVisibleSources(viewer, bsky.FollowCollection, did)))
	expectFields(t, client.Get(getProfile, "actor", did).JSON, map[string]string{
		"followersCount": strconv.Itoa(m.countFollowers(actor)),
		"followsCount":   strconv.Itoa(len(m.listFollowed(actor))),
		"postsCount":     strconv.Itoa(len(m.selectRecords(func(r *modelRecord) bool { return r.author == actor && r.collection == bsky.PostCollection }))),
	})
}

// Each commit replaces an account's only post, like and reply with ones that name its revision, so
// any mixture of two revisions is visible in a response.
func TestResponseReflectsOneRevisionOfEachRepository(t *testing.T) {
	t.Parallel()
	t.Run("fills from a retained state", func(t *testing.T) { checkOneRevisionPerResponse(t, false) })
	t.Run("fills from the current state", func(t *testing.T) { checkOneRevisionPerResponse(t, true) })
}

func checkOneRevisionPerResponse(t *testing.T, retainsNoStates bool) {
	t.Parallel()
	network, client := startNode(t, 2, 64<<10)
	delayFills(network)
	author := network.CreateAccount("author")
	author.Partition.RetainsNoStates.Store(retainsNoStates)
	did := string(author.DID)
	var previous []querytest.Write
	commitNext := func() {
		author.Rev = network.NextTID()
		post := author.NewWrite(bsky.PostCollection, object{"text": author.Rev.String()})
		uri := author.FormatURI(post.Path)
		created := []querytest.Write{post, author.NewWrite(bsky.LikeCollection, newSubject(uri)), author.NewWrite(bsky.PostCollection, newReply(uri, uri))}
		author.Publish(append(previous, created...)...)
		previous = []querytest.Write{{Path: created[0].Path}, {Path: created[1].Path}, {Path: created[2].Path}}
	}
	commitNext()
	var checkedCount atomic.Int64
	var highestRev atomic.Value
	highestRev.Store("")
	stop := startReaders(t, func(*rand.Rand) error {
		floor := highestRev.Load().(string)
		response, err := client.TrySend(getAuthorFeed, querytest.NewParams("actor", did))
		if err != nil {
			return err
		}
		rev := strings.TrimPrefix(response.Header.Get("Mumble-Repo-Rev"), did+"=")
		var actual []string
		for _, path := range []string{"feed.1.post.record.text", "feed.1.post.repoRev", "feed.0.reply.parent.record.text", "feed.1.post.likeCount", "feed.1.post.replyCount", "feed.2"} {
			actual = append(actual, response.Text(path))
		}
		if !slices.Equal(actual, []string{rev, rev, rev, "1", "1", ""}) || rev < floor {
			return fmt.Errorf("revision %q after %q: status %d, fields %q", rev, floor, response.Status, actual)
		}
		highestRev.CompareAndSwap(floor, rev)
		checkedCount.Add(1)
		return nil
	})
	for step := 0; checkedCount.Load() < 1000 && !t.Failed(); step++ {
		commitNext()
		if step%100 == 99 {
			author.Partition.ResetFeed()
		}
		time.Sleep(rand.N(10 * time.Millisecond))
	}
	stop()
}

func TestFillHoldsForThePinAndForLaterReads(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	uri := createPost(alice, "post")
	client.Synchronize()
	pinnedRev := alice.Rev.String()
	var isArmed atomic.Bool
	isArmed.Store(true)
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) {
		if isArmed.Swap(false) {
			alice.Create(bsky.LikeCollection, newSubject(uri))
			client.Synchronize()
		}
	}})
	expectFields(t, client.Get(getPosts, "uris", uri).JSON, map[string]string{"posts.0.likeCount": "0", "posts.0.repoRev": pinnedRev})
	alice.Partition.SetFailure(errors.New("no further fill is expected"))
	expectFields(t, client.Get(getPosts, "uris", uri).JSON, map[string]string{"posts.0.likeCount": "1", "posts.0.repoRev": alice.Rev.String()})
}

func TestConcurrentMissesShareOneFill(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	uri := createPost(alice, "post")
	var fillCount atomic.Int64
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		if slices.ContainsFunc(queries, func(q viewstate.Query) bool { return q.Key == uri }) {
			fillCount.Add(1)
			time.Sleep(100 * time.Millisecond)
		}
	}})
	var readers sync.WaitGroup
	for range 20 {
		readers.Go(func() {
			if response, err := client.TrySend(getPosts, querytest.NewParams("uris", uri)); err != nil || response.Text("posts.0.uri") != uri {
				t.Errorf("response = %v, error = %v, expected the post", response.Value, err)
			}
		})
	}
	readers.Wait()
	expectEqual(t, "fills of the post", fillCount.Load(), 1)
}

func TestIncompleteRoutingTableIsNeverPassedOffAsComplete(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	uri := createPost(alice, "post")
	waitForStatus := func(expected int) {
		daemontest.WaitUntil(t, "the routing table is applied", func() error {
			if status := client.Send(getLikes, "uri", uri).Status; status != expected {
				return fmt.Errorf("status %d, expected %d", status, expected)
			}
			return nil
		})
	}
	expectEqual(t, "error", network.Routing.Publish(alice.Partition), nil)
	waitForStatus(http.StatusServiceUnavailable)
	expectEqual(t, "error", network.Routing.Publish(network.Partitions[0], network.Partitions[1]), nil)
	waitForStatus(http.StatusOK)
}

// Above 1,000 entries, follows are loaded in pages and other relations are cached pair by pair.
func TestLargeRelations(t *testing.T) {
	t.Parallel()
	for _, count := range []int{999, 1000, 1001, 2500} {
		network, client := startNode(t, 2, 0)
		viewer, author := network.CreateAccount("viewer"), network.CreateAccount("author")
		uri := createPost(author, "post")
		following, like := createFollow(viewer, author), viewer.Create(bsky.LikeCollection, newSubject(uri))
		var writes []querytest.Write
		for index := range count - 1 {
			other := querytest.FormatDID(strconv.Itoa(index))
			writes = append(writes, viewer.NewWrite(bsky.FollowCollection, object{"subject": string(other)}),
				viewer.NewWrite(bsky.LikeCollection, newSubject(bsky.FormatURI(other, bsky.PostCollection+"/a"))))
		}
		viewer.Commit(writes...)
		client = client.As(viewer)
		expectFields(t, client.Get(getTimeline).At("feed.0.post"), map[string]string{"uri": uri, "viewer.like": like, "author.viewer.following": following})

		viewer.Delete(like)
		author.Create(bsky.LikeCollection, newSubject(uri))
		second := createPost(author, "second")
		secondLike := viewer.Create(bsky.LikeCollection, newSubject(second))
		client.Synchronize()
		expectFields(t, client.Get(getTimeline).JSON, map[string]string{"feed.0.post.viewer.like": secondLike, "feed.1.post.viewer.like": ""})
		expectEqual(t, "follows", len(client.ListAll(getFollows, "follows", 100, "actor", viewer.Handle)), count)
	}
}

// The first window of the list moves during every fill, and the read needs the windows after it.
func TestDeepReadOfAListThatGrowsDuringEveryFill(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	createPosts := func(count int) {
		var writes []querytest.Write
		for range count {
			writes = append(writes, alice.NewWrite(bsky.PostCollection, object{"text": "post"}))
		}
		alice.Commit(writes...)
	}
	createPosts(200)
	var mu sync.Mutex
	deepFillCount := 0
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		if slices.ContainsFunc(queries, func(q viewstate.Query) bool { return !q.After.IsZero() }) {
			mu.Lock()
			defer mu.Unlock()
			deepFillCount++
			createPosts(20)
			client.Synchronize()
		}
	}})
	expectEqual(t, "page length", len(client.Get(getAuthorFeed, "actor", alice.Handle, "limit", "100").Items("feed")), 100)
	mu.Lock()
	defer mu.Unlock()
	expectEqual(t, "fills of deep windows", deepFillCount, 1)
}

func TestCursorOfAnotherListDoesNotAffectOtherReaders(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	var writes []querytest.Write
	for index := range 300 {
		writes = append(writes, alice.NewWrite(bsky.FollowCollection, object{"subject": string(querytest.FormatDID(strconv.Itoa(index)))}))
	}
	alice.Commit(writes...)
	for _, prefix := range []string{"0~did:plc:a~", "5~" + string(alice.DID) + "~", "0~did:web:z.test~"} {
		client.Get(getFollows, "actor", alice.Handle, "cursor", prefix+writes[10].Path)
	}
	expectEqual(t, "follows", len(client.ListAll(getFollows, "follows", 100, "actor", alice.Handle)), len(writes))
}

func TestReadThatExceedsTheCacheIsRefused(t *testing.T) {
	// Not parallel: one read needs over ten rounds of fills within cache.ReadTimeout, and would share the processors with every other test.
	network, client := startNode(t, 1, query.MinCacheBytes)
	viewer := network.CreateAccount("viewer")
	var writes []querytest.Write
	for index := range 500 { // The feed index has no item whose key is not a TID, and any of these can be first.
		author := network.CreateAccount("author" + strconv.Itoa(index))
		author.Commit(querytest.Write{Path: bsky.PostCollection + "/first", Value: author.NewWrite(bsky.PostCollection, object{"text": "post"}).Value, SortTime: 1})
		writes = append(writes, viewer.NewWrite(bsky.FollowCollection, object{"subject": string(author.DID)}))
	}
	viewer.Commit(writes...)
	refusal := client.As(viewer).ExpectError(http.StatusServiceUnavailable, "ServiceUnavailable", getTimeline)
	expectEqual(t, "the message names the cause", strings.Contains(refusal.Text("message"), "cache can hold"), true)
	client.Get(getProfile, "actor", viewer.Handle)
}

// The like precedes its post, so the post's counts cannot be derived from the feed.
func TestNewPostIsLoadedWithTheNextBatch(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	oldURI := createPost(alice, "old")
	client.Synchronize()
	client.Get(getProfile, "actor", string(alice.DID))
	post := alice.NewWrite(bsky.PostCollection, object{"text": "new"})
	post.SortTime = time.Now().Add(time.Hour).UnixMicro()
	uri := alice.FormatURI(post.Path)
	bob.Create(bsky.LikeCollection, newSubject(uri))
	client.Synchronize()
	alice.Commit(post)
	client.Synchronize()
	client.Get(getPosts, "uris", oldURI)
	for _, partition := range network.Partitions {
		partition.SetFailure(errors.New("no further fill is expected"))
	}
	expectFields(t, client.Get(getPosts, "uris", uri).JSON, map[string]string{"posts.0.record.text": "new", "posts.0.likeCount": "1"})
}

func TestListThatIsPurgedFromItsStartStaysComplete(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice := network.CreateAccount("alice")
	var writes []querytest.Write
	for range 400 {
		writes = append(writes, alice.NewWrite(bsky.PostCollection, object{"text": "post"}))
	}
	alice.Commit(writes...)
	for len(writes) > 0 {
		client.Synchronize()
		items := client.ListAll(getAuthorFeed, "feed", 100, "actor", alice.Handle)
		expectEqual(t, "items", len(items), len(writes))
		expectEqual(t, "first item", items[0].Text("post.uri"), alice.FormatURI(writes[len(writes)-1].Path))
		var deletes []querytest.Write
		for _, write := range slices.Backward(writes[max(0, len(writes)-130):]) {
			deletes = append(deletes, querytest.Write{Path: write.Path})
		}
		alice.Commit(deletes...)
		writes = writes[:len(writes)-len(deletes)]
	}
}
