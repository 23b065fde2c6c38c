package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// upgradeOrders lists orders of roles.
var upgradeOrders = map[string][]string{
	"directory first":             {cluster.RoleDirectory, cluster.RoleHost, cluster.RoleRelay, cluster.RoleMirror, cluster.RoleIndexer, cluster.RoleView},
	"views first":                 {cluster.RoleIndexer, cluster.RoleView, cluster.RoleMirror, cluster.RoleHost, cluster.RoleRelay, cluster.RoleDirectory},
	"query nodes before indexers": {cluster.RoleHost, cluster.RoleRelay, cluster.RoleMirror, cluster.RoleDirectory, cluster.RoleView, cluster.RoleIndexer},
}

// TestRollingUpgradeUnderLoad replaces the processes of a replicated network one at a time. No write may fail, and
// after each write every view must come to show exactly the account's posts. Afterwards each host loses all of its disks,
// and its archive must have every acknowledged change from before, during and after the upgrade.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("requires -previous-binary")
	}
	for order, roles := range upgradeOrders {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			newBinary, link := clustertest.BuildBinary(t), filepath.Join(t.TempDir(), "mumble")
			requireNoError(t, os.Symlink(*previousBinary, link))
			n := startNetwork(t, link, t.TempDir(), cluster.Topology{
				DirectoryReplicas: 3, Hosts: 2, HostReplicas: 3, Relays: 2, RelayReplicas: 1, RelayMirrors: 1,
				Views: 1, ViewPartitions: 2, ViewReplicas: 3, ViewQueryNodes: 2,
			})
			requireNoError(t, errors.Join(os.Remove(link), os.Symlink(newBinary, link)))
			var nodes []cluster.Node
			for _, role := range roles {
				nodes = append(nodes, n.Manifest().SelectRole(role)...)
			}
			writers := upgradeUnderLoad(n, nodes)
			for _, host := range n.Manifest().SelectServices(cluster.RoleHost) {
				restoreFromArchive(n, newBinary, host)
			}
			for _, w := range writers {
				w.verifyRestored(n)
			}
		})
	}
}

// upgradeUnderLoad adds one writing account before each restart.
func upgradeUnderLoad(n *network, nodes []cluster.Node) (all []*writer) {
	ctx, cancel := context.WithCancel(n.t.Context())
	load := &checkedLoad{network: n}
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	hosts := n.Manifest().SelectServices(cluster.RoleHost)
	for index, node := range nodes {
		account := newWriter(n, hosts[index%len(hosts)].URL, fmt.Sprint("writer", index))
		all = append(all, account)
		writers.Go(func() {
			if err := load.runWriter(ctx, account); err != nil {
				n.t.Errorf("%s: %v", account.Handle, err)
			}
		})
		requireNoError(n.t, errors.Join(n.Stop(node.Name), n.Start(node.Name)))
		n.waitUntilReady(node.Name)
		load.waitForRounds(10 * int64(index+1))
		n.t.Logf("upgraded %s: %d rounds checked, %d reads refused by every query node", node.Name, load.roundCount.Swap(0), load.outageCount.Swap(0))
	}
	n.waitUntilReady()
	return all
}

type checkedLoad struct {
	*network
	roundCount, outageCount atomic.Int64
}

func (l *checkedLoad) waitForRounds(count int64) {
	target := l.roundCount.Load() + count
	daemontest.WaitUntil(l.t, "the load makes progress", func() error {
		if l.t.Failed() {
			l.t.FailNow()
		}
		if remaining := target - l.roundCount.Load(); remaining > 0 {
			return fmt.Errorf("%d rounds remain", remaining)
		}
		return nil
	})
}

// runWriter repeats a round until ctx ends: it changes a preference, posts, deletes the oldest of more than five posts, and
// reads the view.
func (l *checkedLoad) runWriter(ctx context.Context, account *writer) error {
	var uris []string
	for ; ctx.Err() == nil; l.roundCount.Add(1) {
		if err := account.changePreference(l.t.Context()); err != nil {
			return fmt.Errorf("putPreferences: %w", err)
		}
		result, err := account.Post(l.t.Context(), "during the upgrade")
		if uris = append(uris, result.URI); err == nil && len(uris) > 5 {
			result, err = account.Write(l.t.Context(), "deleteRecord", map[string]any{"collection": postCollection, "rkey": path.Base(uris[0])})
			uris = uris[1:]
		}
		if err != nil {
			return fmt.Errorf("write: %w", err)
		}
		shown, err := l.waitForFeed(account.Account, result.Commit.Rev)
		if slices.Sort(shown); err != nil || !slices.Equal(shown, slices.Sorted(slices.Values(uris))) {
			return fmt.Errorf("the view shows %v, error %v, expected %v", shown, err, uris)
		}
		account.uris = shown
	}
	return nil
}

// waitForFeed tries each query node in turn, as a load balancer would.
func (l *checkedLoad) waitForFeed(account *hosttest.Account, minRev any) (uris []string, err error) {
	views := l.Manifest().SelectRole(cluster.RoleView)
	for deadline := time.Now().Add(daemontest.Timeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		isServing := false
		for _, index := range rand.Perm(len(views)) {
			if uris, err = l.readFeed(views[index].URL, account, minRev); err == nil {
				return uris, nil
			}
			isServing = isServing || xrpc.HasErrorName(err, "NotYet")
		}
		if !isServing && l.outageCount.Add(1) == 1 {
			l.t.Logf("first refusal: %v", err)
		}
	}
	return nil, err
}
