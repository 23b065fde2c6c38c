package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mumble.social/mumble/test/simulation/overlay"
)

// seedTimeout is real time. Only a seed whose virtual time has stopped reaches it.
const seedTimeout = 5 * time.Minute

// runner runs seeds in child processes of one binary.
type runner struct {
	t          *testing.T
	binaryPath string
}

// buildRunner builds this package's tests with the deterministic runtime and, unless patchPath is empty, a planted bug.
func buildRunner(t *testing.T, patchPath string) *runner {
	t.Helper()
	files := overlay.New(t.TempDir())
	requireNoError(t, files.AddDeterministicRuntime())
	if patchPath != "" {
		requireNoError(t, files.ApplyPatch(getRootDirectory(t), patchPath))
	}
	indexPath, err := files.WriteIndex()
	requireNoError(t, err)
	r := &runner{t: t, binaryPath: filepath.Join(t.TempDir(), "simulation.test")}
	build := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", fmt.Sprint("-race=", *detectsRaces), "-overlay", indexPath, "-o", r.binaryPath)
	build.Args = append(build.Args, "-trimpath", "-buildvcs=false") // The lengths of paths and versions would shift the heap.
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", build, err, output)
	}
	return r
}

func getRootDirectory(t *testing.T) string {
	path, err := filepath.Abs("../..")
	requireNoError(t, err)
	return path
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// getScratchDirectory prefers memory, because a move syncs each file of its backup.
func getScratchDirectory() string {
	if _, err := os.Stat("/dev/shm"); err == nil {
		return "/dev/shm"
	}
	return os.TempDir()
}

// runSeed reports a panic, a data race or a timeout as a violation.
func (r *runner) runSeed(seed uint64) (result Result, cpuTime time.Duration) {
	directory := filepath.Join(getScratchDirectory(), fmt.Sprintf("mumble-simulation-%08x-%08x", os.Getpid(), directoryCount.Add(1)))
	if err := os.Mkdir(directory, 0o700); err != nil {
		return Result{Violations: []string{err.Error()}}, 0
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithTimeout(r.t.Context(), seedTimeout)
	defer cancel()
	child := exec.CommandContext(ctx, r.binaryPath, "-test.run=^TestSeeds$")
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGQUIT) }
	// The child inherits nothing: the size of its environment and arguments shifts heap addresses, which decide the order of some maps.
	child.Args[0], child.Dir = filepath.Base(r.binaryPath), directory
	child.Env = []string{
		fmt.Sprint(seedVariable, "=", seed), directoryVariable + "=" + directory, "TMPDIR=" + getScratchDirectory(), "TZ=UTC",
		"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off", "GODEBUG=asyncpreemptoff=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0",
	}
	output, err := child.CombinedOutput()
	if child.ProcessState != nil {
		cpuTime = child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	}
	var content []byte
	if err == nil {
		content, err = os.ReadFile(filepath.Join(directory, resultFileName))
	}
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err != nil {
		result = Result{Violations: []string{fmt.Sprintf("the process failed: %v\n%.6000s", err, output)}, Trace: string(output)}
	}
	result.Trace = strings.ReplaceAll(result.Trace, directory, "")
	return result, cpuTime
}

// directoryCount gives each run a directory of its own, with a path of the same length.
var directoryCount atomic.Uint32

// runSeeds calls handle for each result, one call at a time, until it returns false.
func (r *runner) runSeeds(firstSeed, seedCount uint64, handle func(seed uint64, result Result, cpuTime time.Duration) bool) {
	var workers sync.WaitGroup
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	var isStopped atomic.Bool
	for range *jobCount {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < seedCount && !isStopped.Load(); index = startedCount.Add(1) - 1 {
				result, cpuTime := r.runSeed(firstSeed + index)
				mutex.Lock()
				isStopped.Store(isStopped.Load() || !handle(firstSeed+index, result, cpuTime))
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}
