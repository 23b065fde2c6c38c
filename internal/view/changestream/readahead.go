package changestream

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxQueuedBatches and maxQueuedBytes bound what followWithReadAhead has read and not yet applied, apart from one batch.
	maxQueuedBatches = 1024
	maxQueuedBytes   = 1 << 20
	// elementOverheadBytes estimates the memory of a batch, change, record or entry without its value.
	elementOverheadBytes = 200
)

// followWithReadAhead is partition.Follow, but each call of apply receives all batches that arrived during the
// previous call. The duration of a call therefore does not limit the rate of batches.
func followWithReadAhead(ctx context.Context, partition viewstate.Partition, after viewstate.FeedPosition, apply func([]*viewstate.ChangeBatch) error) error {
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue, budget := make(chan *viewstate.ChangeBatch, maxQueuedBatches), semaphore.NewWeighted(maxQueuedBytes)
	var followErr error
	reader.Go(func() {
		defer close(queue)
		followErr = partition.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
			byteCount := estimateBatchBytes(&batch)
			if err := budget.Acquire(ctx, byteCount); err != nil {
				return err
			}
			select {
			case queue <- &batch:
			case <-ctx.Done():
				return ctx.Err()
			}
			err := budget.Acquire(ctx, 1) // No batch is read while the budget is exhausted.
			if err == nil {
				budget.Release(1)
			}
			return err
		})
	})
	for first := range queue {
		batches, byteCount := []*viewstate.ChangeBatch{first}, estimateBatchBytes(first)
		for range len(queue) {
			batch := <-queue
			batches, byteCount = append(batches, batch), byteCount+estimateBatchBytes(batch)
		}
		if err := apply(batches); err != nil {
			return err
		}
		budget.Release(byteCount)
	}
	return followErr
}

// estimateBatchBytes returns at most maxQueuedBytes.
func estimateBatchBytes(batch *viewstate.ChangeBatch) int64 {
	byteCount := elementOverheadBytes * (1 + len(batch.Changes))
	for index := range batch.Changes {
		for _, record := range batch.Changes[index].Records {
			byteCount += elementOverheadBytes + len(record.Value)
		}
		for _, entry := range batch.Changes[index].Entries {
			byteCount += elementOverheadBytes + len(entry.Value)
		}
	}
	return min(int64(byteCount), maxQueuedBytes)
}
