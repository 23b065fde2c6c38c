//go:build linux

package peers

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scrape"
)

const password = "correct horse battery"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// network is a directory, two hosts, a relay and a view, as processes.
type network struct {
	*clustertest.Network
	t                      *testing.T
	directory, relay, view cluster.Node
	hosts                  []cluster.Node
}

func startNetwork(t *testing.T, edits ...func(*cluster.Plan)) *network {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 2, 1, 1
	n := &network{Network: clustertest.Start(t, topology, edits...), t: t}
	manifest := n.Manifest()
	n.directory, n.hosts = manifest.SelectRole(cluster.RoleDirectory)[0], manifest.SelectRole(cluster.RoleHost)
	n.relay, n.view = manifest.SelectRole(cluster.RoleRelay)[0], manifest.SelectRole(cluster.RoleView)[0]
	return n
}

func (n *network) signUp(hostURL, name string) *client.Client {
	n.t.Helper()
	server, err := hostapi.NewClient(http.DefaultClient, hostURL).DescribeServer(n.t.Context())
	requireNoError(n.t, err)
	handle, err := migration.CompleteHandle(name, server)
	requireNoError(n.t, err)
	input := client.SignUpInput{Handle: handle, Password: password, Email: name + "@mumble.test"}
	user, err := client.SignUp(n.t.Context(), hostURL, input, client.Options{ViewURL: n.view.URL})
	requireNoError(n.t, err)
	return user
}

// writeEveryKind makes commits with a create, an update, a delete, and many operations at once.
func writeEveryKind(t *testing.T, user *client.Client) {
	t.Helper()
	var lastPost client.WriteResult
	for index := range 3 {
		var err error
		lastPost, err = user.Post(t.Context(), fmt.Sprint("post ", index))
		requireNoError(t, err)
		_, err = user.PutRecord(t.Context(), "app.bsky.actor.profile", "self", map[string]any{"$type": "app.bsky.actor.profile", "description": lastPost.URI})
		requireNoError(t, err)
	}
	requireNoError(t, writeLikes(t.Context(), user, 30))
	_, err := user.DeleteRecord(t.Context(), lastPost.URI)
	requireNoError(t, err)
}

const commitsPerWriteEveryKind = 8

var likedPost = client.Ref{URI: "at://did:plc:aaaaaaaaaaaaaaaaaaaaaaaa/app.bsky.feed.post/3jzfcijpj2z2a", CID: cid.SumCBOR(nil).String()}

func newLike(index int) map[string]any {
	subject := client.Ref{URI: fmt.Sprint(likedPost.URI, index), CID: likedPost.CID}
	return map[string]any{"$type": "app.bsky.feed.like", "subject": subject, "createdAt": "2026-01-01T00:00:00Z"}
}

func writeLikes(ctx context.Context, user *client.Client, count int) error {
	var writes []any
	for range count {
		writes = append(writes, map[string]any{"$type": "com.atproto.repo.applyWrites#create", "collection": "app.bsky.feed.like", "value": newLike(int(likeCounter.Add(1)))})
	}
	return user.Procedure(ctx, "com.atproto.repo.applyWrites", map[string]any{"repo": user.Session().DID, "writes": writes}, nil)
}

// likeCounter gives every like its own subject.
var likeCounter atomic.Int64

// fetchRecords returns the CID of each path in the host's export.
func fetchRecords(t *testing.T, user *client.Client) (repo.Head, map[string]string) {
	t.Helper()
	session := user.Session()
	export, err := hostapi.NewClient(http.DefaultClient, session.Host).GetRepo(t.Context(), ids.DID(session.DID))
	requireNoError(t, err)
	defer export.Close()
	snapshot, err := repo.ReadSnapshot(export, repo.SnapshotOptions{})
	requireNoError(t, err)
	records := make(map[string]string)
	requireNoError(t, snapshot.Walk(repo.SnapshotVisitor{Record: func(path string, id cid.CID, _ []byte) error {
		records[path] = id.String()
		return nil
	}}))
	return snapshot.Head, records
}

// waitForConvergence waits until the relay has the host's head, and the view exactly its records.
func (n *network) waitForConvergence(user *client.Client) {
	n.t.Helper()
	head, expected := fetchRecords(n.t, user)
	daemontest.WaitUntil(n.t, "the relay and the view to match "+user.Session().Host, func() error {
		if latest, err := hostapi.NewClient(http.DefaultClient, n.relay.URL).GetLatestCommit(n.t.Context(), head.Commit.DID); err != nil || latest.CID != head.CID {
			return fmt.Errorf("relay has %v with error %v, expected revision %s", latest, err, head.Commit.Rev)
		}
		var listing struct {
			Rev     ids.TID
			Records []struct{ Path, CID string }
		}
		view := xrpc.Client{HTTP: http.DefaultClient, BaseURL: n.view.URL}
		err := view.Query(n.t.Context(), "social.mumble.view.listRecords", url.Values{"did": {string(head.Commit.DID)}, "limit": {"1000"}}, &listing)
		actual := make(map[string]string)
		for _, record := range listing.Records {
			actual[record.Path] = record.CID
		}
		if err != nil || listing.Rev != head.Commit.Rev || !maps.Equal(actual, expected) {
			return fmt.Errorf("view has %d records at %s with error %v, expected %d at %s", len(actual), listing.Rev, err, len(expected), head.Commit.Rev)
		}
		return nil
	})
}

func fetchMetrics(t *testing.T, nodeURL string) scrape.Metrics {
	t.Helper()
	metrics, err := scrape.Fetch(t.Context(), http.DefaultClient, nodeURL)
	requireNoError(t, err)
	return metrics
}

func waitForMetric(t *testing.T, nodeURL, name string, minimum float64) {
	t.Helper()
	daemontest.WaitUntil(t, fmt.Sprintf("%s of %s to reach %v", name, nodeURL, minimum), func() error {
		if value := fetchMetrics(t, nodeURL).Sum(name); value < minimum {
			return fmt.Errorf("it is %v", value)
		}
		return nil
	})
}

// checkStreamIsApplied writes to a synchronized account, and checks that each
// node verifies commits from its stream and rejects none. Convergence alone
// would not show that, because repair from the host also leads to it.
func (n *network) checkStreamIsApplied(user *client.Client, nodes ...cluster.Node) {
	n.t.Helper()
	n.waitForConvergence(user)
	var before []scrape.Metrics
	for _, node := range nodes {
		before = append(before, fetchMetrics(n.t, node.URL))
	}
	writeEveryKind(n.t, user)
	n.waitForConvergence(user)
	for index, node := range nodes {
		after := fetchMetrics(n.t, node.URL)
		getIncrease := func(name string) float64 { return after.Sum(name) - before[index].Sum(name) }
		// On a slow machine the head audit may deliver a commit first, which makes the stream's copy a duplicate.
		if getIncrease("sync_commits_total") == 0 || getIncrease("sync_rejections_total") > 0 || after.Sum("sync_demotions_total") > 0 {
			n.t.Errorf("%s applied %v of %d commits from its stream, with the rejections %v and demotions %v", node.Name,
				getIncrease("sync_commits_total"), commitsPerWriteEveryKind,
				after.SumByLabel("sync_rejections_total", "reason"), after.SumByLabel("sync_demotions_total", "reason"))
		}
	}
}
