package loadgen

import (
	"runtime"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/resources"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const (
	// requestsPerProcessor leaves a processor about half idle.
	requestsPerProcessor = 6000
	// extraProcessors serve timed events and the lying nodes.
	extraProcessors = 4
	memoryFraction  = 0.5
)

// tuneRuntime makes the traffic cheaper and steadier. Idle processors spin for work, which takes CPU time from the
// nodes on the same machine.
func tuneRuntime(definition *workload.Workload, share population.Share) (restore func()) {
	processors := 2 + share.Divide(int(definition.Writes.Rate.Peak()+definition.Reads.Rate.Peak()))/requestsPerProcessor
	if len(definition.Events)+len(definition.ListFaults()) > 0 {
		processors += extraProcessors
	}
	previousProcessors := runtime.GOMAXPROCS(min(processors, runtime.GOMAXPROCS(0)))
	restoreCollections := resources.ReduceCollections(memoryFraction)
	return func() {
		runtime.GOMAXPROCS(previousProcessors)
		restoreCollections()
	}
}
