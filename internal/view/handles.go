package view

import (
	"context"
	"errors"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxQueuedHandles take one fill of each partition. A read that finds two owners reports a dropped handle again.
	maxQueuedHandles = viewstate.MaxFillQueries
	// handleBatchInterval bounds the rate of those fills, and is the delay of a retry.
	handleBatchInterval = time.Second
	handleBatchTimeout  = 10 * time.Second
)

// handleReconciler finds handles that two partitions have verified, and makes both resolve them
// again. A partition cannot tell by itself that the handle of its account has moved to another.
type handleReconciler struct {
	routing *viewstate.Routing
	queue   chan string
}

func newHandleReconciler(routing *viewstate.Routing) *handleReconciler {
	return &handleReconciler{routing: routing, queue: make(chan string, maxQueuedHandles)}
}

// addHandle does not block.
func (r *handleReconciler) addHandle(handle string) {
	if len(r.routing.Table().Partitions()) > 1 {
		select {
		case r.queue <- handle:
		default:
		}
	}
}

func (r *handleReconciler) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(handleBatchInterval):
		}
		handles := make([]string, len(r.queue))
		for index := range handles {
			handles[index] = <-r.queue
		}
		slices.Sort(handles)
		if handles = slices.Compact(handles); len(handles) > 0 && r.reconcileHandles(ctx, handles) != nil {
			for _, handle := range handles {
				r.addHandle(handle)
			}
		}
	}
}

func (r *handleReconciler) reconcileHandles(ctx context.Context, handles []string) error {
	ctx, cancel := context.WithTimeout(ctx, handleBatchTimeout)
	defer cancel()
	queries, owners := make([]viewstate.Query, len(handles)), make([][]ids.DID, len(handles))
	for index, handle := range handles {
		queries[index] = viewstate.Query{Kind: viewstate.QueryHandle, Key: handle}
	}
	table := r.routing.Table()
	failure := table.CheckComplete()
	for _, partition := range table.Partitions() {
		response, err := partition.Fill(ctx, viewstate.FeedPosition{}, queries)
		failure = errors.Join(failure, err)
		for index, result := range response.Results {
			if result.Found {
				owners[index] = append(owners[index], result.Account.DID)
			}
		}
	}
	for _, dids := range slices.DeleteFunc(owners, func(dids []ids.DID) bool { return len(dids) < 2 }) {
		for _, did := range dids {
			failure = errors.Join(failure, table.Partitions()[table.IndexOfSlot(did.Slot())].RequestRepair(ctx, did))
		}
	}
	return failure
}
