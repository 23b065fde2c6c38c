// Package replication_test runs replicated hosts, directories and relays as real processes, under faults and through each
// procedure of docs/replication.md.
package replication_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
)

var writerCount = flag.Int("writers", 8, "closed-loop writers during a procedure; behind the proxy, a quarter as many clients read")

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newNetworkClient(t testing.TB) *netclient.Client {
	client := netclient.NewUnguarded()
	t.Cleanup(client.Close)
	return client
}

// service is the members of one role in a running network.
type service struct {
	*clustertest.Network
	t       testing.TB
	members []cluster.Node
	client  *netclient.Client
}

// startService runs the smallest network, in which the directory or the host has memberCount members.
func startService(t testing.TB, role string, memberCount int, edits ...func(*cluster.Plan)) *service {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 1, 1, 1
	if role == cluster.RoleHost {
		topology.HostReplicas = memberCount
	} else {
		topology.DirectoryReplicas = memberCount
	}
	network := clustertest.Start(t, topology, edits...)
	return &service{Network: network, t: t, members: network.Manifest().SelectRole(role), client: newNetworkClient(t)}
}

func (s *service) waitUntilReady() {
	s.t.Helper()
	ctx, cancel := activetime.WithTimeout(s.t.Context(), daemontest.Timeout)
	defer cancel()
	requireNoError(s.t, s.WaitUntilReady(ctx))
}

func (s *service) findLeader() (leader cluster.Node) {
	s.t.Helper()
	daemontest.WaitUntil(s.t, "a member leads", func() error {
		for _, leader = range s.members {
			if readiness, err := cluster.ProbeReadiness(s.t.Context(), s.client.DirectHTTP(), leader.URL); err == nil && *readiness.Leader {
				return nil
			}
		}
		return errors.New("no member is ready and the leader")
	})
	return leader
}

// runCommand runs the mumble binary, requires success and returns its output.
func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("mumble %v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

// createAccount signs up at a host. The account's client follows the host's leader.
func createAccount(t testing.TB, hostURL, name string) *hosttest.Account {
	t.Helper()
	account := &hosttest.Account{Client: xrpc.Client{HTTP: newNetworkClient(t).HTTP(), BaseURL: hostURL}}
	var server struct{ AvailableUserDomains []string }
	requireNoError(t, account.Client.Query(t.Context(), "com.atproto.server.describeServer", nil, &server))
	input := map[string]any{"handle": name + server.AvailableUserDomains[0]}
	requireNoError(t, account.Client.Procedure(t.Context(), "com.atproto.server.createAccount", input, account))
	account.Client.Token = account.AccessToken
	return account
}

// listPostURIs returns the URIs of an account's posts, as the member at memberURL reports them.
func listPostURIs(t *testing.T, account *hosttest.Account, memberURL string) map[string]bool {
	t.Helper()
	client := xrpc.Client{HTTP: newNetworkClient(t).DirectHTTP(), BaseURL: memberURL}
	uris := map[string]bool{}
	parameters := map[string][]string{"repo": {string(account.DID)}, "collection": {"app.bsky.feed.post"}, "limit": {"100"}}
	for {
		var page struct {
			Cursor  string
			Records []struct{ URI string }
		}
		requireNoError(t, client.Query(t.Context(), "com.atproto.repo.listRecords", parameters, &page))
		for _, record := range page.Records {
			uris[record.URI] = true
		}
		if page.Cursor == "" || len(page.Records) == 0 {
			return uris
		}
		parameters["cursor"] = []string{page.Cursor}
	}
}

// postLoad posts to one account from several goroutines.
type postLoad struct {
	t       *testing.T
	account *hosttest.Account
	ctx     context.Context
	cancel  context.CancelFunc
	writers errgroup.Group
	mutex   sync.Mutex
	uris    []string
}

func startPostLoad(t *testing.T, account *hosttest.Account) *postLoad {
	ctx, cancel := context.WithCancel(t.Context())
	load := &postLoad{t: t, account: account, ctx: ctx, cancel: cancel}
	for range *writerCount {
		load.repeat(func() error {
			result, err := account.Post(t.Context(), "load")
			if err != nil {
				return fmt.Errorf("a post failed: %w", err)
			}
			load.mutex.Lock()
			defer load.mutex.Unlock()
			load.uris = append(load.uris, result.URI)
			return nil
		})
	}
	return load
}

// repeat calls request in a goroutine until the load stops. An error fails stopAndCheck.
func (l *postLoad) repeat(request func() error) {
	l.writers.Go(func() (err error) {
		for err == nil && l.ctx.Err() == nil {
			err = request()
		}
		return err
	})
}

// stopAndCheck requires that no post failed, and that each member has exactly the acknowledged posts.
func (l *postLoad) stopAndCheck(memberURLs ...string) {
	l.t.Helper()
	l.cancel()
	requireNoError(l.t, l.writers.Wait())
	for _, memberURL := range memberURLs {
		stored := listPostURIs(l.t, l.account, memberURL)
		for _, uri := range l.uris {
			if !stored[uri] {
				l.t.Fatalf("%s lacks the acknowledged post %s", memberURL, uri)
			}
		}
		if len(stored) != len(l.uris) || len(stored) == 0 {
			l.t.Fatalf("%s has %d posts, and %d were acknowledged", memberURL, len(stored), len(l.uris))
		}
	}
}
