// Package clustertest runs networks of real mumble processes in tests.
package clustertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

const startTimeout = 3 * time.Minute

// BuildBinary returns the path of the mumble binary built from this checkout.
// The Go build cache holds it, so only the first call of a test run compiles.
func BuildBinary(t testing.TB) string {
	t.Helper()
	command := exec.Command("go", "tool", "-n", "mumble.social/mumble/cmd/mumble")
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("building cmd/mumble: %v", err)
	}
	return strings.TrimSpace(string(output))
}

// Network is a running network, which the test's cleanup stops.
type Network struct {
	*cluster.Supervisor
	Plan         *cluster.Plan
	Binary       string
	ManifestPath string
}

// Start runs topology on free ports and waits until it is ready. Each edit may
// change the nodes' arguments first. A failed test prints the end of each log.
func Start(t testing.TB, topology cluster.Topology, edits ...func(*cluster.Plan)) *Network {
	t.Helper()
	topology.BasePort = 0
	plan, err := cluster.NewPlan(topology, cluster.Options{DataDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(plan.Release)
	for _, edit := range edits {
		edit(plan)
	}
	network := &Network{Plan: plan, Binary: BuildBinary(t), ManifestPath: filepath.Join(plan.DataDir, cluster.ManifestFileName)}
	if network.Supervisor, err = cluster.StartSupervisor(plan, cluster.SupervisorConfig{Binary: network.Binary}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		network.Close()
		if t.Failed() {
			network.printLogs(t)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := network.WaitUntilReady(ctx); err != nil {
		t.Fatal(err)
	}
	return network
}

func (n *Network) printLogs(t testing.TB) {
	const tailBytes = 3000
	for _, node := range n.Plan.Nodes {
		content, _ := os.ReadFile(n.LocateLog(node.Name))
		t.Logf("end of the log of %s:\n%s", node.Name, content[max(0, len(content)-tailBytes):])
	}
}
