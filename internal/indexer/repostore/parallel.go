package repostore

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// maxWorkers bounds the goroutines of one command. They have ended when the command returns.
const maxWorkers = 8

// countWorkers returns how many goroutines itemCount items are worth.
func countWorkers(itemCount, minItemsPerWorker int) int {
	return max(1, min(itemCount/minItemsPerWorker, runtime.GOMAXPROCS(0), maxWorkers))
}

// runInParallel calls work for each index below itemCount, and returns one of its errors.
func runInParallel(itemCount, minItemsPerWorker int, work func(index int) error) error {
	workerCount := countWorkers(itemCount, minItemsPerWorker)
	runShare := func(worker int) error {
		for index := itemCount * worker / workerCount; index < itemCount*(worker+1)/workerCount; index++ {
			if err := work(index); err != nil {
				return err
			}
		}
		return nil
	}
	var workers errgroup.Group
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() error { return runShare(worker) })
	}
	err := runShare(0)
	if workerErr := workers.Wait(); err == nil {
		err = workerErr
	}
	return err
}
