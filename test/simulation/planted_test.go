package simulation

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/test/simulation/overlay"
)

var plantsBugs = flag.Bool("plant-bugs", false, "run TestSeedsFindPlantedBug, with up to -seed-count seeds for each bug")

func runForEachPatch(t *testing.T, test func(t *testing.T, patchPath string)) {
	paths, _ := filepath.Glob("testdata/bugs/*.patch") // The pattern is valid.
	if len(paths) == 0 {
		t.Fatal("testdata/bugs has no patch")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".patch"), func(t *testing.T) { test(t, path) })
	}
}

func TestPlantedBugStillApplies(t *testing.T) {
	runForEachPatch(t, func(t *testing.T, patchPath string) {
		requireNoError(t, overlay.New(t.TempDir()).ApplyPatch(getRootDirectory(t), patchPath))
	})
}

// TestSeedsFindPlantedBug needs a seed that fails with the bug, and passes without it.
func TestSeedsFindPlantedBug(t *testing.T) {
	if !*plantsBugs {
		t.Skip("it builds the program once for each bug; run scripts/simulate-bugs")
	}
	correct := buildRunner(t, "")
	runForEachPatch(t, func(t *testing.T, patchPath string) {
		isFound := false
		buildRunner(t, patchPath).runSeeds(*firstSeed, *seedCount, func(seed uint64, result Result, _ time.Duration) bool {
			if len(result.Violations) == 0 {
				return true
			}
			if control, _ := correct.runSeed(seed); len(control.Violations) > 0 {
				t.Errorf("seed %d also fails without the bug: %s", seed, control.Violations[0])
				return true
			}
			t.Logf("seed %d: %.400s", seed, strings.Join(strings.Fields(result.Violations[0]), " "))
			isFound = true
			return false
		})
		if !isFound {
			t.Errorf("none of %d seeds has found the bug", *seedCount)
		}
	})
}
