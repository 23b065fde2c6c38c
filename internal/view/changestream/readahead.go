package changestream

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/view/viewstate"
)

const (
	maxQueuedBatches = 8192
	// A stream may always queue baseQueuedBytes and one batch. It borrows the rest, up to maxQueuedBytes, from sharedBudget.
	baseQueuedBytes, maxQueuedBytes = 1 << 20, 16 << 20
	maxSharedBytes                  = 128 << 20
	// queuedBytesPerMillisecond converts the round-trip time of a partition to the limit of a stream.
	queuedBytesPerMillisecond = 100 << 10
	// elementOverheadBytes estimates the memory of a batch, change, record or entry without its value.
	elementOverheadBytes = 200
)

// sharedBudget bounds what all streams of the process queue beyond baseQueuedBytes. No stream waits for it.
var sharedBudget = semaphore.NewWeighted(maxSharedBytes)

// readAheadBudget bounds what one stream has read and not yet applied.
type readAheadBudget struct {
	changed chan struct{}

	mu                                     sync.Mutex
	queuedBytes, borrowedBytes, limitBytes int64
}

func newReadAheadBudget() *readAheadBudget {
	return &readAheadBudget{changed: make(chan struct{}, 1), limitBytes: baseQueuedBytes}
}

func (b *readAheadBudget) setRoundTripTime(duration time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limitBytes = min(max(duration.Milliseconds()*queuedBytesPerMillisecond, baseQueuedBytes), maxQueuedBytes)
}

// addQueuedBytes takes a negative byteCount for applied batches, and then returns the unused part of borrowedBytes to sharedBudget.
func (b *readAheadBudget) addQueuedBytes(byteCount int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queuedBytes += byteCount
	if unusedBytes := b.borrowedBytes - max(b.queuedBytes-baseQueuedBytes, 0); unusedBytes > 0 {
		sharedBudget.Release(unusedBytes)
		b.borrowedBytes -= unusedBytes
	}
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// tryReserve reports whether the stream may read another batch.
func (b *readAheadBudget) tryReserve() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	missingBytes := max(b.queuedBytes-baseQueuedBytes-b.borrowedBytes, 0)
	if b.queuedBytes >= b.limitBytes || missingBytes > 0 && !sharedBudget.TryAcquire(missingBytes) {
		return false
	}
	b.borrowedBytes += missingBytes
	return true
}

// followWithReadAhead is partition.Follow, but each call of apply receives all batches that arrived during the
// previous call, within budget. The duration of a call therefore does not limit the rate of batches.
func followWithReadAhead(ctx context.Context, partition viewstate.Partition, after viewstate.FeedPosition, budget *readAheadBudget, apply func([]*viewstate.ChangeBatch) error) error {
	defer func() { budget.addQueuedBytes(-budget.queuedBytes) }()
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue := make(chan *viewstate.ChangeBatch, maxQueuedBatches)
	var followErr error
	reader.Go(func() {
		defer close(queue)
		followErr = partition.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
			budget.addQueuedBytes(estimateBatchBytes(&batch))
			select {
			case queue <- &batch:
			case <-ctx.Done():
				return ctx.Err()
			}
			for !budget.tryReserve() {
				select {
				case <-budget.changed:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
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
		budget.addQueuedBytes(-byteCount)
	}
	return followErr
}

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
	return int64(byteCount)
}
