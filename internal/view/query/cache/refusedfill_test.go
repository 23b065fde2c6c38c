package cache_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// startWithRefusingPartition returns a post with one like, in a partition that refuses fills, and counts the fills of a healthy one.
func startWithRefusingPartition(t *testing.T) (_ *cache.Cache, uri string, refusing *querytest.Partition, fillCount *atomic.Int64) {
	network := querytest.NewNetwork(t, 3, bsky.Indexes())
	liker := network.CreateAccount("liker")
	uri = network.CreateAccount("author").FormatURI(bsky.PostCollection + "/first")
	createLike(liker, uri)
	cells := startCache(t, network, 2<<30)
	synctest.Wait()
	healthy := network.Partitions[0]
	if healthy == liker.Partition {
		healthy = network.Partitions[1]
	}
	fillCount = new(atomic.Int64)
	healthy.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { fillCount.Add(1) }})
	liker.Partition.RefusesFills.Store(true)
	return cells, uri, liker.Partition, fillCount
}

func TestRefusedFillIsNotRepeatedAtEveryPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 10
		cells, uri, refusing, fillCount := startWithRefusingPartition(t)
		for range readCount {
			err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
				reader.PartialPost(&cache.Ref{Key: cache.HashString(uri)}, uri)
			}, func() error { return nil }})
			if !errors.Is(err, viewstate.ErrOverloaded) {
				t.Errorf("error = %v, expected the refusal instead of a post without counts", err)
			}
			time.Sleep(time.Second)
		}
		if fillCount.Load() != 1 {
			t.Errorf("a healthy partition got %d fills for %d reads of one post, expected one", fillCount.Load(), readCount)
		}
		refusing.RefusesFills.Store(false)
		time.Sleep(time.Second)
		if likeCount := readLikeCount(t, cells, uri); likeCount != 1 {
			t.Errorf("likeCount = %d after the refusals ended, expected 1", likeCount)
		}
	})
}

func TestReadsWaitThroughBriefRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cells, uri, refusing, fillCount := startWithRefusingPartition(t)
		var reads sync.WaitGroup
		for range 10 {
			reads.Go(func() {
				if likeCount := readLikeCount(t, cells, uri); likeCount != 1 {
					t.Errorf("likeCount = %d, expected 1", likeCount)
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		refusing.RefusesFills.Store(false)
		if reads.Wait(); fillCount.Load() != 1 {
			t.Errorf("a healthy partition got %d fills, expected one", fillCount.Load())
		}
	})
}

// Each read needs a record of a healthy partition, and a count to which a straggler with a backlog contributes.
func TestRefusedReadCostsOtherPartitionsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, readInterval = 800, 10 * time.Millisecond
		cells, owners := startWithStraggler(t)
		formatURI := func(number int) string { return owners[1].FormatURI(fmt.Sprint("com.example.note/", number)) }
		for _, liker := range owners[:2] {
			var likes []querytest.Write
			for number := range readCount {
				likes = append(likes, liker.NewWrite(bsky.LikeCollection, querytest.Object{"subject": querytest.Object{"uri": formatURI(number)}}))
			}
			liker.Commit(likes...)
		}
		for _, owner := range owners {
			owner.Partition.SendsListFilter.Store(true)
		}
		time.Sleep(20 * time.Second)
		var queryCount, answerCount atomic.Int64
		owners[1].Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) { queryCount.Add(int64(len(queries))) }})
		var reads sync.WaitGroup
		for number := range readCount {
			time.Sleep(readInterval)
			reads.Go(func() {
				err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
					reader.Record(formatURI(number))
					reader.Count(bsky.IndexLikes, formatURI(number))
				}, func() error { return nil }})
				if err == nil {
					answerCount.Add(1)
				}
			})
		}
		if reads.Wait(); answerCount.Load() > readCount*3/4 || queryCount.Load() != 2*answerCount.Load() {
			t.Errorf("%d of %d reads were answered with %d queries of the healthy partition, expected refusals, and two queries for each answer", answerCount.Load(), readCount, queryCount.Load())
		}
	})
}

// A partition stops while it has all permits. Once its feed is down, new reads do not wait for the timeouts of those calls.
func TestStuckCallsDoNotDelayReadsOfAPartitionThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := querytest.NewNetwork(t, 2, bsky.Indexes())
		owner, cells := network.CreateAccount("owner"), startCache(t, network, 2<<30)
		owner.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { time.Sleep(5 * time.Second) }})
		readRecord := func(number int) error {
			uri := owner.FormatURI(fmt.Sprint("com.example.note/", number))
			return cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) { reader.Record(uri) }, func() error { return nil }})
		}
		var reads sync.WaitGroup
		defer reads.Wait()
		for number := range 10 {
			reads.Go(func() { _ = readRecord(number) })
			time.Sleep(10 * time.Millisecond)
		}
		owner.Partition.SetFailure(errors.New("no heartbeat"))
		time.Sleep(1500 * time.Millisecond)
		start := time.Now()
		if err := readRecord(-1); err == nil || time.Since(start) > 100*time.Millisecond {
			t.Errorf("error = %v after %v, expected one at once", err, time.Since(start))
		}
	})
}

// A partition that has become slow allows one bulk call at a time, so the batches that wait for it must share the next.
func TestBulkBatchesMergeWhileTheyWaitForAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, fillDelay = 200, 100 * time.Millisecond
		network := querytest.NewNetwork(t, 8, bsky.Indexes())
		cells := startCache(t, network, 2<<30)
		resolveHandles := func(prefix string, count int) {
			err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
				for number := range count {
					reader.ResolveHandle(fmt.Sprintf("%s-%d.test", prefix, number))
				}
			}, func() error { return nil }})
			if err != nil {
				t.Error(err)
			}
		}
		resolveHandles("first", 1)
		for _, partition := range network.Partitions {
			partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { time.Sleep(fillDelay) }})
		}
		var reads sync.WaitGroup
		for index := range readCount {
			time.Sleep(fillDelay / 5)
			reads.Go(func() {
				start := time.Now()
				if resolveHandles(fmt.Sprint("user", index), cache.MaxPromptMisses+1); time.Since(start) > 3*fillDelay {
					t.Errorf("read %d took %v, expected its own call and the one before", index, time.Since(start))
				}
			})
		}
		reads.Wait()
	})
}

// Each partition has one processor, and a call costs it as much as 200 queries. Small and large reads arrive together.
func TestCallsInFlightToABusyPartitionAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, maxCallCount = 600, 12
		network := querytest.NewNetwork(t, 8, bsky.Indexes())
		var mu sync.Mutex
		peakCallCount := 0
		for _, partition := range network.Partitions {
			var idleTime time.Time
			callCount := 0
			partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
				mu.Lock()
				idleTime = time.Now().Add(max(time.Until(idleTime), 0) + 20*time.Millisecond + time.Duration(len(queries))*100*time.Microsecond)
				delay := time.Until(idleTime)
				callCount++
				peakCallCount = max(peakCallCount, callCount)
				mu.Unlock()
				time.Sleep(delay)
				mu.Lock()
				callCount--
				mu.Unlock()
			}})
		}
		cells := startCache(t, network, 2<<30)
		synctest.Wait()
		var reads sync.WaitGroup
		for index := range readCount {
			time.Sleep(4 * time.Millisecond)
			handleCount := 1
			if index%20 == 0 {
				handleCount += cache.MaxPromptMisses
			}
			reads.Go(func() {
				err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
					for number := range handleCount {
						reader.ResolveHandle(fmt.Sprintf("user%d-%d.test", index, number))
					}
				}, func() error { return nil }})
				if err != nil {
					t.Error(err)
				}
			})
		}
		if reads.Wait(); peakCallCount > maxCallCount {
			t.Errorf("a partition had %d calls in flight, expected at most %d", peakCallCount, maxCallCount)
		}
	})
}
