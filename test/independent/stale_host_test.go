package independent

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

// newUnreplicatedTopology has two hosts, a single-process view and a partitioned one.
func newUnreplicatedTopology(relayCount int) cluster.Topology {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays = 2, relayCount
	topology.Services = map[string]cluster.ServiceOverride{"view-1": {Partitions: 2, QueryNodes: 1}}
	return topology
}

func newProxy(t *testing.T, targetURL string) http.Handler {
	target, err := url.Parse(targetURL)
	if err != nil {
		t.Fatal(err)
	}
	return httputil.NewSingleHostReverseProxy(target)
}

// replaceViewArgument sets the first value of flag for each node of a view that has it.
func replaceViewArgument(plan *cluster.Plan, flag, value string) {
	for _, node := range plan.Nodes {
		if index := slices.Index(node.Args, flag); index >= 0 && strings.HasPrefix(node.Service, "view") {
			node.Args[index+1] = value
		}
	}
}

// hideDirectoryCopy returns a URL at which the relay looks like a standard one, from which a host cannot learn of a move.
func hideDirectoryCopy(t *testing.T, relayURL string) string {
	routes := http.NewServeMux()
	routes.Handle("/directory-copy/", http.NotFoundHandler())
	routes.Handle("/", newProxy(t, relayURL))
	server := httptest.NewServer(routes)
	t.Cleanup(func() { _ = server.Config.Close() }) // It only reports errors of the listener.
	return server.URL
}

// startNetworkWithStaleHost returns a network whose views read the stream of host-0
// without a relay's filtering, and a function that disconnects host-0 from the directory.
func startNetworkWithStaleHost(t *testing.T) (*clustertest.Network, func()) {
	var proxy *httptest.Server
	network := clustertest.Start(t, newUnreplicatedTopology(2), func(plan *cluster.Plan) {
		proxy = httptest.NewServer(newProxy(t, plan.Nodes[0].URL))
		host := plan.FindNode("host-0-a")
		host.Args[slices.Index(host.Args, "--directory")+1] = proxy.URL
		for index, argument := range host.Args {
			if argument == "--relay" {
				host.Args[index+1] = hideDirectoryCopy(t, host.Args[index+1])
			}
		}
		replaceViewArgument(plan, "--relay", host.URL)
	})
	disconnect := func() { _ = proxy.Config.Close() } // It only reports errors of the listener.
	t.Cleanup(disconnect)
	return network, disconnect
}

func TestCommitsOfAFormerHostAreNeverShown(t *testing.T) {
	network, disconnectHost := startNetworkWithStaleHost(t)
	r := NewRecorder(Config{
		Manifest: network.Manifest(), Binary: network.Binary, WorkDirectory: t.TempDir(), Seed: 1,
		AccountCount: 2, ConvergenceTimeout: 2 * time.Minute,
	})
	if err := r.createAccounts(); err != nil {
		t.Fatal(err)
	}
	subject, newHost := r.accounts[0], network.Plan.FindNode("host-1-a").Node
	random, backup := rand.New(rand.NewPCG(1, 0)), filepath.Join(t.TempDir(), "backup")
	// addCommits writes at the former host.
	addCommits := func(commitCount int) {
		for range commitCount {
			previous := subject.getState().rev
			if !retryUntil(r.getDeadline(), func() bool { r.writeToAccount(random, subject); return subject.getState().rev > previous }) {
				t.Fatal("the former host accepts no write")
			}
		}
	}
	runCommand := func(arguments ...string) {
		if entry := r.runCommand(subject, arguments...); entry.Error != "" {
			t.Fatal(entry.Error)
		}
	}
	addCommits(20)
	runCommand("backup", backup)
	disconnectHost()

	var clients sync.WaitGroup
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	clients.Go(func() { r.sendAtRate(ctx, 1, 100, func(random *rand.Rand) { r.writeToAccount(random, subject) }) })
	clients.Go(func() { r.sendAtRate(ctx, 2, 200, r.sendViewRead) })
	clients.Go(func() {
		r.sendAtRate(ctx, 3, 200, func(*rand.Rand) { r.readLastOperation(network.Plan.Nodes[0].Node, subject.did) })
	})
	addCommits(20)
	runCommand("migrate", "--to", newHost.URL, "--from-backup", backup)
	addCommits(20)
	expectViewsAtHead(t, r, newHost, subject.did)
	addCommits(20)
	stopClients()
	clients.Wait()
	expectViewsAtHead(t, r, newHost, subject.did)
	expectNoSupersededRevision(t, r.entries, newHost.URL)
}

// expectViewsAtHead waits until the records of every view recompute to the root that host has signed.
func expectViewsAtHead(t *testing.T, r *Recorder, host cluster.Node, did string) {
	signed, _, err := decodeExport(r.callMethod(host, buildHostRead(methodGetRepo, did), "", nil).Body)
	if err != nil {
		t.Fatal(err)
	}
	for _, view := range r.config.Manifest.SelectRole(cluster.RoleView) {
		var body object
		if !retryUntil(r.getDeadline(), func() bool {
			body = decodeObject(r.callMethod(view, buildViewRead(methodRecords, did), "", nil).Body)
			return body["rev"] == signed.Rev
		}) || computeListedRoot(body) != signed.Data.String() {
			t.Fatalf("%s lists %v; expected revision %s with root %s", view.Name, body, signed.Rev, signed.Data)
		}
	}
}

func expectNoSupersededRevision(t *testing.T, history []*Entry, newHostURL string) {
	move := history[slices.IndexFunc(history, func(entry *Entry) bool {
		return entry.Method == methodLastOperation && strings.Contains(string(entry.Body), newHostURL)
	})]
	superseded := map[string]bool{}
	for _, entry := range history {
		if rev := decodeObject(entry.Body).getObject("commit").getText("rev"); entry.Kind == kindWrite && rev != "" && entry.Start > move.End {
			superseded[rev] = true
		}
	}
	for _, entry := range history {
		if entry.Kind != kindViewRead {
			continue
		}
		for rev := range superseded {
			isShown := entry.Status == http.StatusOK && strings.Contains(string(entry.Body), rev)
			if isShown || strings.Contains(entry.Headers["Mumble-Repo-Rev"], rev) {
				t.Fatalf("%s reports revision %s, which the former host issued after the move: %v %s", entry.Node, rev, entry.Headers, entry.Body)
			}
		}
	}
	if len(superseded) == 0 {
		t.Error("the former host issued no commit after the move")
	}
}
