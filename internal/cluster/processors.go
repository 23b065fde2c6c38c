package cluster

// Go sizes its scheduler and garbage collector for the whole machine. Where many nodes share one, their idle
// processors spin for work and their collectors preempt each other; see journal/full-size-runs.md.
const (
	// processorOversubscription lets a busy node use several times its equal share of the machine.
	processorOversubscription = 4
	// viewProcessorWeight is the share of a view or an indexer, relative to that of another node.
	viewProcessorWeight = 4
	minNodeProcessors   = 4
)

// computeProcessorLimit returns GOMAXPROCS for a node of role, one of nodeCount on a machine with processorCount.
func computeProcessorLimit(role string, nodeCount, processorCount int) int {
	limit := max(minNodeProcessors, processorOversubscription*processorCount/nodeCount)
	if role == RoleView || role == RoleIndexer {
		limit *= viewProcessorWeight
	}
	return min(limit, processorCount)
}
