// Package upgrade_test checks that this checkout continues from an earlier release: from its stored data, and in place
// of its running processes.
package upgrade_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
)

var previousBinary = flag.String("previous-binary", "", "absolute path of the mumble binary of the earlier release")

const (
	password       = "password of the upgrade tests"
	postCollection = "app.bsky.feed.post"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type network struct {
	*cluster.Supervisor
	t      *testing.T
	plan   *cluster.Plan
	client *netclient.Client
}

// startNetwork runs binary in dataDir until the test ends.
func startNetwork(t *testing.T, binary, dataDir string, topology cluster.Topology) *network {
	plan, err := cluster.NewPlan(topology, cluster.Options{DataDir: dataDir})
	requireNoError(t, err)
	t.Cleanup(plan.Release)
	removeUnknownFlags(t, binary, plan)
	n := &network{t: t, plan: plan, client: netclient.NewUnguarded()}
	n.Supervisor, err = cluster.StartSupervisor(plan, cluster.SupervisorConfig{Binary: binary})
	requireNoError(t, err)
	t.Cleanup(func() {
		n.client.Close()
		for _, node := range plan.Nodes {
			if count := n.CountUnexpectedExits(node.Name); count > 0 {
				t.Errorf("%s exited %d times", node.Name, count)
			}
		}
		for _, node := range plan.Nodes {
			if content, _ := os.ReadFile(n.LocateLog(node.Name)); t.Failed() {
				t.Logf("end of the log of %s:\n%s", node.Name, content[max(0, len(content)-2000):])
			}
		}
		n.Close()
	})
	n.waitUntilReady()
	return n
}

// removeUnknownFlags removes the flags that binary lacks from this checkout's plan, each with its value.
func removeUnknownFlags(t *testing.T, binary string, plan *cluster.Plan) {
	for _, node := range plan.Nodes {
		help, err := exec.CommandContext(t.Context(), binary, node.Args[0], "--help").Output()
		requireNoError(t, err)
		isUnknown := false
		node.Args = slices.DeleteFunc(node.Args, func(argument string) bool {
			if name, _, _ := strings.Cut(argument, "="); strings.HasPrefix(name, "--") {
				isUnknown = !strings.Contains(string(help), name+" ")
			}
			return isUnknown
		})
	}
}

func (n *network) waitUntilReady(names ...string) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), 2*daemontest.Timeout)
	defer cancel()
	requireNoError(n.t, n.WaitUntilReady(ctx, names...))
}

func (n *network) newClient(serviceURL string) xrpc.Client {
	return xrpc.Client{HTTP: n.client.HTTP(), BaseURL: serviceURL}
}

func (n *network) createAccount(hostURL, name string) *hosttest.Account {
	n.t.Helper()
	account := &hosttest.Account{Client: n.newClient(hostURL)}
	var server struct{ AvailableUserDomains []string }
	requireNoError(n.t, account.Client.Query(n.t.Context(), "com.atproto.server.describeServer", nil, &server))
	input := map[string]any{"handle": name + server.AvailableUserDomains[0], "password": password}
	requireNoError(n.t, account.Client.Procedure(n.t.Context(), "com.atproto.server.createAccount", input, account))
	account.Client.Token = account.AccessToken
	return account
}

// signIn opens a session at the first host.
func (n *network) signIn(handle, secret string) (*hosttest.Account, error) {
	account := &hosttest.Account{Client: n.newClient(n.Manifest().SelectRole(cluster.RoleHost)[0].URL)}
	err := account.Client.Procedure(n.t.Context(), "com.atproto.server.createSession", map[string]any{"identifier": handle, "password": secret}, account)
	account.Client.Token = account.AccessToken
	return account, err
}

// readFeed returns the URIs of the account's posts in a view, at minRev or later.
func (n *network) readFeed(viewURL string, account *hosttest.Account, minRev any) (uris []string, err error) {
	client := n.newClient(viewURL)
	client.Header = http.Header{"Mumble-Min-Rev": {fmt.Sprintf("%s=%s", account.DID, minRev)}}
	var output struct {
		Feed []struct{ Post struct{ URI string } }
	}
	ctx, cancel := context.WithTimeout(n.t.Context(), 30*time.Second)
	defer cancel()
	err = client.Query(ctx, "app.bsky.feed.getAuthorFeed", url.Values{"actor": {string(account.DID)}}, &output)
	for _, item := range output.Feed {
		uris = append(uris, item.Post.URI)
	}
	return uris, err
}
