package browser

import (
	"errors"
	"os"
	"strings"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/testing/knownissue"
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

func TestKnownIssueContendedDraftThatIsDelayedAndEditedIsPublishedTwice(t *testing.T) {
	var violation error
	if strings.Contains(runScenario(t, "contended-draft.js"), "postCount=2") {
		violation = errors.New("postCount = 2, expected 1")
	}
	knownissue.ExpectFailure(t, violation)
}
