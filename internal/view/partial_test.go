package view

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/viewstate"
)

var itemCollections = viewstate.NewCollections([]string{itemCollection}, bsky.ListAccountCollections())

// newPartialView returns a view of the items that is not started, and the public URL of a host whose proxy calls rewrite.
func newPartialView(t *testing.T, rewrite func(*http.Request) int, apps ...app.App) (v *testView, hostURL string) {
	t.Parallel()
	v = &testView{Network: &indexertest.Network{Directory: identitytest.Start(t)}, t: t}
	v.Host, hostURL = hosttest.StartBehindProxy(t, v.Directory.URL, rewrite)
	v.config = Config{DirectoryURL: v.Directory.URL, Collections: itemCollections, CacheBytes: 64 << 20}
	v.setApps(apps...)
	return v, hostURL
}

func (v *testView) listPaths(account *hosttest.Account) (paths []string, err error) {
	var page struct {
		Records     []struct{ Path string }
		Collections []string
	}
	if err := v.Client().Query(v.t.Context(), "social.mumble.view.listRecords", url.Values{"did": {string(account.DID)}}, &page); err != nil {
		return nil, err
	} else if !slices.Equal(page.Collections, itemCollections.Stored) {
		v.t.Errorf("collections = %v, expected %v", page.Collections, itemCollections.Stored)
	}
	for _, record := range page.Records {
		paths = append(paths, record.Path)
	}
	return paths, nil
}

func (v *testView) waitForPaths(account *hosttest.Account, expected ...string) {
	v.t.Helper()
	daemontest.WaitUntil(v.t, "the view has the stored records of "+account.Handle, func() error {
		if paths, err := v.listPaths(account); err != nil || !slices.Equal(paths, expected) {
			return fmt.Errorf("paths = %q, error = %v, expected %q", paths, err, expected)
		}
		return nil
	})
}

func (v *testView) expectUntracked(account *hosttest.Account) {
	v.t.Helper()
	if paths, err := v.listPaths(account); !xrpc.HasErrorName(err, "RepoNotFound") {
		v.t.Errorf("paths of %s = %q, error = %v, expected RepoNotFound", account.Handle, paths, err)
	}
}

// Without a stream, the view is in the position of one whose relays hide everything.
func TestPartialViewTracksExactlyTheAccountsWithSelectedRecords(t *testing.T) {
	dropFilter := func(r *http.Request) int {
		query := r.URL.Query()
		if query.Del("collection"); !strings.HasSuffix(r.URL.Path, ".getRecord") {
			r.URL.RawQuery = query.Encode()
		}
		return 0
	}
	for name, variant := range map[string]struct {
		rewrite   func(*http.Request) int
		hasStream bool
	}{
		"filtered stream":      {func(*http.Request) int { return 0 }, true},
		"host without filters": {dropFilter, true},
		"no stream":            {func(*http.Request) int { return 0 }, false},
		"standard host":        {hosttest.RefuseExtensions, false},
	} {
		t.Run(name, func(t *testing.T) {
			v, hostURL := newPartialView(t, variant.rewrite, newItemApp(10))
			if variant.hasStream {
				v.config.Relays = []string{hostURL}
			}
			early, late, unrelated := v.Host.CreateAccount("early"), v.Host.CreateAccount("late"), v.Host.CreateAccount("unrelated")
			writeUnselected := func(text string) {
				for _, account := range []*hosttest.Account{unrelated, early, late} {
					v.putRecord(account, "com.example.other", "a", map[string]any{"text": text})
					v.putRecord(account, bsky.ProfileCollection, "self", map[string]any{"displayName": text})
				}
			}
			writeUnselected("first")
			v.putRecord(early, itemCollection, "a", map[string]any{"text": "item"})
			v.startNode()
			v.waitForPaths(early, bsky.ProfilePath, itemCollection+"/a")
			v.expectUntracked(late)

			writeUnselected("second")
			v.putRecord(late, itemCollection, "b", map[string]any{"text": "item"})
			v.waitForItemCount(2)
			v.Restart()
			v.WaitUntilReady()
			if _, err := early.Write(t.Context(), "deleteRecord", map[string]any{"collection": itemCollection, "rkey": "a"}); err != nil {
				t.Fatal(err)
			}
			if err := late.Client.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil); err != nil {
				t.Fatal(err)
			}
			v.waitForItemCount(0)
			v.waitForPaths(early, bsky.ProfilePath)
			v.expectUntracked(unrelated)
		})
	}
}

func TestPartialViewTracksItsViewersAndRefusesWhatItCannotAnswer(t *testing.T) {
	const countFollows = "com.example.countFollows"
	v, hostURL := newPartialView(t, func(*http.Request) int { return 0 }, app.App{Name: "follows", Queries: []app.Query{{
		NSID: countFollows, RequiresViewer: true, Handle: func(reader app.Reader) (any, error) { return reader.Count(app.FollowsOf(reader.Viewer())), nil },
	}}})
	v.config.Relays = []string{hostURL}
	viewer, other := v.Host.CreateAccount("viewer"), v.Host.CreateAccount("other")
	follow := func(recordKey string) {
		v.putRecord(viewer, bsky.FollowCollection, recordKey, map[string]any{"subject": "did:web:" + recordKey + ".test", "createdAt": "2025-01-01T00:00:00Z"})
	}
	follow("3kaaaaaaaaaa2")
	v.startNode()
	reader := viewer.Client
	reader.Header = http.Header{"Atproto-Proxy": {v.Node.DID + "#bsky_appview"}}
	waitForCount := func(expected int) {
		t.Helper()
		daemontest.WaitUntil(t, "the view has the viewer's follows", func() error {
			var count int
			if err := reader.Query(t.Context(), countFollows, nil, &count); err != nil || count != expected {
				return fmt.Errorf("count = %d, error = %v, expected %d", count, err, expected)
			}
			return nil
		})
	}
	forger := v.Client()
	forger.Token, _ = servicetoken.Sign(servicetoken.Claims{Issuer: other.DID, Audience: v.Node.DID, Method: countFollows, ExpiresAt: time.Now().Add(time.Hour).Unix()},
		signing.DerivePrivateKey(signing.K256, []byte("another key")))
	daemontest.WaitUntil(t, "a token with another key is refused", func() error {
		if err := forger.Query(t.Context(), countFollows, nil, nil); !xrpc.HasErrorName(err, "BadJwtSignature") {
			return fmt.Errorf("error = %v, expected BadJwtSignature", err)
		}
		return nil
	})
	anonymous := v.Client()
	anonymous.Header = http.Header{"Mumble-Min-Rev": {string(other.DID) + "=2222222222223"}, "Mumble-Min-Rev-Timeout-Ms": {"300"}}
	if err := anonymous.Query(t.Context(), "social.mumble.view.getRepoStatus", url.Values{"did": {string(other.DID)}}, nil); !xrpc.HasErrorName(err, "NotYet") {
		t.Errorf("minimum revision of an untracked account: error = %v, expected NotYet", err)
	}
	waitForCount(1)
	follow("3kaaaaaaaaaa3")
	waitForCount(2)
	v.expectUntracked(other)

	params := url.Values{"actor": {string(viewer.DID)}, "did": {string(viewer.DID)}, "repo": {string(viewer.DID)}, "collection": {bsky.PostCollection}, "rkey": {"a"}}
	for _, nsid := range []string{"app.bsky.actor.getProfile", "app.bsky.feed.getAuthorFeed", "com.atproto.repo.getRecord", "com.atproto.sync.getRepo"} {
		if err := v.Client().Query(t.Context(), nsid, params, nil); !xrpc.HasErrorName(err, "MethodNotImplemented") {
			t.Errorf("%s: error = %v, expected MethodNotImplemented", nsid, err)
		}
	}
}

func TestIndexerServesOnlyQueryNodesAndSuccessorsWithItsCollections(t *testing.T) {
	const secret, refusal = "secret of the partial view", "--with-collection"
	v, _ := newPartialView(t, func(*http.Request) int { return 0 }, newItemApp(10))
	alice := v.Host.CreateAccount("alice")
	v.putRecord(alice, itemCollection, "a", map[string]any{"text": "item"})
	location := archivetest.NewLocation()
	startIndexer := func(collections viewstate.Collections, isStandby bool) (indexerURL string) {
		instance := daemontest.New(t, "indexer", func(node *daemon.Node) (*indexer.Indexer, error) {
			return indexer.Open(node, indexer.Config{
				DirectoryURL: v.Directory.URL, Indexes: v.apps.Indexes(), Collections: collections, Slots: ids.AllSlots, Standby: isStandby,
				CacheBytes: 32 << 20, Replication: replication.Config{Secret: secret},
			})
		})
		instance.Config.Archive = location
		instance.Start()
		return instance.URL
	}
	sourceURL := startIndexer(itemCollections, false)
	v.config = Config{IndexerURLs: []string{sourceURL}, Secret: secret, Collections: itemCollections, CacheBytes: 64 << 20}
	v.startNode()
	v.waitForPaths(alice, itemCollection+"/a")

	fullNode := daemontest.New(t, "view", func(node *daemon.Node) (*View, error) {
		return Open(node, Config{IndexerURLs: []string{sourceURL}, Secret: secret, Apps: v.apps, CacheBytes: 64 << 20})
	})
	fullNode.Start()
	daemontest.WaitUntil(t, "the query node without collections is refused", func() error {
		partitions := fullNode.Service.Routing().Table().Partitions()
		if len(partitions) == 0 {
			return errors.New("it has no partition")
		}
		if _, err := partitions[0].Fill(t.Context(), viewstate.FeedPosition{}, nil); !strings.Contains(fmt.Sprint(err), refusal) {
			return fmt.Errorf("its fill has error = %v", err)
		}
		return nil
	})
	if err := fullNode.Client().Query(t.Context(), "app.bsky.feed.getAuthorFeed", url.Values{"actor": {string(alice.DID)}}, nil); err == nil {
		t.Error("a query node without collections has served a feed that lacks every post")
	}

	connector := remote.NewConnector(v.Node.Network, secret, nil)
	successor := connector.Connect(startIndexer(viewstate.Collections{}, true))
	daemontest.WaitUntil(t, "the successor without collections is refused", func() error {
		description, err := successor.Describe(t.Context())
		if err == nil && description.Import == nil {
			err = successor.Import(t.Context(), []string{sourceURL})
		} else if err == nil && strings.Contains(description.Import.LastError, refusal) {
			return nil
		}
		return fmt.Errorf("its import is %+v, with error %v", description.Import, err)
	})
}

func TestDataDirectoryKeepsItsCollections(t *testing.T) {
	for name, change := range map[string][2]viewstate.Collections{
		"to full": {itemCollections, {}}, "to partial": {{}, itemCollections}, "to others": {itemCollections, viewstate.NewCollections(itemCollections.Stored, nil)},
	} {
		t.Run(name, func(t *testing.T) {
			v, _ := newPartialView(t, func(*http.Request) int { return 0 }, newItemApp(10))
			v.putRecord(v.Host.CreateAccount("alice"), itemCollection, "a", map[string]any{"text": "item"})
			v.config.Collections = change[0]
			v.startNode()
			v.waitForItemCount(1)
			if err := v.Stop(); err != nil {
				t.Fatal(err)
			}
			v.config.Collections = change[1]
			if err := v.TryStart(); err == nil || !strings.Contains(err.Error(), "--collection "+itemCollection) {
				t.Errorf("error = %v, expected one that names the collections", err)
			}
		})
	}
}

func TestPartialViewRefusesStreamsOfACollectionThatItDoesNotStore(t *testing.T) {
	v, hostURL := newPartialView(t, func(*http.Request) int { return 0 })
	v.config.Relays = []string{hostURL}
	v.startNode()
	// An accepted filter leads to the check of the WebSocket handshake.
	for collection, expected := range map[string]int{
		bsky.PostCollection: http.StatusNotImplemented, "app.bsky.feed.*": http.StatusNotImplemented,
		bsky.FollowCollection: http.StatusUpgradeRequired, "app.bsky.graph.*": http.StatusUpgradeRequired,
	} {
		for _, target := range []string{"/xrpc/social.mumble.view.subscribeChanges?collection=", "/subscribe?wantedCollections="} {
			response, err := http.Get(v.URL + target + collection)
			if err != nil {
				t.Fatal(err)
			}
			if _ = response.Body.Close(); response.StatusCode != expected {
				t.Errorf("%s%s: status = %d, expected %d", target, collection, response.StatusCode, expected)
			}
		}
	}
}
