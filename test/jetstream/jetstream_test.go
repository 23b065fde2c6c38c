// Package jetstream reads a partitioned, replicated view with two published Jetstream clients.
package jetstream

import (
	"os"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/test/nodejs"
)

func TestJetstreamClients(t *testing.T) {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 1, 1, 1
	topology.ViewPartitions, topology.ViewReplicas, topology.ViewQueryNodes = 2, 3, 2
	network := clustertest.Start(t, topology)
	for _, args := range [][]string{{"tsc"}, {"node", "--test", "--test-reporter=spec", "--test-force-exit", "clients.test.js"}} {
		command := nodejs.NewCommand(t, "test/jetstream", args...)
		command.Env = append(os.Environ(), "MUMBLE_CLUSTER="+network.ManifestPath)
		if err := command.Run(); err != nil {
			t.Fatalf("%s: %v", args[0], err)
		}
	}
}
