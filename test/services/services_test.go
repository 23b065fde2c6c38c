// Package services tests labelers, feed generators, reports, takedowns and email with the reference
// libraries and the web client, on a replicated, partitioned network.
package services

import (
	"os"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/test/nodejs"
)

func TestReferenceLibrariesUseLabelersGeneratorsAndModeration(t *testing.T) {
	topology, environment := cluster.DefaultTopology(), os.Environ()
	topology.Hosts, topology.HostReplicas, topology.Relays, topology.Views = 1, 3, 1, 1
	topology.ViewPartitions, topology.ViewReplicas, topology.ViewQueryNodes = 2, 3, 2
	topology.Args = map[string][]string{}
	for flag, variable := range map[string]string{"--default-labeler": "DEFAULT_LABELER_PORT", "--labeler": "OPTIONAL_LABELER_PORT"} {
		port, err := freeport.Reserve()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(port.Release)
		topology.Args[cluster.RoleView] = append(topology.Args[cluster.RoleView], flag, netclient.WebDID("http://localhost:"+port.String()))
		environment = append(environment, variable+"="+port.String())
	}
	// Without --test, the file runs in this process, which the end of the test kills.
	command := nodejs.NewCommand(t, "test", "../scripts/with-chromium", "node", "--test-reporter=spec", "--test-force-exit", "services/services.test.js")
	if err := nodejs.NewCommand(t, "test", "../scripts/with-chromium", "true").Run(); err != nil {
		t.Fatalf("installing the tools: %v", err)
	}
	clustertest.Start(t, topology, func(plan *cluster.Plan) {
		command.Env = append(environment, "MUMBLE_CLUSTER="+filepath.Join(plan.DataDir, cluster.ManifestFileName))
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
	})
	if err := command.Wait(); err != nil {
		t.Fatal(err)
	}
}
