package resources

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/loadgen/report"
)

// DescribeMachine returns the platform and processor count of this process.
func DescribeMachine() string {
	return fmt.Sprintf("%s/%s, %d CPUs", runtime.GOOS, runtime.GOARCH, runtime.GOMAXPROCS(0))
}

// gcPercent makes collections so rare that they stay out of a p99.
const gcPercent = 1000

// ReduceCollections makes garbage collection rare, because it delays requests, which would be reported as their
// latency. The limit of memoryFraction of the machine's memory is only a safeguard: a collection that it triggers
// blocks every goroutine that allocates until the marking ends. See journal/decisions/load-generator-model.md.
// A GOGC in the environment is kept, with its GOMEMLIMIT.
func ReduceCollections(memoryFraction float64) (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	previousLimit := debug.SetMemoryLimit(-1)
	if memoryBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)(); err == nil {
		debug.SetMemoryLimit(min(previousLimit, int64(float64(memoryBytes)*memoryFraction)))
	}
	previousPercent := debug.SetGCPercent(gcPercent)
	return func() {
		debug.SetGCPercent(previousPercent)
		debug.SetMemoryLimit(previousLimit)
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// MeasureOwnUsage returns what this process consumes from start to end, fault injection included.
func MeasureOwnUsage(ctx context.Context, start, end time.Time) report.Usage {
	_ = syncutil.Sleep(ctx, time.Until(start), nil)
	before := readCPUTime()
	_ = syncutil.Sleep(ctx, time.Until(end), nil)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return report.Usage{Nodes: 1, Services: 1, CPUSeconds: (readCPUTime() - before).Seconds(), MemoryBytes: float64(memory.Sys - memory.HeapReleased)}
}
