package replication

import (
	"context"
	"sync"

	"mumble.social/mumble/internal/platform/syncutil"
)

// workQueue passes items to one consumer, in batches. push never blocks; Raft's flow control bounds the length.
type workQueue[T any] struct {
	mutex    sync.Mutex
	items    []T
	nonEmpty syncutil.Signal
}

func newWorkQueue[T any]() *workQueue[T] {
	return &workQueue[T]{nonEmpty: syncutil.NewSignal()}
}

func (q *workQueue[T]) push(item T) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.mutex.Unlock()
	q.nonEmpty.Notify()
}

func (q *workQueue[T]) takeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}

// consume passes each batch to process, until process fails or ctx is canceled.
func (q *workQueue[T]) consume(ctx context.Context, process func(context.Context, []T) error) error {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-q.nonEmpty:
			for items := q.takeAll(); len(items) > 0 && ctx.Err() == nil; items = q.takeAll() {
				if err := process(ctx, items); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (q *workQueue[T]) length() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items)
}
