// Package browser tests the web client in Chromium, against a network of real processes.
package browser

import (
	"os"
	"slices"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/test/nodejs"
)

func TestWebClient(t *testing.T) {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 2, 1, 1
	network := clustertest.Start(t, topology, requireInvitesAtSecondHost)
	command := nodejs.NewCommand(t, "test", "../scripts/with-chromium",
		"node", "--test", "--test-reporter=spec", "--test-force-exit", "--test-concurrency=2", "browser/*.test.js")
	command.Env = append(os.Environ(), "MUMBLE_CLUSTER="+network.ManifestPath, "MUMBLE_EXECUTABLE="+clustertest.BuildBinary(t))
	if err := command.Run(); err != nil {
		t.Fatal(err)
	}
}

func requireInvitesAtSecondHost(plan *cluster.Plan) {
	for index, node := range plan.Nodes {
		if node.Service == "host-1" {
			plan.Nodes[index].Args = slices.DeleteFunc(node.Args, func(arg string) bool { return arg == "--open-signup" })
		}
	}
}
