package workloads_test

import (
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/testing/synthetic"
)

func TestSyntheticWorkload(t *testing.T) { runSyntheticWorkload(t, "quick.yaml") }

func TestSyntheticReaders(t *testing.T) { runSyntheticWorkload(t, "readers-quick.yaml") }

func runSyntheticWorkload(t *testing.T, fileName string) {
	t.Parallel()
	definition, err := synthetic.ReadWorkload(filepath.Join(workloadDirectory, "synthetic", fileName))
	if err != nil {
		t.Fatal(err)
	}
	historyPath := filepath.Join(t.TempDir(), "history.zst")
	result, err := synthetic.Run(t.Context(), synthetic.Config{
		Workload: definition, Cluster: cluster.Options{DataDir: t.TempDir()}, Binary: clustertest.BuildBinary(t), HistoryPath: historyPath, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	requirePassed(t, result)
	requireNoViolation(t, historyPath)
}
