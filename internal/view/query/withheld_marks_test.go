package query_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// hashListsOfWrite returns the keys that an indexer publishes for a withheld account whose only record is write.
func hashListsOfWrite(account *querytest.Account, write querytest.Write) []uint64 {
	hashes := []uint64{viewstate.HashList("", string(account.DID)+"/")}
	record := viewstate.Record{DID: account.DID, Path: write.Path, Value: write.Value, SortTime: write.SortTime}
	for _, index := range bsky.Indexes() {
		if !index.Local && !index.Text && !index.IncludesHidden && slices.Contains(index.Collections, record.Collection()) {
			index.Extract(record, func(key string, _ []byte) { hashes = append(hashes, viewstate.HashList(index.Name, key)) })
		}
	}
	return hashes
}

// Each case withholds an account with one record, so that no other record can cause the mark.
func TestEveryResponseThatAWithheldAccountChangesIsMarked(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"post", "reply", "nested reply", "quote", "like", "like of a reply", "repost", "follow", "block", "list block"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			network, client := startNode(t, 2, 0)
			for _, partition := range network.Partitions {
				partition.WithheldKeys.Store(viewstate.NewKeySet(nil))
			}
			author, replier, viewer, moving := network.CreateAccount("author"), network.CreateAccount("replier"), network.CreateAccount("viewer"), network.CreateAccount("moving")
			post := createPost(author, "text")
			reply := replier.Create(bsky.PostCollection, newReply(post, post))
			list := blockNewList(network.CreateAccount("subscriber"), replier, moving, author)
			createFollow(viewer, moving)
			createFollow(viewer, author)
			createFollow(author, moving)
			write := map[string]querytest.Write{
				"post":            moving.NewWrite(bsky.PostCollection, object{"text": "text"}),
				"reply":           moving.NewWrite(bsky.PostCollection, newReply(post, post)),
				"nested reply":    moving.NewWrite(bsky.PostCollection, newReply(reply, post)),
				"quote":           moving.NewWrite(bsky.PostCollection, newQuote(post)),
				"like":            moving.NewWrite(bsky.LikeCollection, newSubject(post)),
				"like of a reply": moving.NewWrite(bsky.LikeCollection, newSubject(reply)),
				"repost":          moving.NewWrite(bsky.RepostCollection, newSubject(post)),
				"follow":          moving.NewWrite(bsky.FollowCollection, object{"subject": string(author.DID)}),
				"block":           moving.NewWrite(bsky.BlockCollection, object{"subject": string(author.DID)}),
				"list block":      moving.NewWrite(bsky.ListBlockCollection, object{"subject": list}),
			}[kind]
			moving.Commit(write)
			reads := [][]string{
				{getTimeline}, {getAuthorFeed, "actor", author.Handle}, {getAuthorFeed, "actor", replier.Handle}, {getPosts, "uris", post}, {getPosts, "uris", reply},
				{getPostThread, "uri", post}, {getPostThread, "uri", post, "depth", "0"}, {getPostThread, "uri", post, "depth", "1"}, {getPostThread, "uri", reply},
				{"app.bsky.unspecced.getPostThreadV2", "anchor", post}, {"app.bsky.unspecced.getPostThreadOtherV2", "anchor", post},
				{getLikes, "uri", post}, {"app.bsky.feed.getRepostedBy", "uri", post}, {"app.bsky.feed.getQuotes", "uri", post}, {"app.bsky.feed.getQuotes", "uri", post, "sort", "top"},
				{getProfile, "actor", author.Handle}, {getProfiles, "actors", author.Handle}, {getFollows, "actor", author.Handle},
				{getFollowers, "actor", author.Handle}, {getFollowers, "actor", author.Handle, "sort", "top"}, {"app.bsky.graph.getKnownFollowers", "actor", author.Handle},
				{notificationsMethod}, {"app.bsky.notification.getUnreadCount"},
				{"app.bsky.graph.getList", "list", list}, {"app.bsky.feed.getListFeed", "list", list},
				{"app.bsky.feed.searchPosts", "q", "text"}, {"app.bsky.actor.searchActors", "q", "moving"}, {"app.bsky.actor.getSuggestions"},
			}
			sendReads := func() map[string]querytest.Response {
				client.Synchronize()
				responses := make(map[string]querytest.Response)
				for _, reader := range []*querytest.Account{author, viewer} {
					for _, read := range reads {
						responses[fmt.Sprint(reader.Handle, read)] = client.As(reader).Get(read[0], read[1:]...)
					}
				}
				return responses
			}
			complete := sendReads()
			expectMarks := func(stage string) {
				changedCount := 0
				for name, response := range sendReads() {
					if reflect.DeepEqual(response.Value, complete[name].Value) {
						continue
					}
					changedCount++
					mark := strings.FieldsFunc(response.Header.Get("Mumble-Incomplete"), func(r rune) bool { return r == ',' || r == ' ' })
					omitsItem := strings.Count(fmt.Sprint(response.Value), string(moving.DID)) < strings.Count(fmt.Sprint(complete[name].Value), string(moving.DID))
					if len(mark) == 0 || omitsItem && !slices.Contains(mark, "records") {
						t.Errorf("%s: %s has Mumble-Incomplete=%q, although it has changed from\n%v to\n%v", stage, name, mark, complete[name].Value, response.Value)
					}
				}
				if changedCount == 0 {
					t.Errorf("%s: no response has changed", stage)
				}
			}
			moving.Withheld = true
			moving.Publish()
			expectMarks("while its entries stay")
			moving.Partition.WithheldKeys.Store(viewstate.NewKeySet(hashListsOfWrite(moving, write)))
			moving.SyncState = viewstate.AwaitingHost
			moving.Publish()
			expectMarks("after its entries have left")
		})
	}
}

func TestTimelineIsMarkedWhileAFollowedAccountHasOnlyItsOldEntries(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	partition := network.Partitions[0]
	partition.WithheldKeys.Store(viewstate.NewKeySet(nil))
	viewer, moving := network.CreateAccount("viewer"), network.CreateAccount("moving")
	createFollow(viewer, moving)
	createPost(moving, "old")
	for range 3 {
		createPost(viewer, "newer")
	}
	newest := createPost(moving, "newest")
	expectMark := func(expected string) {
		t.Helper()
		client.Synchronize()
		expectEqual(t, "Mumble-Incomplete", client.As(viewer).Get(getTimeline, "limit", "1").Header.Get("Mumble-Incomplete"), expected)
	}
	expectMark("")
	moving.Withheld = true // As in a reactivation in parts.
	partition.HasPartialCounts.Store(true)
	moving.Delete(newest)
	expectMark("records")
}

func TestFollowersCountExcludesTheListOfAWithheldOwner(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	owner, subscriber, blocked := network.CreateAccount("owner"), network.CreateAccount("subscriber"), network.CreateAccount("blocked")
	createFollow(blocked, subscriber)
	createFollow(network.CreateAccount("other"), subscriber)
	blockNewList(subscriber, owner, blocked)
	owner.Partition.WithheldKeys.Store(viewstate.NewKeySet([]uint64{viewstate.HashList("", string(owner.DID)+"/")}))
	owner.Withheld, owner.SyncState = true, viewstate.AwaitingHost
	owner.Publish()
	client.Synchronize()
	profile := client.Get(getProfile, "actor", subscriber.Handle)
	expectEqual(t, "count and mark", []string{profile.Text("followersCount"), profile.Header.Get("Mumble-Incomplete")}, []string{"1", ""})
}
