package browser

import (
	"os"
	"strings"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/test/nodejs"
)

// runScenario runs a file of this directory against a new network, and returns its output.
func runScenario(t *testing.T, fileName string) string {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 2, 1, 1
	network := clustertest.Start(t, topology)
	command := nodejs.NewCommand(t, "test", "../scripts/with-chromium", "node", "--test", "--test-force-exit", "browser/"+fileName)
	command.Env = append(os.Environ(), "MUMBLE_CLUSTER="+network.ManifestPath)
	var output strings.Builder
	command.Stdout = &output
	if err := command.Run(); err != nil {
		t.Fatalf("%v: %s", err, &output)
	}
	return output.String()
}

func TestContendedDraftOnAStandardHostCanBePublishedTwice(t *testing.T) {
	if output := runScenario(t, "contended-draft.js"); !strings.Contains(output, "postCount=2") {
		t.Errorf("got %q, expected postCount=2", output)
	}
}
