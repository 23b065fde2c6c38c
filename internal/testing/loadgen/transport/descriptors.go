package transport

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	maxConnectionsPerClient = 1024
	// maxBulkConnections, of all shares together, sustains 40,000 deletes/s to a host that holds each for
	// 300 ms to merge it with others.
	maxBulkConnections = 12 << 10
	// bulkGrowthFactor keeps descriptorBudget.reservedCount from limiting a pool that is the only large one.
	bulkGrowthFactor = 4
	// minBulkConnections lets a purge go on while other pools hold the descriptors.
	minBulkConnections = 16
	// reclaimInterval is the least time between two searches for idle connections.
	reclaimInterval = time.Second
	// idleShareDivisor bounds a pool's idle connections, as a fraction of the unused descriptors.
	idleShareDivisor = 4
)

var errNoDescriptor = errors.New("the load generator has no file descriptor left")

// descriptorBudget divides the process's file descriptors among the connection pools. A pool may grow only while it is
// smaller than the unused part, so n stalled pools take 1/(n+1) each and leave as much for the nodes that answer.
// Requests beyond that wait for a connection, which counts in their latency. While descriptors are scarce, a pool
// also keeps few idle connections, so that a past stall does not keep the other pools small.
type descriptorBudget struct {
	unusedCount atomic.Int64
	// reservedCount is what the pools of a host's bulk requests leave to the others, as a spammer has its own machine.
	reservedCount int64
	shareCount    int
	pools         []*fasthttp.HostClient // Complete before the first request.
	reclaimedAt   atomic.Int64           // Unix nanoseconds.
}

// newDescriptorBudget leaves a quarter of fileLimit to the metrics, the subscribers and the fault injector.
func newDescriptorBudget(fileLimit uint64) *descriptorBudget {
	budget := &descriptorBudget{shareCount: 1}
	budget.unusedCount.Store(int64(min(fileLimit, 1<<30)) * 3 / 4)
	budget.reservedCount = budget.unusedCount.Load() / 3
	return budget
}

func (b *descriptorBudget) getPoolLimit(maxConnections int) int {
	return min(int(max(b.unusedCount.Load(), 1)), maxConnections)
}

// getBulkPoolLimit is getPoolLimit for the bulk requests to one member of a host.
func (b *descriptorBudget) getBulkPoolLimit() int {
	limit := b.getPoolLimit(max(maxConnectionsPerClient, maxBulkConnections/b.shareCount))
	return min(limit, int(max(bulkGrowthFactor*(b.unusedCount.Load()-b.reservedCount), minBulkConnections)))
}

// reclaimIdleConnections does nothing while every pool of ordinary requests may reach its full size.
func (b *descriptorBudget) reclaimIdleConnections() {
	unusedCount := b.unusedCount.Load()
	if unusedCount >= maxConnectionsPerClient {
		return
	}
	now, previous := time.Now().UnixNano(), b.reclaimedAt.Load()
	if now-previous < int64(reclaimInterval) || !b.reclaimedAt.CompareAndSwap(previous, now) {
		return
	}
	for _, pool := range b.pools {
		if int64(pool.IdleConnsCount())*idleShareDivisor > unusedCount {
			pool.CloseIdleConnections()
		}
	}
}

func (b *descriptorBudget) acquire() error {
	if b.unusedCount.Add(-1) < 0 {
		b.release()
		return errNoDescriptor
	}
	return nil
}

func (b *descriptorBudget) release() { b.unusedCount.Add(1) }
