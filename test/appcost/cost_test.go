// Package appcost times the search, list and discovery methods on a network of real processes.
package appcost

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

var accountCount = flag.Int("accounts", 20, "number of accounts, each with 100 posts, and of the members of each list")

type object = map[string]any

// dataset has accounts that all follow the viewer, and like and answer its post. The viewer follows and lists all of them.
type dataset struct {
	b          *testing.B
	accounts   []*client.Client
	viewer     *client.Client
	corpus     string
	root       client.Ref
	list, pack string
}

func (d *dataset) check(err error) {
	if d.b.Helper(); err != nil {
		d.b.Fatal(err)
	}
}

func newRecord(collection string, fields object) object {
	fields["$type"], fields["createdAt"] = "app.bsky."+collection, time.Now().UTC().Format(time.RFC3339Nano)
	return fields
}

func (d *dataset) createRecord(collection string, fields object) client.Ref {
	created, err := d.viewer.CreateRecord(d.b.Context(), "app.bsky."+collection, newRecord(collection, fields))
	d.check(err)
	return client.Ref{URI: created.URI, CID: created.CID}
}

// createRecords returns once the view has the records.
func (d *dataset) createRecords(account *client.Client, records []object) error {
	for chunk := range slices.Chunk(records, 200) {
		var writes []object
		for _, record := range chunk {
			writes = append(writes, object{"$type": "com.atproto.repo.applyWrites#create", "collection": record["$type"], "value": record})
		}
		if err := account.Procedure(d.b.Context(), "com.atproto.repo.applyWrites", object{"repo": account.Session().DID, "writes": writes}, nil); err != nil {
			return err
		}
	}
	last, err := account.Post(d.b.Context(), "last")
	for deadline := time.Now().Add(daemontest.Timeout); last.URI != "" && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, err = account.GetPost(d.b.Context(), last.URI); err == nil {
			break
		}
	}
	return err
}

func (d *dataset) generateRecords(number int, parent client.Ref) (records []object) {
	random := rand.New(rand.NewPCG(1, uint64(number)))
	for range 98 {
		records = append(records, newRecord("feed.post", object{"text": d.corpus[random.IntN(len(d.corpus)-120):][:120]}))
	}
	return append(records,
		newRecord("feed.post", object{"text": "reply", "tags": []string{fmt.Sprint("tag", number%7)}, "reply": object{"root": d.root, "parent": parent}}),
		newRecord("feed.like", object{"subject": d.root}), newRecord("graph.follow", object{"subject": d.viewer.Session().DID}),
		newRecord("feed.generator", object{"did": "did:web:feeds.test", "displayName": fmt.Sprint("Feed ", number)}),
		newRecord("graph.starterpack", object{"name": fmt.Sprint("Pack ", number), "list": d.list}))
}

func createDataset(b *testing.B) *dataset {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views, topology.ViewPartitions = 1, 1, 1, 2
	hostURL := clustertest.Start(b, topology).Manifest().SelectRole(cluster.RoleHost)[0].URL
	signUp := func(name string) (*client.Client, error) {
		handle := name + "." + strings.Replace(strings.TrimPrefix(hostURL, "http://"), ":", "-", 1) + ".test"
		return client.SignUp(b.Context(), hostURL, client.SignUpInput{Handle: handle}, client.Options{})
	}
	viewer, err := signUp("viewer")
	d := &dataset{b: b, viewer: viewer, accounts: make([]*client.Client, *accountCount), corpus: population.GenerateCorpus(1)}
	d.check(err)
	d.root = d.createRecord("feed.post", object{"text": "root"})
	d.list = d.createRecord("graph.list", object{"name": "All", "purpose": "app.bsky.graph.defs#modlist"}).URI
	d.pack = d.createRecord("graph.starterpack", object{"name": "All", "list": d.list}).URI
	var writers errgroup.Group
	writers.SetLimit(16)
	for number := range d.accounts {
		writers.Go(func() (err error) {
			if d.accounts[number], err = signUp(fmt.Sprint("user", number)); err != nil {
				return err
			}
			return d.createRecords(d.accounts[number], d.generateRecords(number, client.Ref{URI: d.root.URI + "-deleted", CID: d.root.CID}))
		})
	}
	d.check(writers.Wait())
	var records []object
	for _, account := range d.accounts {
		did := account.Session().DID
		records = append(records, newRecord("graph.follow", object{"subject": did}), newRecord("graph.listitem", object{"list": d.list, "subject": did}))
	}
	d.check(d.createRecords(viewer, records))
	return d
}

// measureQuery reports the first call, whose cells are mostly not cached, and the median of the later ones.
func (d *dataset) measureQuery(name, method, query string) {
	params, err := url.ParseQuery(query)
	d.check(err)
	d.b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		var response json.RawMessage
		for b.Loop() {
			start := time.Now()
			if err := d.viewer.Query(b.Context(), "app.bsky."+method, params, &response); err != nil {
				b.Fatal(err)
			}
			durations = append(durations, time.Since(start))
		}
		b.ReportMetric(durations[0].Seconds()*1000, "first-ms")
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
		b.ReportMetric(float64(len(response)), "response-B")
	})
}

// BenchmarkMethods reads through the host. Run it with -benchtime 21x.
func BenchmarkMethods(b *testing.B) {
	d := createDataset(b)
	counts := make(map[string]int)
	words := strings.Fields(strings.ReplaceAll(d.corpus, "#", ""))
	for _, word := range words {
		counts[word]++
	}
	slices.Sort(words)
	words = slices.Compact(words)
	slices.SortStableFunc(words, func(a, b string) int { return counts[b] - counts[a] })
	self, other := "actor="+d.viewer.Session().DID, "actor="+d.accounts[0].Session().DID
	for _, query := range [][3]string{
		{"Timeline", "feed.getTimeline", ""},
		{"CommonWord", "feed.searchPosts", "q=" + words[0]},
		{"RareWord", "feed.searchPosts", "q=" + words[5000]},
		{"ThreeWords", "feed.searchPosts", "q=" + strings.Join(words[20:23], "+")},
		{"TopPosts", "feed.searchPosts", "sort=top&q=" + words[50]},
		{"RarePhrase", "feed.searchPosts", `q="` + strings.Repeat(words[1]+"+", 6)},
		{"FollowedOnly", "feed.searchPostsV2", "following=true&query=" + words[60]},
		{"Accounts", "actor.searchActors", "q=user"},
		{"Typeahead", "actor.searchActorsTypeahead", "q=user12"},
		{"Feeds", "unspecced.getPopularFeedGenerators", "query=feed"},
		{"Packs", "graph.searchStarterPacksV2", "q=pack"},
		{"Trends", "unspecced.getTrends", ""},
		{"Category", "unspecced.getSuggestedUsersForExplore", "category=" + words[70]},
		{"SuggestedFollows", "graph.getSuggestedFollowsByActor", self},
		{"KnownFollowers", "graph.getKnownFollowers", self},
		{"NoKnownFollowers", "graph.getKnownFollowers", other},
		{"ListFeed", "feed.getListFeed", "list=" + d.list},
		{"Lists", "graph.getListsWithMembership", other},
		{"Pack", "graph.getStarterPack", "starterPack=" + d.pack},
		{"Groups", "notification.getGroupedNotifications", ""},
		{"DetachedReplies", "feed.getPostThread", "uri=" + d.root.URI},
	} {
		d.measureQuery(query[0], query[1], query[2])
	}
	d.check(d.viewer.Procedure(b.Context(), "app.bsky.bookmark.createBookmark", d.root, nil))
	d.measureQuery("Bookmarks", "bookmark.getBookmarks", "")
	d.measureQuery("TimelineWithBookmark", "feed.getTimeline", "")
	d.check(d.viewer.Procedure(b.Context(), "app.bsky.graph.muteActorList", object{"list": d.list}, nil))
	d.measureQuery("FollowsWithMutedList", "graph.getFollows", self)
}
