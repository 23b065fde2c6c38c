package apps_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/app/apptest"
	"mumble.social/mumble/internal/view/query/querytest"
)

const scoreCollection = "com.example.score"

var allScores = app.List{Index: "highest", Key: "all"}

// newScoreApp has one query for each handler, named com.example.KEY.
func newScoreApp(handlers map[string]func(app.Reader) (any, error)) app.App {
	extract := func(_ app.Record, emit func(key, value string)) { emit("all", "") }
	scores := app.App{
		Name: "scores",
		Indexes: []app.Index{
			{Name: "highest", Collections: []string{scoreCollection}, Extract: extract, Descending: true, SortKey: func(score app.Record) int64 {
				if score.Value.Get("panics").Bool() {
					panic("invalid score")
				}
				return score.Value.Get("points").Int()
			}},
			{Name: "newest", Collections: []string{scoreCollection}, Extract: extract},
		},
		Feeds: []app.Feed{{Name: "scores", Select: func(app.Reader) []app.List { return []app.List{allScores} }}},
	}
	for name, handle := range handlers {
		scores.Queries = append(scores.Queries, app.Query{NSID: "com.example." + name, Handle: handle})
	}
	return scores
}

func newEntryPage(entries []app.Entry, cursor string, err error) (any, error) {
	return object{"entries": entries, "cursor": cursor}, err
}

func TestReaderPagesRangesAndTheFollowGraph(t *testing.T) {
	t.Parallel()
	network := apptest.Start(t, newScoreApp(map[string]func(app.Reader) (any, error){
		"all":   func(reader app.Reader) (any, error) { return newEntryPage(reader.Page(allScores)) },
		"range": func(reader app.Reader) (any, error) { return newEntryPage(reader.Page(allScores.From(-1).Through(2))) },
		"even": func(reader app.Reader) (any, error) {
			isEven := func(entry app.Entry) bool {
				score, isFound := reader.Record(entry.URI)
				return isFound && score.Value.Get("points").Int()%2 == 0
			}
			return newEntryPage(reader.ReadPage(app.PageRequest{Lists: []app.List{allScores}, Limit: 1, Cursor: reader.Param("cursor"), Filter: isEven}))
		},
		"follows": func(reader app.Reader) (any, error) {
			return newEntryPage(reader.Page(app.FollowsOf(reader.Param("did"))))
		},
		"followers": func(reader app.Reader) (any, error) {
			return newEntryPage(reader.Page(app.FollowersOf(reader.Param("did"))))
		},
		"counts": func(reader app.Reader) (any, error) {
			var counts []string
			for _, did := range reader.Params("did") {
				counts = append(counts, fmt.Sprint(reader.Count(app.FollowsOf(did)), reader.Count(app.FollowersOf(did))))
			}
			return strings.Join(counts, ", "), nil
		},
	}))
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	for _, points := range []int64{2, -1, 1<<53 - 1, 0, -2, 3} {
		alice.Create(scoreCollection, object{"points": points})
	}
	alice.Create(scoreCollection, object{"panics": true})
	for name, expected := range map[string][]string{"all": {fmt.Sprint(float64(app.MaxSortKey)), "3", "2", "0", "-1", "-2"}, "range": {"2", "0", "-1"}, "even": {"2", "0", "-2"}} {
		expectEqual(t, name, listTexts(t, network.Query, "com.example."+name, "entries", "SortKey", "limit", "2"), expected...)
	}

	alice.Follow(bob)
	alice.Follow(carol)
	bob.Follow(carol)
	expectEqual(t, "follows", listTexts(t, network.Query, "com.example.follows", "entries", "Value", "did", alice.DID, "limit", "1"), carol.DID, bob.DID)
	expectEqual(t, "followers", listTexts(t, network.Query, "com.example.followers", "entries", "DID", "did", carol.DID, "limit", "1"), bob.DID, alice.DID)
	alice.Mute(bob) // The host then decodes the response, which is not an object.
	expectEqual(t, "counts", []string{fmt.Sprint(getJSON(t, alice.Query, "com.example.counts", "did", alice.DID, "did", carol.DID).Value)}, "2 0, 0 2")
}

func TestMisuseOfTheReaderFailsTheRequest(t *testing.T) {
	handlers := map[string]func(app.Reader) (any, error){
		"mixedOrders": func(reader app.Reader) (any, error) {
			return newEntryPage(reader.Page(allScores, app.List{Index: "newest", Key: "all"}))
		},
		"mixedRanges": func(reader app.Reader) (any, error) { return newEntryPage(reader.Page(allScores, allScores.From(1))) },
		"countRange":  func(reader app.Reader) (any, error) { return reader.Count(allScores.From(1)), nil },
		"scanSorted":  func(reader app.Reader) (any, error) { return reader.Scan(allScores, time.Now(), 1), nil },
		"searchList":  func(reader app.Reader) (any, error) { return newEntryPage(reader.Search("newest", "word")) },
	}
	_, client := startView(t, []app.App{newScoreApp(handlers)})
	for name := range handlers {
		client.ExpectError(http.StatusInternalServerError, "InternalServerError", "com.example."+name)
	}
	if message := client.ExpectError(http.StatusInternalServerError, "InternalServerError", getFeed, "feed", "scores").Text("message"); !strings.Contains(message, "GetPost") {
		t.Errorf("message = %q, expected it to name GetPost", message)
	}
}

func TestSkeletonHasTheItemsOfEachFeed(t *testing.T) {
	network, client := startView(t, nil, "following", "trending", "none")
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	first := bob.Create("app.bsky.feed.post", object{"text": "first"})
	alice.Create("app.bsky.feed.like", newSubject(alice.Create("app.bsky.feed.post", object{"text": "second"})))
	repost := alice.Create("app.bsky.feed.repost", newSubject(first))
	client.Synchronize()
	const getSkeleton = "app.bsky.feed.getFeedSkeleton"
	for _, name := range []string{"following", "trending"} {
		expected := querytest.CollectTexts(client.As(alice).ListAll(getFeed, "feed", 1, "feed", name), "post.uri")
		items := client.As(alice).ListAll(getSkeleton, "feed", 1, "feed", bob.FormatURI("app.bsky.feed.generator/"+name))
		if expectEqual(t, name, querytest.CollectTexts(items, "post"), expected...); len(items) != 2 || name == "following" && items[0].Text("reason.repost") != repost {
			t.Errorf("skeleton of %s = %v, expected two items, and the reason of a repost", name, items)
		}
	}
	client.ExpectError(http.StatusBadRequest, "UnknownFeed", getSkeleton, "feed", bob.FormatURI("app.bsky.feed.generator/other"))
	client.ExpectError(http.StatusUnauthorized, "AuthenticationRequired", getSkeleton, "feed", "following")
}
