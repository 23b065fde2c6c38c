// Package oauth signs in to a replicated host with the reference OAuth client, through Chromium.
package oauth

import (
	"os"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/test/nodejs"
)

func TestReferenceClientSignsInThroughABrowser(t *testing.T) {
	if err := nodejs.NewCommand(t, "test/oauth", "tsc").Run(); err != nil {
		t.Fatalf("type check: %v", err)
	}
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.HostReplicas, topology.Relays, topology.Views = 1, 3, 1, 1
	topology.ViewPartitions, topology.ViewReplicas = 2, 3
	network := clustertest.Start(t, topology)
	command := nodejs.NewCommand(t, "test/oauth", "../../scripts/with-chromium", "node", "--test", "--test-reporter=spec", "--test-force-exit")
	command.Env = append(os.Environ(), "MUMBLE_CLUSTER="+network.ManifestPath)
	if err := command.Run(); err != nil {
		t.Fatal(err)
	}
}
