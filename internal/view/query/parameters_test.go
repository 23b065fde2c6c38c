package query_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/querytest"
)

// lexiconParameter is the definition of one parameter in testdata/parameters.json.
type lexiconParameter struct {
	Type             string
	IsRequired       bool
	KnownValues      []string
	Minimum, Maximum *int
}

// parametersWithoutEffect has the reason why each of these parameters needs no implementation.
var parametersWithoutEffect = map[string]string{
	"app.bsky.notification.listNotifications priority": "the lexicon says that it is ignored",
	"app.bsky.notification.getUnreadCount priority":    "the lexicon says that it is ignored",
	"app.bsky.feed.searchPostsV2 allTime":              "every search covers all time",
	"app.bsky.feed.searchPostsV2 queryLanguage":        "it is a hint, and one tokenizer serves all languages",
}

// parameterFixture is a network in which every parameter of every method can change the response.
type parameterFixture struct {
	client                 querytest.Client
	alice                  *querytest.Account
	post, list, pack, feed string
}

func newParameterFixture(t *testing.T) *parameterFixture {
	apps, err := apphost.NewSet(app.App{Name: "latest", Feeds: []app.Feed{{Name: "latest", Select: func(app.Reader) []app.List { return []app.List{app.LatestPosts} }}}})
	if err != nil {
		t.Fatal(err)
	}
	network := querytest.NewNetwork(t, 2, apps.Indexes())
	client := startNodeWith(t, network, query.Config{Apps: apps})
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	f := &parameterFixture{client: client.As(alice), alice: alice, post: createPost(bob, "word")}
	f.list = alice.Create(bsky.ListCollection, object{"name": "word", "purpose": "app.bsky.graph.defs#curatelist"})
	f.pack = alice.Create(bsky.StarterPackCollection, object{"name": "word", "list": f.list})
	f.feed = alice.Create(bsky.GeneratorCollection, object{"did": "did:web:feeds.test", "displayName": "word"})
	putProfile(alice, object{"displayName": "word"})
	bob.Create(bsky.PostCollection, object{"text": "word #other", "langs": []any{"de"}, "topic": "other", "embed": object{
		"$type": bsky.EmbedExternal, "external": object{"uri": "https://other.test/", "title": "", "description": ""},
	}})
	createFollow(bob, alice)
	createPost(network.CreateAccount("carol"), "word")
	return f
}

// getValidValue returns a value for a parameter that a request needs.
func (f *parameterFixture) getValidValue(name string) string {
	return cmp.Or(map[string]string{
		"actor": f.alice.Handle, "actors": f.alice.Handle, "handle": f.alice.Handle, "repo": f.alice.Handle, "dids": string(f.alice.DID),
		"uri": f.post, "uris": f.post, "anchor": f.post, "list": f.list, "starterPack": f.pack, "feed": f.feed, "feeds": f.feed,
		"collection": bsky.ProfileCollection, "rkey": "self", "uriPatterns": "*",
	}[name], "word")
}

// getProbeValue returns a value that a method must refuse, or that must change its response.
func getProbeValue(name string, parameter lexiconParameter) string {
	switch {
	case parameter.Type == "integer":
		return strconv.Itoa(*parameter.Minimum - 1)
	case name == "uriPatterns":
		return "*other*"
	case name == "excludeLanguages":
		return "de"
	case name == "excludeUrls" || name == "excludeDomains":
		return "https://other.test/"
	}
	return "other"
}

func listServedMethods() (methods []string) {
	for _, served := range slices.Concat(endpoint.ListStandard(), endpoint.ListLabelEndpoints(nil), (*apphost.Set)(nil).ListEndpoints("", "", nil), []endpoint.Endpoint{endpoint.NewGetRecord("")}) {
		if !strings.HasPrefix(served.NSID, "social.mumble.") {
			methods = append(methods, served.NSID)
		}
	}
	return slices.Sorted(slices.Values(methods))
}

func TestEveryLexiconParameterIsImplementedOrRefused(t *testing.T) {
	t.Parallel()
	var lexicons struct {
		Methods map[string]map[string]lexiconParameter
	}
	if text, err := os.ReadFile("testdata/parameters.json"); err != nil || json.Unmarshal(text, &lexicons) != nil {
		t.Fatalf("testdata/parameters.json is missing or malformed: %v", err)
	}
	expectEqual(t, "methods in testdata/parameters.json", slices.Sorted(maps.Keys(lexicons.Methods)), listServedMethods())
	fixture := newParameterFixture(t)
	for nsid, parameters := range lexicons.Methods {
		base := url.Values{"mutedList": {fixture.list}}
		for name, parameter := range parameters {
			if parameter.IsRequired || name == "q" || name == "query" {
				base.Set(name, fixture.getValidValue(name))
			}
		}
		if nsid == "app.bsky.feed.getFeedSkeleton" { // It serves only the view's own feeds.
			base.Set("feed", "latest")
		}
		for name, parameter := range parameters {
			if parametersWithoutEffect[nsid+" "+name] == "" {
				if err := checkParameter(fixture.client, nsid, base, name, parameter); err != nil {
					t.Errorf("%s, parameter %q: %v", nsid, name, err)
				}
			}
		}
	}
}

// checkParameter requires that each bound and known value of the parameter is accepted, and that its probe value has an effect.
func checkParameter(client querytest.Client, nsid string, base url.Values, name string, parameter lexiconParameter) error {
	send := func(values ...string) querytest.Response {
		params := maps.Clone(base)
		if name == "term" {
			params.Del("q")
		}
		if len(values) > 0 {
			params[name] = values
		} else if name == "term" {
			params.Set(name, "word")
		}
		// A response also arrives with the error of a lexicon that the client lacks.
		response, _ := client.TrySend(nsid, params)
		return response
	}
	baseline := send()
	// The fixture's generator has no service.
	if isGeneratorCall := nsid == "app.bsky.feed.getFeed"; baseline.Status != http.StatusOK && !(isGeneratorCall && baseline.Status == http.StatusBadGateway) {
		return fmt.Errorf("the request without it has status %d: %v", baseline.Status, baseline.Value)
	} else if isGeneratorCall && name == "cursor" {
		return nil // TestSkeletonsAreHydratedByTheRulesOfTheView checks that the generator receives it.
	}
	accepted := parameter.KnownValues
	if parameter.Type == "integer" {
		accepted = []string{strconv.Itoa(*parameter.Minimum), strconv.Itoa(*parameter.Maximum)}
	}
	for _, value := range accepted {
		if response := send(value); response.Status != baseline.Status {
			return fmt.Errorf("the value %q has status %d: %v", value, response.Status, response.Value)
		}
	}
	if probe := getProbeValue(name, parameter); reflect.DeepEqual(send(probe).Value, baseline.Value) {
		return fmt.Errorf("the value %q is neither refused nor changes the response", probe)
	}
	return nil
}

func TestSinceReturnsOnlyNewerItems(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	createFollow(alice, bob)
	list := blockNewList(network.CreateAccount("blocker"), alice, bob)
	client = client.As(alice)
	for _, request := range [][]string{{getTimeline}, {"app.bsky.feed.getListFeed", "list", list}} {
		expectPage := func(expected []string, pairs ...string) querytest.Response {
			t.Helper()
			client.Synchronize()
			page := client.Get(request[0], slices.Concat(request[1:], pairs)...)
			expectEqual(t, request[0], querytest.CollectTexts(page.Items("feed"), "post.uri"), expected)
			return page
		}
		older, held := createPost(bob, "older"), createPost(bob, "held")
		since := expectPage([]string{held}, "limit", "1").Text("startCursor")
		expectFields(t, expectPage(nil, "since", since).JSON, map[string]string{"cursor": since, "startCursor": ""})
		first, second, third := createPost(bob, "first"), createPost(bob, "second"), createPost(bob, "third")
		cursor := expectPage([]string{third, second}, "since", since, "limit", "2").Text("cursor")
		expectEqual(t, "last cursor", expectPage([]string{first}, "since", since, "cursor", cursor).Text("cursor"), since)
		expectPage([]string{older}, "cursor", since, "limit", "1")
	}
}

func TestTopQuotesOfOneVersion(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	post, other := createPost(alice, "post"), newQuote("")
	other["embed"].(object)["record"] = object{"uri": post, "cid": querytest.NewReference("other")["cid"]}
	liked, newer := alice.Create(bsky.PostCollection, newQuote(post)), alice.Create(bsky.PostCollection, newQuote(post))
	alice.Create(bsky.PostCollection, other)
	alice.Create(bsky.LikeCollection, newSubject(liked))
	version := querytest.NewReference(post)["cid"].(string)
	expectEqual(t, "quotes", findPosts(client, "app.bsky.feed.getQuotes", "uri", post, "cid", version, "sort", "top"), []string{liked, newer})
}

func TestSuggestionsArePaged(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	for _, name := range []string{"alice", "bob", "carol"} {
		createPost(network.CreateAccount(name), "post")
	}
	expectEqual(t, "handles", querytest.CollectTexts(client.ListAll("app.bsky.actor.getSuggestions", "actors", 2), "handle"), []string{"carol.test", "bob.test", "alice.test"})
}
