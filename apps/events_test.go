package apps_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/app/apptest"
	"mumble.social/mumble/apps"
	"mumble.social/mumble/internal/view/query/querytest"
)

const (
	eventCollection = "social.mumble.event.event"
	getEvents       = "social.mumble.event.getEvents"
)

// queryFunc is the method Query of a network or of an account.
type queryFunc func(output any, nsid string, params ...string) error

func startEvents(t testing.TB) *apptest.Network {
	events, err := app.Create("events", apps.ListFactories())
	if err != nil {
		t.Fatal(err)
	}
	return apptest.Start(t, events)
}

func formatDay(day int) string {
	return time.Date(2100, 1, 1+day, 0, 0, 0, 0, time.UTC).Format(time.RFC3339)
}

func newEvent(name string, day int) object { return object{"name": name, "startsAt": formatDay(day)} }

func getJSON(t testing.TB, query queryFunc, nsid string, params ...string) (output querytest.JSON) {
	t.Helper()
	if err := query(&output.Value, nsid, params...); err != nil {
		t.Fatalf("%s %q: %v", nsid, params, err)
	}
	return output
}

// listTexts returns the text at path in each element of the array field, on all pages.
func listTexts(t testing.TB, query queryFunc, nsid, field, path string, params ...string) (texts []string) {
	t.Helper()
	for cursor := ""; ; {
		page := getJSON(t, query, nsid, append([]string{"cursor", cursor}, params...)...)
		texts = append(texts, querytest.CollectTexts(page.Items(field), path)...)
		if cursor = page.Text("cursor"); cursor == "" {
			return texts
		}
	}
}

func expectEqual(t testing.TB, description string, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("%s = %.500q, expected %.500q", description, actual, expected)
	}
}

func expectError(t testing.TB, err error, status int, name string) {
	t.Helper()
	if named, isNamed := errors.AsType[*app.Error](err); !isNamed || named.Name != name || named.Status != status {
		t.Errorf("error = %v, expected %s with status %d", err, name, status)
	}
}

func TestEventsAreListedByStartBeyondAThousandRecordsAndFollows(t *testing.T) {
	t.Parallel()
	network := startEvents(t)
	alice, bob, reader := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("reader")
	expectNames := func(query queryFunc, params []string, expected ...string) {
		t.Helper()
		expectEqual(t, fmt.Sprint("events ", params), listTexts(t, query, getEvents, "events", "record.name", append(params, "limit", "100")...), expected...)
	}
	const eventCount = 1100
	var names []string
	var events, follows []object
	for day := range eventCount {
		names, events = append(names, fmt.Sprint("day ", day)), append(events, newEvent(fmt.Sprint("day ", day), day))
		follows = append(follows, object{"subject": string(querytest.FormatDID(fmt.Sprint(day)))})
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(events), func(a, b int) { events[a], events[b] = events[b], events[a] })
	soonest := alice.Create(eventCollection, newEvent("soonest", -1))
	alice.Create(eventCollection, object{"name": "past", "startsAt": "1960-01-01T00:00:00Z"})
	alice.Create(eventCollection, object{"name": 42, "startsAt": formatDay(0)})
	bob.CreateAll(eventCollection, events)
	follow := reader.Follow(alice)
	reader.CreateAll("app.bsky.graph.follow", follows)

	expectNames(network.Query, nil, append([]string{"soonest"}, names...)...)
	expectNames(network.Query, []string{"since", formatDay(500), "until", formatDay(502)}, names[500:503]...)
	expectNames(network.Query, []string{"actor", "@" + strings.ToUpper(alice.Handle), "since", "1900-01-01T00:00:00Z"}, "past", "soonest")
	expectNames(reader.Query, []string{"following", "true"}, "soonest")

	alice.Update(soonest, object{"name": "soonest", "startsAt": strings.Replace(formatDay(500), "T00", "T12", 1)})
	reader.Follow(bob)
	between := []string{"following", "true", "since", formatDay(500), "until", formatDay(501)}
	expectNames(network.Query, []string{"until", formatDay(0)}, names[0])
	expectNames(reader.Query, between, names[500], "soonest", names[501])
	reader.Delete(follow)
	expectNames(reader.Query, between, names[500], names[501])
	bob.SetActive(false)
	expectNames(network.Query, nil, "soonest")
	alice.Delete(soonest)
	expectNames(network.Query, nil)

	expectError(t, network.Query(nil, getEvents, "following", "true"), http.StatusUnauthorized, "AuthenticationRequired")
	expectError(t, network.Query(nil, getEvents, "actor", "nobody.test"), http.StatusBadRequest, "ActorNotFound")
	expectError(t, network.Query(nil, getEvents, "actor", "?"), http.StatusBadRequest, "InvalidRequest")
	expectError(t, network.Query(nil, getEvents, "cursor", "x"), http.StatusBadRequest, "InvalidRequest")
}

func TestEventHasAuthorLabelsRepliesAndAttendees(t *testing.T) {
	t.Parallel()
	network := startEvents(t)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	const imageContent = "\x89PNG\r\n\x1a\n"
	image := alice.UploadBlob("image/png", []byte(imageContent))
	alice.Create("app.bsky.actor.profile/self", object{"displayName": "Alice", "avatar": image})
	post := alice.Create("app.bsky.feed.post", object{"text": "Come along"})
	uri := alice.Create(eventCollection, object{
		"name": "Picnic", "startsAt": formatDay(0), "image": image, "post": post,
		"labels": object{"$type": "com.atproto.label.defs#selfLabels", "values": []any{object{"val": "outdoors"}}},
	})
	follow, rsvp := bob.Follow(alice), bob.Create("social.mumble.event.rsvp", object{"event": uri})
	bob.Create("social.mumble.event.rsvp", object{"event": uri})
	first := bob.Create("social.mumble.event.reply", object{"parent": uri, "text": "first", "createdAt": "2020-01-01T00:00:00Z"})
	carol.Create("social.mumble.event.reply", object{"parent": uri, "text": "second"})
	alice.Create("social.mumble.event.reply", object{"parent": first, "text": "nested"})

	event := getJSON(t, bob.Query, "social.mumble.event.getEvent", "uri", strings.Replace(uri, alice.DID, alice.Handle, 1)).At("event")
	var actual []string
	for _, path := range []string{"uri", "author.handle", "author.displayName", "author.viewer.following", "labels.0.val", "replyCount", "attendeeCount", "viewerRsvp"} {
		actual = append(actual, event.Text(path))
	}
	expectEqual(t, "event", actual, uri, alice.Handle, "Alice", follow, "outdoors", "2", "1", rsvp)
	response, err := http.Get(event.Text("image"))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if thumbnail := event.Text("thumbnail"); !strings.Contains(thumbnail, "/img/feed_thumbnail/") || !strings.Contains(thumbnail, "?r=social.mumble.event.") {
		t.Errorf("thumbnail = %q, expected the view's copy of the event's image", thumbnail)
	}
	if content, _ := io.ReadAll(response.Body); string(content) != imageContent || event.Text("author.avatar") == "" {
		t.Errorf("image = %q and avatar = %q, expected the uploaded blob and a URL", content, event.Text("author.avatar"))
	}
	expectReplies := func(query queryFunc, parent string, expected ...string) {
		t.Helper()
		expectEqual(t, "replies", listTexts(t, query, "social.mumble.event.getReplies", "replies", "record.text", "uri", parent, "limit", "1"), expected...)
	}
	expectReplies(network.Query, uri, "first", "second")
	expectReplies(network.Query, first, "nested")
	for nsid, path := range map[string]string{getFeed: "post.uri", "app.bsky.feed.getFeedSkeleton": "post"} {
		expectEqual(t, nsid, listTexts(t, network.Query, nsid, "feed", path, "feed", "events"), post)
	}

	alice.Mute(bob)
	expectReplies(alice.Query, uri, "second")
	expectEqual(t, "muted attendees", listTexts(t, alice.Query, "social.mumble.event.getAttendees", "attendees", "viewer.muted", "uri", uri), "true")
	carol.Block(bob)
	expectReplies(bob.Query, uri, "first")

	invalid := alice.Create(eventCollection, object{"name": 42})
	for _, uri := range []string{invalid, post, uri + "x", ""} {
		expectError(t, network.Query(nil, "social.mumble.event.getEvent", "uri", uri), http.StatusBadRequest, "EventNotFound")
	}
}

func TestEventSearch(t *testing.T) {
	t.Parallel()
	network := startEvents(t)
	alice := network.CreateAccount("alice")
	var words []string
	for number := range 200 {
		words = append(words, fmt.Sprint("word", number))
	}
	create := func(name, description string) string {
		return alice.Create(eventCollection, object{"name": name, "description": description, "startsAt": formatDay(0)})
	}
	jazz, long, night := create("Jazz night", "At the café"), create("Lecture", strings.Join(words, " ")), create("Night market", "Some jazz, 音楽祭")
	alice.Create(eventCollection, object{"name": "Invalid jazz night"})
	expectMatches := func(query string, expected ...string) {
		t.Helper()
		expectEqual(t, query, listTexts(t, network.Query, "social.mumble.event.searchEvents", "events", "uri", "q", query, "limit", "1"), expected...)
	}
	expectMatches("NIGHT jazz", night, jazz)
	expectMatches(`"jazz night"`, jazz)
	expectMatches("jazz -market", jazz)
	expectMatches("market OR word199", night, long)
	expectMatches("音楽", night)
	expectMatches("jazz lecture")
	alice.Update(jazz, newEvent("Blues night", 0))
	expectMatches("jazz", night)
	expectError(t, network.Query(nil, "social.mumble.event.searchEvents", "q", "-jazz"), http.StatusBadRequest, "BadQueryString")
}
