package indexer

import (
	"context"

	"mumble.social/mumble/internal/platform/scheduler"
)

// Live commits wait for the applier, the feed and, in the end, for compactions, so each of those is a tenant of the
// live class. The goroutines that speed up a large command are bulk work. See journal/decisions/scheduling-storage.md.

// acquireLiveTurn waits for a turn of tenant. The wait is short, because the class has a guaranteed share.
func (x *Indexer) acquireLiveTurn(tenant string) scheduler.Ticket {
	turn, _ := x.node.Scheduler.Acquire(context.Background(), scheduler.Key{Class: scheduler.Live, Tenant: tenant}) // It fails only with its context.
	return turn
}

// acquireWorkerTurn implements parallel.Workers.AcquireTurn. Without readers, no processor needs to stay idle.
func (x *Indexer) acquireWorkerTurn(ctx context.Context) (scheduler.Ticket, error) {
	key := scheduler.Key{Class: scheduler.Bulk, Tenant: "apply workers"}
	if !x.isCurrent.Load() {
		key.Class = scheduler.Live
	}
	return x.node.Scheduler.Acquire(ctx, key)
}
