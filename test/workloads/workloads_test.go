// Package workloads_test runs every quick workload against the real binary.
package workloads_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/testing/checker"
	"mumble.social/mumble/internal/testing/loadgen"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/workload"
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
	if len(verdict.Violations) > 0 {
		verdict.WriteText(t.Output())
		t.Errorf("the history violates %d rules", len(verdict.Violations))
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

// runShares runs shareCount load generators on a network, checks their histories, and returns the merged report.
func runShares(t *testing.T, definition *workload.Workload, network *clustertest.Network, directory, runID string, shareCount int) *report.Report {
	t.Helper()
	shares, ctx := errgroup.WithContext(t.Context())
	var reportPaths, historyPaths []string
	for index := range shareCount {
		prefix := filepath.Join(directory, fmt.Sprint(index))
		reportPaths, historyPaths = append(reportPaths, prefix+".json"), append(historyPaths, prefix+".zst")
		shares.Go(func() error {
			config := loadgen.Config{
				Workload: definition, ClusterPath: network.ManifestPath, HistoryPath: prefix + ".zst",
				Share: population.Share{Index: index, Count: shareCount}, RunID: runID, Progress: t.Output(),
			}
			if definition.Population.LoadTimeLimit == 0 {
				config.PopulationPath = prefix + ".accounts"
			}
			result, err := loadgen.Run(ctx, config)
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
	return merged
}

func requireConverged(t *testing.T, result *report.Report, expected int) {
	t.Helper()
	if converged := int(result.Figures["repositories_converged"]); converged != expected {
		t.Errorf("%d repositories converged, expected %d", converged, expected)
	}
}

// TestLoadTimeLimitOmitsLaterRounds gives two load generators a limit that passes during the first of 16 rounds.
func TestLoadTimeLimitOmitsLaterRounds(t *testing.T) {
	t.Parallel()
	definition := readWorkload(t, filepath.Join(workloadDirectory, "quick.yaml"))
	referencedCount := definition.Population.AccountCount()
	lurkers := definition.Population.Classes[len(definition.Population.Classes)-1]
	lurkers.Name, lurkers.Count, lurkers.Popularity = "lurker", 799, workload.Constant(0)
	definition.Population.Classes = append(definition.Population.Classes, lurkers)
	definition.Population.Classes[0].Followers = 900
	definition.Population.LoadTimeLimit = time.Nanosecond
	merged := runShares(t, definition, clustertest.Start(t, definition.Topology), t.TempDir(), "limit", 2)
	requireConverged(t, merged, referencedCount+50)
}

// TestSharesMergeAndResume runs two load generators twice on one network. The second run resumes the population.
func TestSharesMergeAndResume(t *testing.T) {
	t.Parallel()
	definition := readWorkload(t, filepath.Join(workloadDirectory, "quick.yaml"))
	network := clustertest.Start(t, definition.Topology)
	directory := t.TempDir()
	for runIndex := range 2 {
		merged := runShares(t, definition, network, directory, fmt.Sprint("run", runIndex), 2)
		requireConverged(t, merged, definition.Population.AccountCount())
		if _, wasLoaded := merged.Figures["load_ms"]; wasLoaded != (runIndex == 0) {
			t.Errorf("run %d: loaded=%t, expected loading in the first run only", runIndex, wasLoaded)
		}
	}
}

// TestSharesInjectFaults runs the three failures from three load generators, on a network that none of them started.
func TestSharesInjectFaults(t *testing.T) {
	t.Parallel()
	const shareCount = 3
	definition := readWorkload(t, filepath.Join(workloadDirectory, "many-machines/failures-quick.yaml"))
	topology, err := cluster.ReadTopology(filepath.Join(workloadDirectory, "many-machines/failures-quick-topology.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	merged := runShares(t, definition, clustertest.Start(t, topology), t.TempDir(), "faults", shareCount)
	requireConverged(t, merged, definition.Population.AccountCount())
	counts := map[string]int{}
	for _, fault := range merged.Faults {
		counts[fault.Kind]++
	}
	if expected := map[string]int{workload.FaultMigrate: 1, workload.FaultReplay: 1, workload.FaultWithhold: shareCount}; !maps.Equal(counts, expected) {
		t.Errorf("the merged report has the faults %v, expected %v", counts, expected)
	}
}
