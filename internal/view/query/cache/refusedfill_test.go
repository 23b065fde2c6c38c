package cache_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// While one partition refuses fills, every read of a post makes the others count its likes again.
func TestKnownIssueRefusedFillIsRepeatedAtEveryPartition(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const readCount = 10
		network := querytest.NewNetwork(t, 3, bsky.Indexes())
		uri := network.CreateAccount("author").FormatURI(bsky.PostCollection + "/first")
		cells := startCache(t, network, 2<<30)
		synctest.Wait()
		var fillCount atomic.Int64
		network.Partitions[0].SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { fillCount.Add(1) }})
		network.Partitions[1].RefusesFills.Store(true)
		for range readCount {
			_ = cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) { // It fails with the partition.
				reader.Post(&cache.Ref{Key: cache.HashString(uri)}, uri)
			}, func() error { return nil }})
			time.Sleep(time.Second)
		}
		if fillCount.Load() >= readCount {
			violation = fmt.Errorf("a healthy partition got %d fills for %d reads of one post, expected one", fillCount.Load(), readCount)
		}
	})
	knownissue.ExpectFailure(t, violation)
}
