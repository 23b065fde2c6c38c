package view

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/query/apphost"
)

// testView is a view on a network. It reads apps at each start.
type testView struct {
	*indexertest.Network
	*daemontest.Instance[*View]
	t        *testing.T
	apps     []app.App
	indexers []*daemontest.Instance[*indexer.Indexer] // Of a partitioned view.
}

func startTestView(t *testing.T, apps ...app.App) *testView {
	t.Parallel()
	v := &testView{Network: indexertest.StartNetwork(t), t: t, apps: apps}
	v.Instance = daemontest.Start(t, "view", func(node *daemon.Node) (*View, error) {
		set, err := apphost.NewSet(v.apps...)
		if err != nil {
			return nil, err
		}
		return Open(node, Config{DirectoryURL: v.Directory.URL, Relays: []string{v.Host.URL}, Apps: set, CacheBytes: 64 << 20})
	})
	return v
}

func (v *testView) restartWithApps(apps ...app.App) {
	if err := v.Stop(); err != nil {
		v.t.Fatal(err)
	}
	v.apps = apps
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
