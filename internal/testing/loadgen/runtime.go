package loadgen

import (
	"runtime"
	"runtime/debug"

	"github.com/pbnjay/memory"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const (
	// requestsPerProcessor leaves a processor about half idle.
	requestsPerProcessor = 6000
	// extraProcessors serve timed events and the lying nodes.
	extraProcessors = 4
	// maxHeapBytes holds the garbage of about 10 million requests.
	maxHeapBytes = 16 << 30
)

// tuneRuntime makes the traffic cheaper and steadier. Idle processors spin for work, which takes CPU time from the
// nodes on the same machine, and garbage collection delays requests, which would be reported as their latency.
// So garbage is collected only at maxHeapBytes or half of the machine's memory; see journal/load-generator-model.md.
func tuneRuntime(definition *workload.Workload, share population.Share) (restore func()) {
	processors := 2 + share.Divide(int(definition.Writes.Rate.Peak()+definition.Reads.Rate.Peak()))/requestsPerProcessor
	if len(definition.Events)+len(definition.ListFaults()) > 0 {
		processors += extraProcessors
	}
	previousProcessors := runtime.GOMAXPROCS(min(processors, runtime.GOMAXPROCS(0)))
	previousLimit := debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), maxHeapBytes, int64(memory.TotalMemory()/2)))
	previousPercent := debug.SetGCPercent(-1)
	return func() {
		runtime.GOMAXPROCS(previousProcessors)
		debug.SetGCPercent(previousPercent)
		debug.SetMemoryLimit(previousLimit)
	}
}
