package stalecommits

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

const testTimeout = 4 * time.Minute

func startServer(t *testing.T, handler http.Handler) (serverURL string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// setOnlyDirectory leaves directoryURL as the only address of the directory that node knows.
func setOnlyDirectory(node *cluster.NodeSpec, directoryURL string) {
	node.Env, node.Args[slices.Index(node.Args, "--directory")+1] = nil, directoryURL
}

// startDirectoryProxy conceals the other members, and aborts each request while isDisconnected.
func startDirectoryProxy(t *testing.T, memberURL string, isDisconnected *atomic.Bool) (proxyURL string) {
	proxy := httputil.NewSingleHostReverseProxy(requireValue(url.Parse(memberURL)))
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ModifyResponse = func(response *http.Response) error {
		response.Header.Del(plc.ChannelHeader) // A channel would outlast the disconnection.
		if response.Header.Del("Mumble-Members"); isDisconnected.Load() {
			return http.ErrAbortHandler
		}
		return nil
	}
	return startServer(t, proxy)
}

// view-0 is one process, view-1 has two partitions, and view-2 loses the directory but not its relay.
func TestStaleCommitsAreNeverShownUnderDirectoryFaults(t *testing.T) {
	for name, directoryArgs := range map[string][]string{"quorum reads": nil, "local witnesses": {"--local-witnesses"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := Config{Stream: NewStream(), Hosts: [2]*Host{{}, {}}, AccountCount: 8, ViewTimeout: testTimeout}
			for _, host := range config.Hosts {
				host.URL = startServer(t, host)
			}
			streamURL, topology := startServer(t, config.Stream), cluster.DefaultTopology()
			topology.DirectoryReplicas, topology.Hosts, topology.Relays, topology.Views = 3, 1, 1, 3
			topology.Args = map[string][]string{cluster.RoleDirectory: directoryArgs}
			topology.Services = map[string]cluster.ServiceOverride{"view-1": {Partitions: 2}}
			var isDisconnected atomic.Bool
			network := clustertest.Start(t, topology, func(plan *cluster.Plan) {
				for _, node := range plan.Nodes {
					if strings.HasPrefix(node.Service, cluster.RoleView) && slices.Contains(node.Args, "--relay") {
						node.Args = append(node.Args, "--relay", streamURL)
					}
				}
				setOnlyDirectory(plan.FindNode("view-2"), startDirectoryProxy(t, plan.Nodes[0].URL, &isDisconnected))
			})
			config.Manifest = network.Manifest()
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()

			recorder := NewRecorder(config)
			countChanges := func() int {
				counts := CheckHistory(recorder.GetHistory()).Counts
				return counts[KindRotation] + counts[KindMigration] + counts[KindSameKeyMigration]
			}
			waitForChanges := func() error {
				expectedCount := countChanges() + config.AccountCount
				return retryUntilSuccess(ctx, func() error {
					if count := countChanges(); count < expectedCount {
						return fmt.Errorf("%d identity changes, expected %d", count, expectedCount)
					}
					return nil
				})
			}
			waitWithoutMember := waitForChanges
			if directoryArgs != nil { // A change then needs every member.
				waitWithoutMember = func() error { time.Sleep(time.Second); return nil }
			}
			history, err := recorder.Run(ctx, func() {
				member, oldDisk := network.Plan.FindNode("directory-b"), t.TempDir()
				requireNoError(t, waitForChanges())
				isDisconnected.Store(true)
				requireNoError(t, network.Kill(member.Name), os.CopyFS(oldDisk, os.DirFS(member.DataDir)), network.Start(member.Name))
				requireNoError(t, network.WaitUntilReady(ctx, member.Name), waitForChanges())
				requireNoError(t, network.Pause("directory-a"), waitWithoutMember(), network.Resume("directory-a"), waitForChanges())
				requireNoError(t, network.Kill(member.Name), os.RemoveAll(member.DataDir), os.Rename(oldDisk, member.DataDir))
				requireNoError(t, network.Start(member.Name), network.WaitUntilReady(ctx, member.Name), waitForChanges())
			})
			report := CheckHistory(history)
			if err != nil || len(report.Violations) > 0 || report.Counts[CountRaces] != topology.Views*countChanges() || report.Counts[KindRead] == 0 {
				t.Fatalf("error %v; expected reads, a race at each view for each change, and no violation:\n%s", err, report)
			}
			requireNoError(t, CheckNoEvidence(ctx, listURLs(network, "relay-0", "view-0", "view-2")))
		})
	}
}

func listURLs(network *clustertest.Network, names ...string) (urls []string) {
	for _, name := range names {
		urls = append(urls, network.Plan.FindNode(name).URL)
	}
	return urls
}

func TestCheckHistoryReportsStaleRevisionsAndRecords(t *testing.T) {
	commits := []Event{
		{Kind: KindValidCommit, DID: "alice", Rev: "1", RecordCIDs: []string{"valid"}},
		{Kind: KindStaleCommit, DID: "alice", Rev: "2", RecordCIDs: []string{"stale"}},
		{Kind: KindRead, DID: "alice", Rev: "1", RecordCIDs: []string{"valid"}},
	}
	for _, shown := range []Event{
		{Kind: KindStreamed, DID: "alice", Rev: "2"},
		{Kind: KindRead, DID: "alice", Rev: "1", RecordCIDs: []string{"stale"}},
		{Kind: KindRead, DID: "bob", Rev: "1"},
	} {
		if report := CheckHistory(append(commits, shown)); len(report.Violations) != 1 {
			t.Errorf("%+v gives %d violations, expected 1", shown, len(report.Violations))
		}
	}
}
