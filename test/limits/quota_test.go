//go:build linux

package limits

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
	"mumble.social/mumble/internal/testing/synthetic/server"
)

// startSyntheticHost runs a host with accountCount accounts, and a directory that has their identities.
func startSyntheticHost(t *testing.T, accountCount int) (hostURL, directoryURL string) {
	var data *dataset.Dataset
	host := daemontest.Start(t, "host", func(node *daemon.Node) (*server.Host, error) {
		data = dataset.New(dataset.Config{Accounts: accountCount, MeanFollows: 1, Followers: 1}, 1, []string{node.PublicURL})
		if err := data.ComputeTableShard(population.WholeShare); err != nil {
			return nil, err
		}
		data.IndexTable()
		node.Router.Query("com.atproto.server.describeServer", func(w http.ResponseWriter, _ *http.Request) error {
			return xrpc.WriteJSON(w, object{"did": node.DID, "availableUserDomains": []string{".test"}})
		})
		return server.OpenHost(node, data, 0, func(string, dataset.Account) {})
	})
	directory := daemontest.Start(t, "directory", func(node *daemon.Node) (*server.Directory, error) {
		return server.OpenDirectory(node, data), nil
	})
	return host.URL, directory.URL
}

func TestDefaultAccountQuota(t *testing.T) {
	skipUnlessLargeTestsEnabled(t, "verifies 100,001 accounts")
	const quota = 100_000
	hostURL, directoryURL := startSyntheticHost(t, quota+1)
	n := startEditedNetwork(t, 0, func(node *cluster.NodeSpec) {
		if node.Role == cluster.RoleRelay {
			node.Args[slices.Index(node.Args, "--directory")+1] = directoryURL
		}
	})
	waitForHostStatus := func(expectedStatus string, expectedCount int64) {
		daemontest.WaitUntil(t, fmt.Sprintf("the host is %s with %d accounts", expectedStatus, expectedCount), func() error {
			var status relay.HostStatus
			err := n.relay.Query(t.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {hostURL}}, &status)
			if err != nil || status.Status != expectedStatus || status.AccountCount != expectedCount {
				return fmt.Errorf("status = %+v (error %v)", status, err)
			}
			return nil
		})
	}
	n.check(n.call(n.relay, "com.atproto.sync.requestCrawl", object{"hostname": hostURL}))
	waitForHostStatus("throttled", quota)
	n.check(n.call(n.addAdminToken(n.relay), relay.MethodUpdateHost, object{"hostname": hostURL, "accountLimit": quota + 1}))
	waitForHostStatus("active", quota+1)
}
