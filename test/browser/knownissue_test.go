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

func TestKnownIssueContendedDraftThatIsDelayedAndEditedIsPublishedTwice(t *testing.T) {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 2, 1, 1
	network := clustertest.Start(t, topology)
	command := nodejs.NewCommand(t, "test", "../scripts/with-chromium", "node", "--test", "--test-force-exit", "browser/contended-draft.js")
	command.Env = append(os.Environ(), "MUMBLE_CLUSTER="+network.ManifestPath)
	var output strings.Builder
	command.Stdout = &output
	if err := command.Run(); err != nil {
		t.Fatalf("%v: %s", err, &output)
	}
	var violation error
	if strings.Contains(output.String(), "postCount=2") {
		violation = errors.New("postCount = 2, expected 1")
	}
	knownissue.ExpectFailure(t, violation)
}
