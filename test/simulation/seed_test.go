package simulation

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
)

// The variables that make the test binary run one seed, and name the directory of its files and its result.
const (
	seedVariable      = "MUMBLE_SIMULATION_SEED"
	directoryVariable = "MUMBLE_SIMULATION_DIRECTORY"
	resultFileName    = "result.json"
)

// runSeedAndExit is the child process. Each seed has its own, because killed nodes leave goroutines behind, a panic
// must not end other seeds, and no cache or pool may carry state from one seed to the next.
func runSeedAndExit(t *testing.T) {
	seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	directory := os.Getenv(directoryVariable)
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(t *testing.T) {
		requireNoError(t, os.WriteFile(filepath.Join(directory, resultFileName), encodeJSON(Run(seed, directory)), 0o600))
		os.Exit(0)
	})
}
