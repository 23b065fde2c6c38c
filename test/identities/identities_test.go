// Package identities_test runs real directories, relays and views against hosts that contradict themselves, and
// against identities that change in unusual ways.
package identities_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
)

// network has two scripted hosts. view-0 reads real relays, and the partitioned view-1 reads the hosts' own streams,
// as if its relays verified nothing.
type network struct {
	oldHost, newHost *scriptedHost
	directory        plc.Client
	views            []cluster.Node
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startNetwork(t *testing.T) *network {
	n := &network{oldHost: startScriptedHost(t), newHost: startScriptedHost(t)}
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays = 1, 2
	topology.Args = map[string][]string{cluster.RoleRelay: {"--host", n.oldHost.url, "--host", n.newHost.url}}
	topology.Services = map[string]cluster.ServiceOverride{"view-1": {Partitions: 2}}
	manifest := clustertest.Start(t, topology, func(plan *cluster.Plan) {
		for _, node := range plan.Nodes {
			if index := slices.Index(node.Args, "--relay"); node.Role == cluster.RoleIndexer {
				node.Args[index+1], node.Args[index+3] = n.oldHost.url, n.newHost.url
			}
		}
	}).Manifest()
	n.directory = plc.Client{HTTP: http.DefaultClient, BaseURL: manifest.SelectRole(cluster.RoleDirectory)[0].URL}
	n.views = manifest.SelectRole(cluster.RoleView)
	return n
}

// account is a did:plc whose first post on the old host every view shows.
type account struct {
	*repotest.Repo
	genesis          *plc.Operation
	userKey, hostKey signing.PrivateKey // Its rotation keys, by rank.
}

func (n *network) createAccount(t *testing.T) account {
	a, signingKey := account{userKey: signing.GenerateK256(), hostKey: signing.GenerateK256()}, signing.GenerateK256()
	var err error
	a.genesis, err = plc.NewGenesis(plc.NewData(signingKey.Public(), "scripted.test", n.oldHost.url, a.userKey.Public(), a.hostKey.Public()), a.hostKey)
	requireNoError(t, err)
	requireNoError(t, n.directory.Submit(t.Context(), a.genesis.DID(), a.genesis))
	a.Repo = repotest.New(a.genesis.DID(), signingKey)
	n.oldHost.writePost(t, a.Repo, "first")
	n.waitForPosts(t, a.Repo, "first")
	return a
}

// replaceIdentity submits a successor of the genesis operation, which nullifies any that a lower key has signed.
func (n *network) replaceIdentity(t *testing.T, a account, data plc.Data, key signing.PrivateKey) {
	operation, err := plc.NewUpdate(a.genesis.CID, data, key)
	requireNoError(t, err)
	requireNoError(t, n.directory.Submit(t.Context(), a.DID, operation))
}

// readPosts returns the texts of an author's feed in alphabetical order.
func readPosts(t *testing.T, client xrpc.Client, did ids.DID) (texts []string, err error) {
	var page struct {
		Feed []struct {
			Post struct{ Record struct{ Text string } }
		}
	}
	err = client.Query(t.Context(), "app.bsky.feed.getAuthorFeed", url.Values{"actor": {string(did)}}, &page)
	for _, item := range page.Feed {
		texts = append(texts, item.Post.Record.Text)
	}
	slices.Sort(texts)
	return texts, err
}

// waitForPosts waits until every view has the head of repository, and shows exactly the expected texts.
func (n *network) waitForPosts(t *testing.T, repository *repotest.Repo, expected ...string) {
	t.Helper()
	slices.Sort(expected)
	for _, view := range n.views {
		client := xrpc.Client{HTTP: http.DefaultClient, BaseURL: view.URL}
		daemontest.WaitUntil(t, view.Name+" has the head", func() error {
			var status struct{ Commit, SyncState string }
			err := client.Query(t.Context(), "social.mumble.view.getRepoStatus", url.Values{"did": {string(repository.DID)}}, &status)
			if err != nil || status.Commit != repository.Head.CID.String() || status.SyncState != "synchronized" {
				return fmt.Errorf("status is %+v (error: %v), expected commit %s", status, err, repository.Head.CID)
			}
			if texts, err := readPosts(t, client, repository.DID); !slices.Equal(texts, expected) {
				return fmt.Errorf("the posts are %q (error: %v), expected %q", texts, err, expected)
			}
			return nil
		})
	}
}

// expectSupersededPost writes a post on a host that the identity no longer names, with a revision ahead of any other,
// and checks that no view reaches that revision while a read waits for it.
func (n *network) expectSupersededPost(t *testing.T, host *scriptedHost, repository *repotest.Repo) {
	t.Helper()
	repository.Now = func() time.Time { return time.Now().Add(time.Minute) }
	commit := host.writePost(t, repository, "superseded")
	for _, view := range n.views {
		header := http.Header{"Mumble-Min-Rev": {fmt.Sprintf("%s=%s", commit.DID, commit.Rev)}, "Mumble-Min-Rev-Timeout-Ms": {"2000"}}
		if texts, err := readPosts(t, xrpc.Client{HTTP: http.DefaultClient, BaseURL: view.URL, Header: header}, commit.DID); err == nil {
			t.Errorf("%s reached the superseded revision %s, with the posts %q", view.Name, commit.Rev, texts)
		}
	}
}

func TestViewsFollowTheCurrentHost(t *testing.T) {
	n := startNetwork(t)
	for name, scenario := range map[string]func(*testing.T){
		"equivocation": n.testEquivocation, "rollback": n.testRollback, "nullification": n.testNullification,
		"reused key": n.testReusedKey, "did:web": n.testWebIdentity,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(t)
		})
	}
}

// testEquivocation signs two commits with one revision, and then stands by the second.
func (n *network) testEquivocation(t *testing.T) {
	a := n.createAccount(t)
	instant := time.Now()
	a.Now = func() time.Time { return instant }
	fork := a.Clone()
	n.oldHost.writePost(t, fork, "retracted")
	n.waitForPosts(t, fork, "first", "retracted")
	n.oldHost.writePost(t, a.Repo, "kept")
	n.waitForPosts(t, a.Repo, "first", "kept")
}

// testRollback continues a repository from a backup that lacks its last commit.
func (n *network) testRollback(t *testing.T) {
	a := n.createAccount(t)
	backup := a.Clone()
	n.oldHost.writePost(t, a.Repo, "lost")
	n.waitForPosts(t, a.Repo, "first", "lost")
	n.oldHost.writePost(t, backup, "restored")
	n.waitForPosts(t, backup, "first", "restored")
}

// testNullification lets the host's rotation key move the account, and the user's key undo that.
func (n *network) testNullification(t *testing.T) {
	a := n.createAccount(t)
	moved := a.Clone()
	moved.Key = signing.GenerateK256()
	n.replaceIdentity(t, a, a.genesis.Data.WithSigningKey(moved.Key.Public()).WithHost(n.newHost.url), a.hostKey)
	n.newHost.writePost(t, moved, "nullified")
	n.waitForPosts(t, moved, "first", "nullified")

	n.replaceIdentity(t, a, a.genesis.Data, a.userKey)
	n.expectSupersededPost(t, n.newHost, moved)
	n.waitForPosts(t, a.Repo, "first")
	n.oldHost.writePost(t, a.Repo, "recovered")
	n.waitForPosts(t, a.Repo, "first", "recovered")
}

// testReusedKey moves an account without a new key, so the old host's commits are still validly signed.
func (n *network) testReusedKey(t *testing.T) {
	a := n.createAccount(t)
	stale := a.Clone()
	n.newHost.serveRepo(a.Repo)
	n.replaceIdentity(t, a, a.genesis.Data.WithHost(n.newHost.url), a.userKey)
	n.expectSupersededPost(t, n.oldHost, stale)
	n.newHost.writePost(t, a.Repo, "moved")
	n.waitForPosts(t, a.Repo, "first", "moved")
}

// testWebIdentity moves an account by changing its document, which no event announces.
func (n *network) testWebIdentity(t *testing.T) {
	var document atomic.Pointer[plc.Document]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = xrpc.WriteJSON(w, document.Load()) }))
	defer server.Close()
	did := ids.DID(netclient.WebDID(strings.Replace(server.URL, "127.0.0.1", "localhost", 1)))
	publishDocument := func(repository *repotest.Repo, host *scriptedHost) {
		document.Store(new(plc.NewData(repository.Key.Public(), "web.test", host.url).FormatDocument(did)))
	}
	stale := repotest.New(did, signing.GenerateP256())
	publishDocument(stale, n.oldHost)
	n.oldHost.writePost(t, stale, "first")
	n.waitForPosts(t, stale, "first")

	moved := stale.Clone()
	moved.Key = signing.GenerateK256()
	publishDocument(moved, n.newHost)
	n.expectSupersededPost(t, n.oldHost, stale)
	n.newHost.writePost(t, moved, "moved")
	n.waitForPosts(t, moved, "first", "moved")
}
