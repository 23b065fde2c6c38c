package repostore

import (
	"runtime"

	"mumble.social/mumble/internal/platform/parallel"
)

const (
	// maxWorkers bounds the goroutines of one command.
	maxWorkers = 16
	// writesPerWorker is the number of records to decode below which waking a goroutine costs more than it saves.
	writesPerWorker = 64
)

// countWorkers returns how many goroutines itemCount items are worth.
func countWorkers(itemCount, minItemsPerWorker int) int {
	return max(1, min(itemCount/minItemsPerWorker, runtime.GOMAXPROCS(0), maxWorkers))
}

// runInParallel calls work for each index below itemCount, and returns one of its errors.
func runInParallel(workers parallel.Workers, itemCount, minItemsPerWorker int, work func(index int) error) error {
	workerCount := countWorkers(itemCount, minItemsPerWorker)
	return workers.Run(workerCount, func(worker int) error {
		for index := itemCount * worker / workerCount; index < itemCount*(worker+1)/workerCount; index++ {
			if err := work(index); err != nil {
				return err
			}
		}
		return nil
	})
}
