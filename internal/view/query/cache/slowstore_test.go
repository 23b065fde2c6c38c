package cache_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// The only member of a partition reads 50 records a second, and 100 are needed. No other node has them.
func TestKnownIssueReadsOfASlowStoreAreRefused(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const readInterval, readCount = 10 * time.Millisecond, 800
		cells, owners := startWithStraggler(t)
		var mu sync.Mutex
		var idleTime time.Time
		owners[0].Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
			mu.Lock()
			idleTime = time.Now().Add(max(time.Until(idleTime), 0) + time.Duration(len(queries))*2*readInterval)
			delay := time.Until(idleTime)
			mu.Unlock()
			time.Sleep(delay)
		}})
		var reads sync.WaitGroup
		var failureCount atomic.Int64
		for index := range readCount {
			time.Sleep(readInterval)
			reads.Go(func() {
				uri := owners[0].FormatURI(fmt.Sprint("com.example.note/", index))
				if cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) { reader.Record(uri) }, func() error { return nil }}) != nil {
					failureCount.Add(1)
				}
			})
		}
		if reads.Wait(); failureCount.Load() > 0 {
			violation = fmt.Errorf("%d of %d reads failed, expected none", failureCount.Load(), readCount)
		}
	})
	knownissue.ExpectFailure(t, violation)
}
