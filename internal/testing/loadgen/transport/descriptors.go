package transport

import (
	"errors"
	"sync/atomic"
)

const (
	maxConnectionsPerClient = 1024
	// maxBulkConnections, of all shares together, sustains 40,000 deletes/s to a host that holds each for
	// 300 ms to merge it with others.
	maxBulkConnections = 12 << 10
)

var errNoDescriptor = errors.New("the load generator has no file descriptor left")

// descriptorBudget divides the process's file descriptors among the connection pools. A pool may grow only while it is
// smaller than the unused part, so n stalled pools take 1/(n+1) each and leave as much for the nodes that answer.
// Requests beyond that wait for a connection, which counts in their latency.
type descriptorBudget struct {
	unusedCount atomic.Int64
	shareCount  int
}

// newDescriptorBudget leaves a quarter of fileLimit to the metrics, the subscribers and the fault injector.
func newDescriptorBudget(fileLimit uint64) *descriptorBudget {
	budget := &descriptorBudget{shareCount: 1}
	budget.unusedCount.Store(int64(min(fileLimit, 1<<30)) * 3 / 4)
	return budget
}

func (b *descriptorBudget) getPoolLimit(maxConnections int) int {
	return min(int(max(b.unusedCount.Load(), 1)), maxConnections)
}

func (b *descriptorBudget) acquire() error {
	if b.unusedCount.Add(-1) < 0 {
		b.release()
		return errNoDescriptor
	}
	return nil
}

func (b *descriptorBudget) release() { b.unusedCount.Add(1) }
