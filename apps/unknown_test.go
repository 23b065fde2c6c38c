package apps_test

import (
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/apps"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

const incompleteHeader = "Mumble-Incomplete"

// routesWithoutOtherAccounts return nothing that an unknown account can change.
var routesWithoutOtherAccounts = []string{
	"app.bsky.unspecced.getConfig", "app.bsky.feed.describeFeedGenerator", "app.bsky.feed.getSuggestedFeeds",
	// These describe the view's copy of one repository, which includes that it is unknown.
	"com.atproto.identity.resolveHandle", "social.mumble.view.getRepoStatus", "social.mumble.view.listTakedownPaths",
}

// unknownScenario has records of known accounts, to which each record of the account "unknown" can add.
type unknownScenario struct {
	author, viewer, unknown *querytest.Account
	// writes has one record of unknown for each kind.
	writes map[string]querytest.Write
	// paramsByRoute has the requests of each NSID.
	paramsByRoute map[string][][]string
}

func newUnknownScenario(network *querytest.Network, feedNames []string) *unknownScenario {
	author, viewer, unknown, other := network.CreateAccount("author"), network.CreateAccount("viewer"), network.CreateAccount("unknown"), network.CreateAccount("other")
	newPost := func() object {
		return object{"text": "text #tag", "embed": object{"$type": bsky.EmbedImages, "images": []any{}}}
	}
	newReply := func(parent, root string) object {
		return object{"text": "reply", "reply": object{"parent": querytest.NewReference(parent), "root": querytest.NewReference(root)}}
	}
	newList := func() object { return object{"name": "text", "purpose": "app.bsky.graph.defs#modlist"} }
	newEvent := func() object {
		return object{"name": "text", "startsAt": time.Now().Add(time.Hour).UTC().Format(time.RFC3339)}
	}
	newFollow := func(subject *querytest.Account) object { return object{"subject": string(subject.DID)} }
	post, list, event := author.Create(bsky.PostCollection, newPost()), author.Create(bsky.ListCollection, newList()), author.Create("social.mumble.event.event", newEvent())
	reply, pack := other.Create(bsky.PostCollection, newReply(post, post)), author.Create(bsky.StarterPackCollection, object{"name": "text", "list": list})
	poll := author.Create("social.mumble.poll.poll", object{"post": post, "options": []any{"yes", "no"}})
	author.Create(bsky.ListItemCollection, object{"list": list, "subject": string(unknown.DID)})
	for _, pair := range [][2]*querytest.Account{{viewer, unknown}, {viewer, author}, {author, unknown}, {other, viewer}} {
		pair[0].Create(bsky.FollowCollection, newFollow(pair[1]))
	}
	s := &unknownScenario{author: author, viewer: viewer, unknown: unknown, writes: map[string]querytest.Write{
		"post": unknown.NewWrite(bsky.PostCollection, newPost()), "reply": unknown.NewWrite(bsky.PostCollection, newReply(post, post)),
		"nested reply": unknown.NewWrite(bsky.PostCollection, newReply(reply, post)),
		"hidden reply": unknown.NewWrite(bsky.PostCollection, newReply(post, post)),
		"quote":        unknown.NewWrite(bsky.PostCollection, object{"text": "quote", "embed": object{"$type": bsky.EmbedRecord, "record": querytest.NewReference(post)}}),
		"like":         unknown.NewWrite(bsky.LikeCollection, newSubject(post)), "repost": unknown.NewWrite(bsky.RepostCollection, newSubject(post)),
		"follow": unknown.NewWrite(bsky.FollowCollection, newFollow(author)), "list": unknown.NewWrite(bsky.ListCollection, newList()),
		"pack":      unknown.NewWrite(bsky.StarterPackCollection, object{"name": "text", "list": list}),
		"generator": unknown.NewWrite(bsky.GeneratorCollection, object{"did": "did:web:feeds.test", "displayName": "text"}),
		"event":     unknown.NewWrite("social.mumble.event.event", newEvent()), "rsvp": unknown.NewWrite("social.mumble.event.rsvp", object{"event": event}),
		"event reply": unknown.NewWrite("social.mumble.event.reply", object{"parent": event, "text": "text"}),
		"vote":        unknown.NewWrite("social.mumble.poll.vote", object{"poll": poll, "option": 0}),
	}}
	getURI := func(kind string) string { return unknown.FormatURI(s.writes[kind].Path) }
	gate := author.NewWrite(bsky.ThreadgateCollection, object{"post": post, "hiddenReplies": []any{getURI("hidden reply")}})
	gate.Path = bsky.ThreadgateCollection + post[strings.LastIndexByte(post, '/'):]
	author.Commit(gate)
	viewer.Create(bsky.LikeCollection, newSubject(getURI("post")))
	other.Create(bsky.BlockCollection, newFollow(unknown))
	other.Create(bsky.ListBlockCollection, object{"subject": getURI("list")})
	s.paramsByRoute = listRouteParams(s, post, list, pack, event, poll, getURI, feedNames)
	s.paramsByRoute["app.bsky.graph.getBlocks"], s.paramsByRoute["app.bsky.graph.getListBlocks"] = [][]string{{"as", "other"}}, [][]string{{"as", "other"}}
	return s
}

func listRouteParams(s *unknownScenario, post, list, pack, event, poll string, getURI func(kind string) string, feedNames []string) map[string][][]string {
	author, unknown := string(s.author.DID), string(s.unknown.DID)
	actors, ranked := [][]string{{"actor", author}, {"actor", unknown}}, [][]string{{"actor", author}, {"actor", unknown}, {"actor", author, "sort", "top"}}
	var feeds [][]string
	for _, name := range feedNames {
		feeds = append(feeds, []string{"feed", name})
	}
	params := make(map[string][][]string)
	addRoutes := func(prefix, names string, requests ...[]string) {
		for name := range strings.FieldsSeq(names) {
			params[prefix+name] = requests
		}
	}
	addRoutes("app.bsky.feed.", "getTimeline", nil)
	addRoutes("app.bsky.feed.", "getAuthorFeed getActorFeeds", actors...)
	addRoutes("app.bsky.feed.", "getActorLikes", []string{"actor", string(s.viewer.DID)})
	addRoutes("app.bsky.feed.", "getPostThread getLikes getRepostedBy", []string{"uri", post})
	addRoutes("app.bsky.feed.", "getQuotes", []string{"uri", post}, []string{"uri", post, "sort", "top"})
	addRoutes("app.bsky.feed.", "getPosts", []string{"uris", post}, []string{"uris", post, "uris", getURI("post")})
	addRoutes("app.bsky.feed.", "getListFeed", []string{"list", list})
	addRoutes("app.bsky.feed.", "searchPosts", []string{"q", "text"}, []string{"q", "text", "limit", "1"}, []string{"q", "text", "sort", "top"})
	addRoutes("app.bsky.feed.", "searchPostsV2", []string{"query", "text"}, []string{"query", "text", "following", "true"})
	addRoutes("app.bsky.feed.", "getFeed getFeedSkeleton", feeds...)
	addRoutes("app.bsky.feed.", "getFeedGenerators", []string{"feeds", getURI("generator"), "feeds", feedNames[0]})
	addRoutes("app.bsky.feed.", "getFeedGenerator", []string{"feed", getURI("generator")})
	addRoutes("app.bsky.actor.", "getProfile", actors...)
	addRoutes("app.bsky.actor.", "getProfiles", []string{"actors", author, "actors", unknown})
	addRoutes("app.bsky.actor.", "searchActors searchActorsTypeahead", []string{"q", "unknown"}, []string{"q", unknown})
	addRoutes("app.bsky.graph.", "getFollows getFollowers getKnownFollowers", ranked...)
	addRoutes("app.bsky.graph.", "getLists getActorStarterPacks getSuggestedFollowsByActor", actors...)
	addRoutes("app.bsky.graph.", "getListsWithMembership getStarterPacksWithMembership", []string{"actor", unknown})
	addRoutes("app.bsky.graph.", "getList", []string{"list", list}, []string{"list", getURI("list")})
	addRoutes("app.bsky.graph.", "getListMutes", []string{"mutedList", getURI("list")})
	addRoutes("app.bsky.graph.", "getStarterPack", []string{"starterPack", pack})
	addRoutes("app.bsky.graph.", "getStarterPacks", []string{"uris", pack, "uris", getURI("pack")})
	addRoutes("app.bsky.graph.", "searchStarterPacksV2", []string{"q", "text"})
	addRoutes("app.bsky.unspecced.", "getPostThreadV2 getPostThreadOtherV2", []string{"anchor", post})
	addRoutes("app.bsky.unspecced.", "getTrends getSuggestedFeeds getPopularFeedGenerators getSuggestedStarterPacks getOnboardingSuggestedStarterPacks", nil)
	addRoutes("app.bsky.unspecced.", "getSuggestedUsersForDiscover getSuggestedUsersForExplore getSuggestedUsersForSeeMore getSuggestedOnboardingUsers",
		[]string{"as", "stranger"}, []string{"as", "stranger", "category", "text"})
	addRoutes("app.bsky.actor.", "getSuggestions", []string{"as", "stranger"})
	addRoutes("app.bsky.notification.", "listNotifications getGroupedNotifications getUnreadCount", nil)
	addRoutes("social.mumble.view.", "listRecords", []string{"did", unknown, "collection", bsky.PostCollection})
	addRoutes("social.mumble.event.", "getEvents", nil, []string{"actor", unknown}, []string{"following", "true"})
	addRoutes("social.mumble.event.", "searchEvents", []string{"q", "text"})
	addRoutes("social.mumble.event.", "getEvent getReplies getAttendees", []string{"uri", event})
	addRoutes("social.mumble.poll.", "getResults", []string{"uri", poll})
	return params
}

// hashWithheldKeys returns the keys that an indexer publishes for a withheld account whose only record is write.
func hashWithheldKeys(indexes []viewstate.Index, account *querytest.Account, write querytest.Write) *viewstate.KeySet {
	hashes := []uint64{viewstate.HashList("", string(account.DID)+"/")}
	record := viewstate.Record{DID: account.DID, Path: write.Path, Value: write.Value, SortTime: write.SortTime}
	for _, index := range indexes {
		if !index.Local && !index.Text && !index.IncludesHidden && slices.Contains(index.Collections, record.Collection()) {
			index.Extract(record, func(key string, _ []byte) { hashes = append(hashes, viewstate.HashList(index.Name, key)) })
		}
	}
	return viewstate.NewKeySet(hashes)
}

// Each case gives the unknown account one record, so that no other record can cause a mark.
func TestEveryRouteIsMarkedOrRefusedIfAnUnknownAccountChangesIt(t *testing.T) {
	t.Parallel()
	var created []app.App
	var feedNames []string
	for _, factory := range apps.ListFactories() {
		declared, err := app.Create(factory.Name, apps.ListFactories())
		if err != nil {
			t.Fatal(err)
		}
		for _, feed := range declared.Feeds {
			feedNames = append(feedNames, feed.Name)
		}
		created = append(created, declared)
	}
	set, err := apphost.NewSet(created...)
	if err != nil {
		t.Fatal(err)
	}
	set.DisableSharedRankings()
	template := newUnknownScenario(querytest.NewNetwork(t, 1, set.Indexes()), feedNames)
	var changedRoutes sync.Map
	t.Cleanup(func() {
		for _, route := range slices.Concat(endpoint.ListStandard(), set.ListEndpoints("", "", time.Now)) {
			if _, hasChanged := changedRoutes.Load(route.NSID); !hasChanged && !slices.Contains(routesWithoutOtherAccounts, route.NSID) {
				t.Errorf("no request of %s has changed; add one to listRouteParams that depends on the unknown account", route.NSID)
			}
		}
	})
	for kind := range template.writes {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			checkRoutesWithUnknownRecord(t, set, feedNames, kind, &changedRoutes)
		})
	}
}

func checkRoutesWithUnknownRecord(t *testing.T, set *apphost.Set, feedNames []string, kind string, changedRoutes *sync.Map) {
	network := querytest.NewNetwork(t, 2, set.Indexes())
	for _, partition := range network.Partitions {
		partition.WithheldKeys.Store(viewstate.NewKeySet(nil))
	}
	s, client := newUnknownScenario(network, feedNames), querytest.Client{T: t, Network: network}
	readers := map[string][]*querytest.Account{"": {s.author, s.viewer}, "stranger": {network.CreateAccount("stranger")}, "other": {network.CreateAccount("other")}}
	unknown, write := s.unknown, s.writes[kind]
	unknown.Commit(write)
	daemontest.Start(t, "view", func(node *daemon.Node) (*query.Server, error) {
		client.URL, client.DID = node.PublicURL, node.DID
		return query.Open(node, query.Config{Routing: network.Routing, Apps: set})
	})
	type request struct{ nsid, description string }
	sendReads := func() map[request]querytest.Response {
		responses := make(map[request]querytest.Response)
		for nsid, requests := range s.paramsByRoute {
			for _, params := range requests {
				for _, reader := range readers[querytest.NewParams(params...).Get("as")] {
					// Any other error comes with a response: the lexicons of some routes are not published.
					response, err := client.As(reader).WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").TrySend(nsid, querytest.NewParams(params...))
					if response.Status == 0 {
						t.Fatalf("%s %v: %v", nsid, params, err)
					}
					responses[request{nsid, fmt.Sprint(reader.Handle, params)}] = response
				}
			}
		}
		return responses
	}
	client.Synchronize()
	complete := sendReads()
	expectMarks := func(stage string) {
		for key, response := range sendReads() {
			earlier := complete[key]
			if earlier.Status != http.StatusOK || reflect.DeepEqual(response.Value, earlier.Value) {
				continue
			}
			changedRoutes.Store(key.nsid, true)
			mark := response.Header.Get(incompleteHeader)
			omitsItem := strings.Count(fmt.Sprint(response.Value), string(unknown.DID)) < strings.Count(fmt.Sprint(earlier.Value), string(unknown.DID))
			if response.Status != http.StatusServiceUnavailable && (mark == "" || omitsItem && !strings.Contains(mark, "records")) {
				t.Errorf("%s: %v has status %d and %s=%q, although it has changed from\n%.1500v to\n%.1500v", stage, key, response.Status, incompleteHeader, mark, fmt.Sprint(earlier.Value), fmt.Sprint(response.Value))
			}
		}
	}
	unknown.Withheld = true
	unknown.Publish()
	client.Synchronize()
	expectMarks("withheld with its entries")
	unknown.Partition.WithheldKeys.Store(hashWithheldKeys(set.Indexes(), unknown, write))
	unknown.SyncState = viewstate.AwaitingHost
	unknown.Publish()
	client.Synchronize()
	expectMarks("withheld without its entries")
	unknown.Withheld, unknown.SyncState = false, viewstate.Synchronized
	unknown.Publish(querytest.Write{Path: write.Path})
	unknown.Partition.WithheldKeys.Store(nil)
	unknown.Partition.SetUnconfirmed(unknown.DID)
	unknown.Partition.ResetFeed()
	daemontest.WaitUntil(t, "the account is unconfirmed", func() error {
		if response := client.Send("app.bsky.actor.getProfile", "actor", string(unknown.DID)); response.Status != http.StatusServiceUnavailable {
			return fmt.Errorf("status = %d", response.Status)
		}
		return nil
	})
	expectMarks("unconfirmed on an old disk")
}

func TestSharedRankingKeepsTheMarkOfItsComputation(t *testing.T) {
	network, client := startView(t, nil, "trending")
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	posts := []string{alice.Create(bsky.PostCollection, object{"text": "first"}), alice.Create(bsky.PostCollection, object{"text": "second"})}
	for _, post := range posts {
		alice.Create(bsky.LikeCollection, newSubject(post))
	}
	bob.Create(bsky.LikeCollection, newSubject(alice.Create(bsky.PostCollection, object{"text": "liked by bob"})))
	bob.Withheld, bob.SyncState = true, viewstate.AwaitingHost
	bob.Publish()
	client.Synchronize()
	first := client.Get(getFeed, "feed", "trending", "limit", "1")
	bob.Withheld, bob.SyncState = false, viewstate.Synchronized
	bob.Publish()
	client.Synchronize()
	second := client.Get(getFeed, "feed", "trending", "cursor", first.Text("cursor"))
	if mark := second.Header.Get(incompleteHeader); len(second.Items("feed")) != 1 || mark != "records" {
		t.Errorf("the second page has %d posts and %s=%q, expected the rest of a ranking that lacks a post, and records", len(second.Items("feed")), incompleteHeader, mark)
	}
}

func TestListOfOneAccountReportsItsRevisionOrIsRefused(t *testing.T) {
	const getEvents = "social.mumble.event.getEvents"
	network, client := startView(t, nil, "events")
	alice, unfetched := network.CreateAccount("alice"), querytest.FormatDID("unfetched")
	for _, partition := range network.Partitions {
		partition.SetUnconfirmed(unfetched)
	}
	client.ExpectError(http.StatusServiceUnavailable, "ServiceUnavailable", getEvents, "actor", string(unfetched))
	if actual, expected := client.Get(getEvents, "actor", string(alice.DID)).Header.Get("Mumble-Repo-Rev"), fmt.Sprint(alice.DID, "=", alice.Rev); actual != expected {
		t.Errorf("Mumble-Repo-Rev of an empty page = %q, expected %q", actual, expected)
	}
}
