package loader

import (
	"context"

	"mumble.social/mumble/internal/loadgen/population"
	"mumble.social/mumble/internal/loadgen/session"
	"mumble.social/mumble/internal/loadgen/transport"
)

const (
	// blocksAhead is the number of blocks of accounts that the loader may begin before the views have the first.
	blocksAhead = 4
	// minBlockSize keeps the requests for pacing rare.
	minBlockSize = 256
)

// forEachPaced calls task for each of accounts, in parallel, at the pace of the slowest view. A view that a bulk load outruns drops commits and
// fetches them from the hosts later, which takes longer than waiting for it; see journal/loading-a-population.md.
func (l *Loader) forEachPaced(ctx context.Context, description string, accounts []population.ID, task func(context.Context, population.ID) error) error {
	blockSize := max(minBlockSize, l.Workload.Concurrency)
	indexed := make([]chan struct{}, len(accounts)/blockSize) // Each is closed once the views have the block's last account.
	for block := range indexed {
		indexed[block] = make(chan struct{})
	}
	return l.ForEach(ctx, description, len(accounts), func(ctx context.Context, index int) error {
		block, id := index/blockSize, accounts[index]
		if block >= blocksAhead {
			select {
			case <-indexed[block-blocksAhead]:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := task(ctx, id); err != nil || index%blockSize != blockSize-1 {
			return err
		}
		l.waitForReachableViews(ctx, id)
		close(indexed[block])
		return nil
	})
}

// waitForReachableViews waits until the views have an account's head, but not for a view that is down or stuck.
func (l *Loader) waitForReachableViews(ctx context.Context, id population.ID) {
	ctx, cancel := context.WithTimeout(ctx, l.Workload.RequestTimeout)
	defer cancel()
	_ = session.ForEachView(l.Network.Views, func(view *transport.Service) error {
		return session.Poll(ctx, func() error {
			if view.IsSuspended() {
				return nil
			}
			return l.CompareHead(view, id, l.Population.Account(id).Head(), true)
		})
	})
}
