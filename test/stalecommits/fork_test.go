package stalecommits

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

func TestDirectoryThatShowsTwoViewsDifferentHistoriesYieldsEvidence(t *testing.T) {
	t.Run("both logs grow", func(t *testing.T) { expectEvidence(t, 2) })
	t.Run("one log omits an operation", func(t *testing.T) { expectEvidence(t, 1) })
}

// expectEvidence rebuilds the directory of a second network with the key and log of the first, and extends the logs of
// extendedCount of the two. Their views share only a relay.
func expectEvidence(t *testing.T, extendedCount int) {
	t.Parallel()
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 1, 1, 1
	first := clustertest.Start(t, topology)
	directory, relayURL := first.Plan.Nodes[0], first.Plan.FindNode("relay-0").URL
	second := clustertest.Start(t, topology, func(plan *cluster.Plan) {
		ownRelayURL := plan.FindNode("relay-0").URL
		plan.Nodes = []*cluster.NodeSpec{plan.Nodes[0], plan.FindNode("view-0")}
		for _, node := range plan.Nodes {
			for index, argument := range node.Args {
				if argument == ownRelayURL {
					node.Args[index] = relayURL
				}
			}
		}
		plan.Nodes[0].Args = append(plan.Nodes[0].Args, "--relay", relayURL, "--rebuild-key-file", filepath.Join(directory.DataDir, "checkpoint-key"))
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, checkpoint, err := sendRequest(ctx, http.MethodGet, directory.URL+"/checkpoint", nil)
	requireNoError(t, err)
	key, _, _ := strings.Cut(string(checkpoint), "\n")

	// If only the first log grows, the second is its prefix, so only the view that is shown the second has a contradiction.
	detections, err := ForkDirectory(ctx, []string{directory.URL, second.Plan.Nodes[0].URL}[:extendedCount],
		append(listURLs(second, "view-0"), relayURL)[:extendedCount], first.Plan.FindNode("host-0-a").URL)
	requireNoError(t, err)
	for _, network := range []*clustertest.Network{first, second} {
		for _, node := range network.Plan.Nodes {
			requireNoError(t, network.Kill(node.Name))
		}
	}
	auditEvidence := func(evidence []byte) ([]byte, error) {
		path := filepath.Join(t.TempDir(), "evidence.json")
		requireNoError(t, os.WriteFile(path, evidence, 0o600))
		return exec.CommandContext(ctx, first.Binary, "audit", "--evidence", path, "--directory-key", key).CombinedOutput()
	}
	for _, detection := range detections {
		output, err := auditEvidence(detection.Evidence)
		t.Logf("%s has evidence after %s: %s", detection.NodeURL, detection.Delay, output)
		var fields map[string]any
		requireNoError(t, err, json.Unmarshal(detection.Evidence, &fields))
		fields["first"] = fields["second"]
		if output, err := auditEvidence(requireValue(json.Marshal(fields))); err == nil {
			t.Errorf("audit accepts two equal checkpoints as evidence: %s", output)
		}
	}
}
