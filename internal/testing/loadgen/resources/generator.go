package resources

import (
	"context"
	"fmt"
	"runtime"
	"syscall"
	"time"

	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// DescribeMachine returns the platform and processor count of this process.
func DescribeMachine() string {
	return fmt.Sprintf("%s/%s, %d CPUs", runtime.GOOS, runtime.GOARCH, runtime.GOMAXPROCS(0))
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// MeasureOwnUsage returns what this process consumes from start to end, fault injection included.
func MeasureOwnUsage(ctx context.Context, start, end time.Time) report.Usage {
	transport.Sleep(ctx, time.Until(start))
	before := readCPUTime()
	transport.Sleep(ctx, time.Until(end))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return report.Usage{Nodes: 1, Services: 1, CPUSeconds: (readCPUTime() - before).Seconds(), MemoryBytes: float64(memory.Sys - memory.HeapReleased)}
}
