// Package parallel divides a short CPU-bound loop among goroutines. It keeps no state between calls.
package parallel

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/platform/scheduler"
)

// Workers runs loops on the processors that a scheduler grants. The zero Workers uses any processor.
type Workers struct {
	// AcquireTurn is called by each goroutine but the caller's, before it starts a task.
	AcquireTurn func(context.Context) (scheduler.Ticket, error)
}

// Run is Workers.Run without a scheduler.
func Run(taskCount int, work func(index int) error) error { return Workers{}.Run(taskCount, work) }

// Run calls work once for each index below taskCount, concurrently, and returns the error of the lowest index that
// failed. The caller runs every task that no other goroutine has started, so on a busy machine it never waits for
// one to get a processor. Such a goroutine exits without calling work.
func (w Workers) Run(taskCount int, work func(index int) error) error {
	return w.RunLimited(taskCount, taskCount, work)
}

// RunLimited is Run on at most workerLimit goroutines, including the caller's.
func (w Workers) RunLimited(taskCount, workerLimit int, work func(index int) error) error {
	if taskCount == 1 {
		return work(0)
	}
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	taskErrors := make([]error, taskCount)
	ctx, cancel := context.WithCancel(context.Background())
	runTasks := func(turn scheduler.Ticket) {
		defer turn.Release()
		for turn.Yield(ctx) == nil {
			index := int(startedCount.Add(1)) - 1
			if index >= taskCount {
				return
			}
			taskErrors[index] = work(index)
			unfinished.Done()
		}
	}
	for range min(taskCount, workerLimit) - 1 {
		go func() {
			if w.AcquireTurn == nil {
				runTasks(scheduler.Ticket{})
			} else if turn, err := w.AcquireTurn(ctx); err == nil {
				runTasks(turn)
			}
		}()
	}
	runTasks(scheduler.Ticket{})
	cancel()
	unfinished.Wait()
	return cmp.Or(taskErrors...)
}
