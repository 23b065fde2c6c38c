// Package workloads_test runs every quick workload against the real binary.
package workloads_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/checker"
	"mumble.social/mumble/internal/cluster/clustertest"
	"mumble.social/mumble/internal/loadgen"
	"mumble.social/mumble/internal/loadgen/population"
	"mumble.social/mumble/internal/loadgen/report"
	"mumble.social/mumble/internal/loadgen/workload"
)

const workloadDirectory = "../../workloads"

func readWorkload(t *testing.T, path string) *workload.Workload {
	t.Helper()
	definition, err := workload.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return definition
}

func requirePassed(t *testing.T, result *report.Report) {
	t.Helper()
	if !result.Passed {
		var text bytes.Buffer
		err := result.WriteText(&text)
		t.Fatalf("the workload failed (%v):\n%s", err, text.String())
	}
}

func requireNoViolation(t *testing.T, historyPaths ...string) {
	t.Helper()
	verdict, err := checker.Check(t.Context(), checker.Options{}, historyPaths...)
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range verdict.Violations {
		t.Errorf("violation: %.2000s", fmt.Sprintf("%+v", violation))
	}
	if verdict.Checked.Writes == 0 || verdict.Checked.FinalListings == 0 {
		t.Errorf("the history had too little to check: %+v", verdict.Checked)
	}
}

func TestQuickWorkloads(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(workloadDirectory, "*quick.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d workloads: %v", len(paths), err)
	}
	binary := clustertest.BuildBinary(t)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			t.Parallel()
			historyPath := filepath.Join(t.TempDir(), "history.zst")
			result, err := loadgen.Run(t.Context(), loadgen.Config{Workload: readWorkload(t, path), Binary: binary, HistoryPath: historyPath, Progress: t.Output()})
			if err != nil {
				t.Fatal(err)
			}
			requirePassed(t, result)
			requireNoViolation(t, historyPath)
		})
	}
}

// TestSharesMergeAndResume runs two load generators twice on one network. The second run resumes the population.
func TestSharesMergeAndResume(t *testing.T) {
	t.Parallel()
	const shareCount = 2
	definition := readWorkload(t, filepath.Join(workloadDirectory, "quick.yaml"))
	network := clustertest.Start(t, definition.Topology)
	directory := t.TempDir()
	for runIndex := range 2 {
		shares, ctx := errgroup.WithContext(t.Context())
		var reportPaths, historyPaths []string
		for index := range shareCount {
			prefix := filepath.Join(directory, fmt.Sprint(index))
			reportPaths, historyPaths = append(reportPaths, prefix+".json"), append(historyPaths, prefix+".zst")
			shares.Go(func() error {
				result, err := loadgen.Run(ctx, loadgen.Config{
					Workload: definition, ClusterPath: network.ManifestPath, PopulationPath: prefix + ".accounts", HistoryPath: prefix + ".zst",
					Share: population.Share{Index: index, Count: shareCount}, RunID: fmt.Sprint("run", runIndex), Progress: t.Output(),
				})
				if err != nil {
					return err
				}
				content, err := json.Marshal(result)
				if err != nil {
					return err
				}
				return os.WriteFile(prefix+".json", content, 0o600)
			})
		}
		if err := shares.Wait(); err != nil {
			t.Fatal(err)
		}
		merged, err := report.MergeFiles(reportPaths)
		if err != nil {
			t.Fatal(err)
		}
		requirePassed(t, merged)
		requireNoViolation(t, historyPaths...)
		_, wasLoaded := merged.Figures["load_ms"]
		if converged := int(merged.Figures["repositories_converged"]); converged != definition.Population.AccountCount() || wasLoaded != (runIndex == 0) {
			t.Errorf("run %d: %d repositories converged and loaded=%t, expected all of them and loading in the first run only", runIndex, converged, wasLoaded)
		}
	}
}
