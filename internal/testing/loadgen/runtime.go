package loadgen

import (
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const (
	// requestsPerProcessor leaves a processor about half idle.
	requestsPerProcessor = 6000
	// extraProcessors serve timed events and the lying nodes.
	extraProcessors = 4
	// gcPercent makes collections so rare that they stay out of a p99.
	gcPercent = 1000
)

// tuneRuntime makes the traffic cheaper and steadier. Idle processors spin for work, which takes CPU time from the
// nodes on the same machine, and garbage collection delays requests, which would be reported as their latency.
// The memory limit is only a safeguard: a collection that it triggers blocks every goroutine that allocates until the
// marking ends. See journal/load-generator-model.md.
func tuneRuntime(definition *workload.Workload, share population.Share) (restore func()) {
	processors := 2 + share.Divide(int(definition.Writes.Rate.Peak()+definition.Reads.Rate.Peak()))/requestsPerProcessor
	if len(definition.Events)+len(definition.ListFaults()) > 0 {
		processors += extraProcessors
	}
	previousProcessors := runtime.GOMAXPROCS(min(processors, runtime.GOMAXPROCS(0)))
	previousLimit := debug.SetMemoryLimit(-1)
	if memoryBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)(); err == nil {
		debug.SetMemoryLimit(min(previousLimit, int64(memoryBytes/2)))
	}
	previousPercent := debug.SetGCPercent(gcPercent)
	return func() {
		runtime.GOMAXPROCS(previousProcessors)
		debug.SetGCPercent(previousPercent)
		debug.SetMemoryLimit(previousLimit)
	}
}
