package apps_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/app/apptest"
	"mumble.social/mumble/apps"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

// queryJSON fails the test unless the query succeeds.
func queryJSON(t *testing.T, sendQuery func(any, string, ...string) error, nsid string, params ...string) (output querytest.JSON) {
	t.Helper()
	if err := sendQuery(&output.Value, nsid, params...); err != nil {
		t.Fatalf("%s %.200v: %v", nsid, params, err)
	}
	return output
}

func startEventsNetwork(t *testing.T) *apptest.Network {
	t.Parallel()
	events, err := app.Create("events", apps.ListFactories())
	if err != nil {
		t.Fatal(err)
	}
	return apptest.Start(t, events)
}

func newUpcomingEvent(description string) apptest.Object {
	return apptest.Object{"name": "event", "description": description, "startsAt": time.Now().Add(time.Hour).UTC().Format(time.RFC3339)}
}

func TestSearchCoversAllWordsOfUnspacedText(t *testing.T) {
	network := startEventsNetwork(t)
	var description strings.Builder
	for index := range 2045 { // With the name and the last two, 2,048 words.
		description.WriteRune('一' + rune(index))
	}
	event := network.CreateAccount("alice").Create("social.mumble.event.event", newUpcomingEvent(description.String()+"鱼龙"))
	if actual := queryJSON(t, network.Query, "social.mumble.event.searchEvents", "q", "鱼龙").Text("events.0.uri"); actual != event {
		t.Errorf("result = %q, expected %q", actual, event)
	}
}

func TestRecordWithAnotherTypeOfKeyIsNotIndexed(t *testing.T) {
	network := startEventsNetwork(t)
	alice := network.CreateAccount("alice")
	alice.Create("social.mumble.event.event/not-a-tid", newUpcomingEvent(""))
	expected := []string{alice.Create("social.mumble.event.event", newUpcomingEvent(""))}
	if actual := querytest.CollectTexts(queryJSON(t, network.Query, "social.mumble.event.getEvents").Items("events"), "uri"); !slices.Equal(actual, expected) {
		t.Errorf("events = %q, expected %q", actual, expected)
	}
}

func TestResultOfAQueryHasNoInternalField(t *testing.T) {
	network := startEventsNetwork(t)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	bob.Create("social.mumble.event.event", newUpcomingEvent(""))
	alice.Mute(bob)
	for viewer, expectedCount := range map[*apptest.Account]int{alice: 0, carol: 1} {
		if output := queryJSON(t, viewer.Query, "social.mumble.event.getEvents"); len(output.Items("events")) != expectedCount || len(output.Value.(object)) != 1 {
			t.Errorf("%s gets %v, expected only the member events, with %d elements", viewer.Handle, output.Value, expectedCount)
		}
	}
}

var untaggedPosts = app.List{Index: "byTag"}

// newUntaggedApp has every post under the empty key.
func newUntaggedApp() app.App {
	return app.App{
		Name:    "untagged",
		Indexes: []app.Index{{Name: "byTag", Collections: []string{bsky.PostCollection}, Extract: func(_ app.Record, emit func(key, value string)) { emit("", "") }}},
		Feeds: []app.Feed{
			{Name: "newest", Select: func(app.Reader) []app.List { return []app.List{app.LatestPosts} }},
			{Name: "ranked", Rank: func(reader app.Reader, asOf time.Time) (uris []string) {
				for _, entry := range reader.Scan(app.LatestPosts, asOf, 100) {
					uris = append(uris, entry.URI)
				}
				return uris
			}},
		},
		Queries: []app.Query{{NSID: "com.example.list", Handle: func(reader app.Reader) (any, error) {
			entries, _, err := reader.Page(untaggedPosts)
			return []int{len(entries), reader.Count(untaggedPosts)}, err
		}}},
	}
}

func TestEmptyKeyHasAList(t *testing.T) {
	t.Parallel()
	network := apptest.Start(t, newUntaggedApp())
	alice := network.CreateAccount("alice")
	for count := 1; count <= 2; count++ { // The second read has a cached list.
		alice.Create(bsky.PostCollection, object{"text": "post"})
		if actual, expected := fmt.Sprint(queryJSON(t, network.Query, "com.example.list").Value), fmt.Sprint([]int{count, count}); actual != expected {
			t.Errorf("length and count = %s, expected %s", actual, expected)
		}
	}
}

func TestEachQueryOfApptestSeesEveryEarlierWrite(t *testing.T) {
	t.Parallel()
	for name, isFollowedByNoChange := range map[string]bool{"ranked": false, "newest": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := apptest.Start(t, newUntaggedApp())
			alice := network.CreateAccount("alice")
			for count := 1; count <= 60; count++ {
				if alice.Create(bsky.PostCollection, object{"text": "post"}); isFollowedByNoChange {
					alice.Delete("at://" + alice.DID + "/" + bsky.PostCollection + "/absent")
				}
				if actual := len(queryJSON(t, network.Query, getFeed, "feed", name, "limit", "100").Items("feed")); actual != count {
					t.Fatalf("the feed has %d posts, expected %d", actual, count)
				}
			}
		})
	}
}

func TestFeedHasOneItemForAPostThatSeveralEntriesName(t *testing.T) {
	network, client := startView(t, nil, "polls")
	alice := network.CreateAccount("alice")
	var posts []string
	for range 3 {
		posts = append(posts, alice.Create(bsky.PostCollection, object{"text": "poll"}))
	}
	for _, index := range []int{2, 0, 2, 1, 0, 0} {
		alice.Create("social.mumble.poll.poll", object{"post": posts[index], "options": []any{"yes", "no"}})
	}
	expectFeed(t, client, "polls", posts...)
}

func TestPagesOfLargeRecordsEndAtTheSizeLimit(t *testing.T) {
	network, client := startView(t, nil, "events")
	alice := network.CreateAccount("alice")
	const eventCount, paddingBytes, maxPageBytes = 12, 600_000, 4 << 20
	for range eventCount {
		event := newUpcomingEvent("large")
		event["padding"] = strings.Repeat("a", paddingBytes)
		alice.Create("social.mumble.event.event", event)
	}
	for _, nsid := range []string{"social.mumble.event.getEvents", "social.mumble.event.searchEvents"} {
		var uris []string
		for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
			page, err := client.TrySend(nsid, querytest.NewParams("q", "large", "cursor", cursor)) // A page is too large for the validation of its lexicon.
			if count := len(page.Items("events")); count == 0 || count*paddingBytes > maxPageBytes {
				t.Fatalf("a page of %s has %d events of %d bytes, expected up to %d bytes; error = %.200v", nsid, count, paddingBytes, maxPageBytes, err)
			}
			uris, cursor = append(uris, querytest.CollectTexts(page.Items("events"), "uri")...), page.Text("cursor")
		}
		if slices.Sort(uris); len(uris) != eventCount || len(slices.Compact(uris)) != eventCount {
			t.Errorf("the pages of %s have %q, expected each of %d events once", nsid, uris, eventCount)
		}
	}
}

func TestOnlyAMumbleHostGetsTheFieldForItsMutes(t *testing.T) {
	network, client := startView(t, nil, "events")
	client = client.As(network.CreateAccount("alice"))
	for _, test := range []struct{ userAgent, parameter, expected string }{
		{"node", "", ""}, {"node", "true", "events"}, {"mumble/2ed7ce04 (+https://host.test)", "", "events"}, {"mumble/1 (+https://host.test)", "false", ""},
	} {
		output := client.WithHeader("User-Agent", test.userAgent).Get("social.mumble.event.getEvents", "omitMutedFrom", test.parameter)
		if actual := output.Text("omitMutedFrom"); actual != test.expected {
			t.Errorf("%+v: omitMutedFrom = %q", test, actual)
		}
	}
}
