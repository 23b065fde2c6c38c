package replication_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestBarriersIncludeEveryAcknowledgedRotationUnderFaults(t *testing.T) {
	for name, args := range map[string][]string{"quorum reads": nil, "local witnesses": {"--local-witnesses"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := cluster.DefaultTopology()
			topology.Hosts, topology.Relays, topology.Views, topology.DirectoryReplicas = 1, 1, 1, 3
			topology.Args = map[string][]string{cluster.RoleDirectory: args}
			network := clustertest.Start(t, topology)
			directory := &service{Network: network, t: t, members: network.Manifest().SelectRole(cluster.RoleDirectory), client: newNetworkClient(t)}
			writer := plc.Client{HTTP: directory.client.HTTP(), BaseURL: directory.members[0].URL}
			config := identity.Config{DirectoryURL: writer.BaseURL, RelayURLs: []string{network.Manifest().SelectRole(cluster.RoleRelay)[0].URL}}
			replica := identitytest.StartReplica(t, config, func(config *daemon.Config) { config.AllowPrivateNetwork = true }).Service

			var rotationCount atomic.Int64
			var writers errgroup.Group
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for index := range clientCount {
				writers.Go(func() error {
					return identitytest.CheckRotations(ctx, writer, replica, fmt.Sprintf("user%d.test", index), &rotationCount)
				})
			}
			for range *faultRounds {
				directory.injectFaults()
			}
			identitytest.WaitForRotations(t, &rotationCount)
			cancel()
			requireNoError(t, writers.Wait())
			t.Logf("%d rotations", rotationCount.Load())
		})
	}
}
