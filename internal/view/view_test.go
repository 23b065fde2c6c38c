package view

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/query/apphost"
)

// testView is a view on a network. It reads apps at each start.
type testView struct {
	*indexertest.Network
	*daemontest.Instance[*View]
	t        *testing.T
	apps     *apphost.Set
	config   Config
	indexers []*daemontest.Instance[*indexer.Indexer] // Of a partitioned view.
}

func startTestView(t *testing.T, apps ...app.App) *testView {
	t.Parallel()
	v := &testView{Network: indexertest.StartNetwork(t), t: t}
	v.config = Config{DirectoryURL: v.Directory.URL, Relays: []string{v.Host.URL}, CacheBytes: 64 << 20}
	v.setApps(apps...)
	v.startNode()
	return v
}

var testSlotRanges = []ids.SlotRange{{First: 0, Last: 511}, {First: 512, Last: 1023}}

// startPartitionedView starts a query node over two partitions. resolver may be nil.
func startPartitionedView(t *testing.T, network *indexertest.Network, memberCount int, resolver netclient.Resolver) *testView {
	v := &testView{Network: network, t: t, config: Config{CacheBytes: 64 << 20}}
	for _, slots := range testSlotRanges {
		var secret atomic.Value
		group := replicationtest.New(t, "indexer", memberCount, func(node *daemon.Node, members replication.Config) (*indexer.Indexer, error) {
			secret.Store(members.Secret)
			return indexer.Open(node, indexer.Config{
				DirectoryURL: v.Directory.URL, Relays: []string{v.Host.URL}, Indexes: v.apps.Indexes(), Slots: slots, CacheBytes: 32 << 20, Replication: members,
			})
		})
		for _, member := range group.Members {
			member.Config.Resolver = cmp.Or(resolver, member.Config.Resolver)
		}
		group.Start()
		v.indexers = append(v.indexers, group.Members...)
		v.config.IndexerURLs, v.config.Secret = append(v.config.IndexerURLs, group.URL), secret.Load().(string)
	}
	v.startNode()
	return v
}

func (v *testView) startNode() {
	v.Instance = daemontest.Start(v.t, "view", func(node *daemon.Node) (*View, error) {
		config := v.config
		config.Apps = v.apps
		return Open(node, config)
	})
}

func (v *testView) setApps(apps ...app.App) {
	var err error
	if v.apps, err = apphost.NewSet(apps...); err != nil {
		v.t.Fatal(err)
	}
}

func (v *testView) restartWithApps(apps ...app.App) {
	if err := v.Stop(); err != nil {
		v.t.Fatal(err)
	}
	v.setApps(apps...)
	v.Start()
	v.WaitUntilReady()
}

func (v *testView) putRecord(account *hosttest.Account, collection, recordKey string, record map[string]any) {
	v.t.Helper()
	record["$type"] = collection
	if _, err := account.Write(v.t.Context(), "putRecord", map[string]any{"collection": collection, "rkey": recordKey, "record": record}); err != nil {
		v.t.Fatal(err)
	}
}

const itemCollection, countItems = "com.example.item", "com.example.countItems"

// newItemApp counts the items whose text has at most maxLength bytes. It panics for an empty text or key.
func newItemApp(maxLength int) app.App {
	return app.App{
		Name: "items",
		Lexicons: []string{fmt.Sprintf(`{"lexicon": 1, "id": %q, "defs": {"main": {"type": "record", "key": "any",
			"record": {"type": "object", "properties": {"text": {"type": "string", "maxLength": %d}}}}}}`, itemCollection, maxLength)},
		Indexes: []app.Index{{Name: "byInitial", Collections: []string{itemCollection}, Extract: func(record app.Record, emit func(key, value string)) {
			emit("*", "")
			emit(record.Value.Get("text").Text()[:1], "")
		}}},
		Queries: []app.Query{{NSID: countItems, Handle: func(reader app.Reader) (any, error) {
			return reader.Count(app.List{Index: "byInitial", Key: reader.Param("key")[:1]}), nil
		}}},
	}
}

func (v *testView) waitForItemCount(expected int) {
	v.t.Helper()
	daemontest.WaitUntil(v.t, "the view has the expected items", func() error {
		var count int
		if err := v.Client().Query(v.t.Context(), countItems, url.Values{"key": {"*"}}, &count); err != nil || count != expected {
			return fmt.Errorf("count=%d, error = %v; expected %d", count, err, expected)
		}
		return nil
	})
}

func TestEditedLexiconRebuildsTheIndexesOfItsApp(t *testing.T) {
	v := startTestView(t, newItemApp(10))
	v.CreateAccounts(1)
	for length := 1; length <= 3; length++ {
		v.putRecord(v.Accounts[0], itemCollection, fmt.Sprint(length), map[string]any{"text": strings.Repeat("x", length)})
	}
	v.waitForItemCount(3)
	for _, maxLength := range []int{1, 2} {
		v.restartWithApps(newItemApp(maxLength))
		v.waitForItemCount(maxLength)
		if metrics, err := scrape.Fetch(t.Context(), v.Client().HTTP, v.URL); err != nil || metrics.Sum("indexer_invalid_records_total") < float64(3-maxLength) {
			t.Errorf("indexer_invalid_records_total is below %d; error = %v", 3-maxLength, err)
		}
	}
}

func TestPanicsOfAnAppAreContainedAndCounted(t *testing.T) {
	v := startTestView(t, newItemApp(10))
	v.CreateAccounts(1)
	for index, text := range []string{"", "a", "b"} {
		v.putRecord(v.Accounts[0], itemCollection, fmt.Sprint(index), map[string]any{"text": text})
	}
	if err := v.Client().Query(t.Context(), countItems, nil, nil); !xrpc.HasErrorName(err, "InternalServerError") {
		t.Errorf("error = %v, expected InternalServerError", err)
	}
	v.waitForItemCount(2)
	metrics, err := scrape.Fetch(t.Context(), v.Client().HTTP, v.URL)
	for _, name := range []string{"indexer_extract_panics_total", "query_app_panics_total"} {
		if metrics.Sum(name) == 0 {
			t.Errorf("%s is zero; error = %v", name, err)
		}
	}
}

func TestQueryNodeReportsTheStalenessOfItsPartitions(t *testing.T) {
	t.Parallel()
	v := startPartitionedView(t, indexertest.StartNetwork(t), 1, nil)
	waitForStaleness := func(cause string, stopErr error) {
		daemontest.WaitUntil(t, "the view is stale because of the "+cause, func() error {
			metrics, err := scrape.Fetch(t.Context(), v.Client().HTTP, v.URL)
			if seconds := metrics.SumByLabel("sync_staleness_seconds", "cause"); seconds[cause] < 2 {
				return fmt.Errorf("staleness = %v, error = %v", seconds, err)
			}
			return stopErr
		})
	}
	waitForStaleness("directory", v.Directory.Stop())
	waitForStaleness("partition", errors.Join(v.indexers[0].Stop(), v.indexers[1].Stop()))
}

func TestAddingAnAppUnderLoadFailsNoRead(t *testing.T) {
	t.Parallel()
	v := startPartitionedView(t, indexertest.StartNetwork(t), 3, nil)
	accounts, client := createAccountInEachPartition(v.Host, v.Host), v.Client()
	var itemCount atomic.Int64
	var isFinished atomic.Bool
	var load errgroup.Group
	stopLoad := func() error { isFinished.Store(true); return load.Wait() }
	defer stopLoad()
	for _, account := range accounts {
		v.waitForHandle(account.DID, account.Handle)
		load.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				item := map[string]any{"collection": itemCollection, "record": map[string]any{"$type": itemCollection, "text": "item"}}
				_, err = account.Write(t.Context(), "createRecord", item)
				// No cache has this URI, so the read needs every partition.
				uri := bsky.FormatURI(account.DID, fmt.Sprint(bsky.PostCollection, "/", itemCount.Add(1)))
				err = errors.Join(err, client.Query(t.Context(), "app.bsky.feed.getPosts", url.Values{"uris": {uri}}, nil))
			}
			return err
		})
	}
	v.setApps(newItemApp(10))
	for _, member := range v.indexers {
		if err := member.Stop(); err != nil {
			t.Fatal(err)
		}
		member.Start()
		member.WaitUntilReady()
	}
	v.startNode()
	v.waitForResponse(countItems, url.Values{"key": {"*"}}, "<nil>") // From now on the feed maintains the count.
	v.putRecord(accounts[0], itemCollection, "last", map[string]any{"text": "item"})
	if err := stopLoad(); err != nil {
		t.Fatal(err)
	}
	v.waitForItemCount(int(itemCount.Load()) + 1)
}
