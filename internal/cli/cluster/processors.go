package cluster

// Go sizes its scheduler and garbage collector for the whole machine. Where many nodes share one, their idle
// processors spin for work and their collectors preempt each other; see journal/measurements/full-size-runs.md.
const (
	// processorOversubscription lets a busy node use several times its equal share of the machine.
	processorOversubscription = 3
	minNodeProcessors         = 2
)

// processorWeights are the shares of the roles that process every commit, relative to that of a host.
var processorWeights = map[string]int{RoleRelay: 2, RoleLyingRelay: 2, RoleView: 6, RoleIndexer: 6}

// computeProcessorLimit returns GOMAXPROCS for a node of role, one of nodeCount on a machine with processorCount.
func computeProcessorLimit(role string, nodeCount, processorCount int) int {
	limit := max(minNodeProcessors, processorOversubscription*processorCount/nodeCount)
	return min(limit*max(1, processorWeights[role]), processorCount)
}
