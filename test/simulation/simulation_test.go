package simulation

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "the first seed")
	seedCount      = flag.Uint64("seed-count", 40, "the number of seeds")
	jobCount       = flag.Int("jobs", min(runtime.GOMAXPROCS(0), 8), "the number of seeds that run at once")
	detectsRaces   = flag.Bool("detect-races", false, "run the seeds with the race detector")
	traceDirectory = flag.String("trace-directory", filepath.Join(os.TempDir(), "mumble-simulation"), "receives the trace of each failed seed, and that of a single seed")
)

const (
	maxPrintedViolations = 3
	minRefusalCount      = 30
)

func TestSeeds(t *testing.T) {
	if os.Getenv(seedVariable) != "" {
		runSeedAndExit(t)
	}
	counts, finishedCount, totalCPUTime := make(map[string]int), 0, time.Duration(0)
	var failedSeeds []uint64
	buildRunner(t, "").runSeeds(*firstSeed, *seedCount, func(seed uint64, result Result, cpuTime time.Duration) bool {
		for name, count := range result.Counts {
			counts[name] += count
		}
		if finishedCount, totalCPUTime = finishedCount+1, totalCPUTime+cpuTime; finishedCount%500 == 0 {
			t.Logf("%d seeds have run, and %d have failed", finishedCount, len(failedSeeds))
		}
		if len(result.Violations) > 0 {
			failedSeeds = append(failedSeeds, seed)
			t.Error(describeResult(seed, result))
		} else if *seedCount == 1 {
			t.Log(describeResult(seed, result))
		}
		return true
	})
	var summary strings.Builder
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&summary, "%9d %s\n", counts[name], name)
	}
	// A request that the product has begun to refuse would leave its checks without effect.
	for name, count := range counts {
		if request, isRefusal := strings.CutSuffix(name, " failed"); isRefusal && count >= minRefusalCount && counts[request+" acknowledged"] == 0 {
			t.Errorf("%s was refused %d times, and never acknowledged", request, count)
		}
	}
	slices.Sort(failedSeeds)
	t.Logf("\n%s%d seeds from %d, %.2f s of CPU time each, %d failed: %v", &summary, finishedCount, *firstSeed, totalCPUTime.Seconds()/float64(finishedCount), len(failedSeeds), failedSeeds)
}

// describeResult also saves the trace.
func describeResult(seed uint64, result Result) string {
	tracePath := filepath.Join(*traceDirectory, fmt.Sprintf("seed-%d.txt", seed))
	_ = os.MkdirAll(*traceDirectory, 0o700) // WriteFile reports a failure.
	if err := os.WriteFile(tracePath, []byte(result.Trace), 0o600); err != nil {
		tracePath = err.Error()
	}
	command := fmt.Sprint("scripts/simulate ", seed)
	if *detectsRaces {
		command += " 1 -detect-races"
	}
	lines := slices.Concat(result.Faults, result.Violations[:min(len(result.Violations), maxPrintedViolations)])
	return fmt.Sprintf("seed %d: %s\n%s\ntrace: %s\nrepeat: %s", seed, result.Topology, strings.Join(lines, "\n"), tracePath, command)
}

func TestSeedRepeatsExactly(t *testing.T) {
	r := buildRunner(t, "")
	r.runSeeds(*firstSeed, max(*seedCount/10, 1), func(seed uint64, first Result, _ time.Duration) bool {
		second, _ := r.runSeed(seed)
		firstLines, secondLines := strings.Split(first.Trace+"end", "\n"), strings.Split(second.Trace+"end", "\n")
		for index, line := range firstLines {
			if line != secondLines[index] {
				t.Errorf("two runs of seed %d differ from line %d:\n%s\n%s", seed, index+1, line, secondLines[index])
				break
			}
		}
		return true
	})
}
