package loader

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

const (
	// blocksAhead is the number of blocks of accounts that the loader may begin before the views have the first.
	blocksAhead = 4
	// minBlockSize, which the shares divide, keeps the requests for pacing rare.
	minBlockSize = 256
	// extraHostWorkers lets a small host go on while it loads one large repository.
	extraHostWorkers = 2
	// After maxPacingDelay a view counts as stuck. It exceeds what a slow view needs for the blocks in progress.
	maxPacingDelay = 40 * time.Second
)

// block is a run of accounts in loading order.
type block struct {
	isClaimed atomic.Bool   // One of its accounts is loaded, and stands for all.
	indexed   chan struct{} // Closed once the views have that account.
}

// forEachPaced calls task for each of accounts, roughly in order, at the pace of the slowest view. A view that a bulk
// load outruns drops commits and fetches them from the hosts later, which takes longer than waiting for it; see
// journal/measurements/loading-a-population.md. Each host has its own part of the workers, so a slow one neither holds up the
// others nor receives their requests in flight.
func (l *Loader) forEachPaced(ctx context.Context, description string, accounts []population.ID, task func(context.Context, population.ID) error) error {
	blockSize := max(l.Population.Share.Divide(minBlockSize), l.Workload.Concurrency)
	blocks := make([]block, len(accounts)/blockSize+1)
	for index := range blocks {
		blocks[index].indexed = make(chan struct{})
	}
	progress := l.StartProgress(description, len(accounts))
	workers, ctx := errgroup.WithContext(ctx)
	loadAccount := func(index int) error {
		blockIndex, id := index/blockSize, accounts[index]
		if blockIndex >= blocksAhead {
			select {
			case <-blocks[blockIndex-blocksAhead].indexed:
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := task(ctx, id); err != nil {
			return err
		}
		progress.CountTask()
		if blockIndex+blocksAhead < len(blocks) && !blocks[blockIndex].isClaimed.Swap(true) {
			workers.Go(func() error { l.waitForReachableViews(ctx, id); close(blocks[blockIndex].indexed); return nil })
		}
		return nil
	}
	for _, indexes := range l.groupByHost(accounts) {
		var next atomic.Int64
		for range min(len(indexes), l.Workload.Concurrency*len(indexes)/len(accounts)+extraHostWorkers) {
			workers.Go(func() (err error) {
				for position := next.Add(1) - 1; err == nil && position < int64(len(indexes)); position = next.Add(1) - 1 {
					err = loadAccount(indexes[position])
				}
				return err
			})
		}
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	progress.PrintTotal()
	return nil
}

// groupByHost returns the indexes in accounts of each host's accounts.
func (l *Loader) groupByHost(accounts []population.ID) map[int][]int {
	indexesByHost := map[int][]int{}
	for index, id := range accounts {
		host := l.Population.Account(id).Host()
		indexesByHost[host] = append(indexesByHost[host], index)
	}
	return indexesByHost
}

// waitForReachableViews waits until the views have an account's head, but not for a view that is down or stuck.
func (l *Loader) waitForReachableViews(ctx context.Context, id population.ID) {
	ctx, cancel := context.WithTimeout(ctx, maxPacingDelay)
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
