package interop

import (
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/test/nodejs"
)

func TestMethodsOfTheOfficialApp(t *testing.T) {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.HostReplicas, topology.Relays = 1, 3, 1
	topology.Views, topology.ViewPartitions, topology.ViewReplicas = 1, 2, 3
	nodejs.RunTest(t, "interop/app.test.js", clustertest.Start(t, topology).ManifestPath)
}
