// Package parallel divides a short CPU-bound loop among goroutines. It keeps no state between calls.
package parallel

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// Run calls work once for each index below taskCount, concurrently, and returns the error of the lowest index that
// failed. The caller runs every task that no other goroutine has started, so on a busy machine it never waits for the
// scheduler to start one. Such a goroutine exits when it is scheduled, without calling work.
func Run(taskCount int, work func(index int) error) error {
	return RunLimited(taskCount, taskCount, work)
}

// RunLimited is Run on at most workerLimit goroutines, including the caller's.
func RunLimited(taskCount, workerLimit int, work func(index int) error) error {
	if taskCount == 1 {
		return work(0)
	}
	var startedCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	taskErrors := make([]error, taskCount)
	runTasks := func() {
		for index := int(startedCount.Add(1)) - 1; index < taskCount; index = int(startedCount.Add(1)) - 1 {
			taskErrors[index] = work(index)
			unfinished.Done()
		}
	}
	for range min(taskCount, workerLimit) - 1 {
		go runTasks()
	}
	runTasks()
	unfinished.Wait()
	return cmp.Or(taskErrors...)
}
