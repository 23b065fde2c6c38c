package cache_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

const slowStoreDelay = 2 * time.Second

// startWithStraggler returns a cache and one account of each partition. The store of the first partition is slow.
func startWithStraggler(t *testing.T) (*cache.Cache, []*querytest.Account) {
	network := querytest.NewNetwork(t, 3, bsky.Indexes())
	owners := make([]*querytest.Account, len(network.Partitions))
	for number := 0; slices.Contains(owners, nil); number++ {
		account := network.CreateAccount(fmt.Sprint("user", number))
		owners[slices.Index(network.Partitions, account.Partition)] = account
	}
	owners[0].Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		if queries[0].AllowsDeferral {
			time.Sleep(time.Millisecond)
		} else {
			time.Sleep(slowStoreDelay)
		}
	}})
	cells := startCache(t, network, 2<<30)
	synctest.Wait()
	readLikeCount(t, cells, owners[0].FormatURI(bsky.PostCollection+"/first"))
	return cells, owners
}

func readLikeCount(t *testing.T, cells *cache.Cache, uri string) (likeCount int32) {
	err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
		if post := reader.Post(&cache.Ref{Key: cache.HashString(uri)}, uri); post != nil {
			likeCount = post.Counts[bsky.IndexLikes]
		}
	}, func() error { return nil }})
	if err != nil {
		t.Error(err)
	}
	return likeCount
}

func createLike(liker *querytest.Account, uri string) string {
	return liker.Create(bsky.LikeCollection, querytest.Object{"subject": querytest.Object{"uri": uri}})
}

func TestPostWaitsForAStragglerOnlyIfThatHasItsLikes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cells, owners := startWithStraggler(t)
		var reads sync.WaitGroup
		for index, liker := range owners {
			uri := owners[1].FormatURI(fmt.Sprint(bsky.PostCollection, "/", index))
			createLike(liker, uri)
			time.Sleep(time.Second) // The like is now in the state from which a fill is answered, not in the node's log.
			reads.Go(func() {
				start := time.Now()
				likeCount := readLikeCount(t, cells, uri)
				if hasWaited := time.Since(start) > slowStoreDelay/100; likeCount != 1 || hasWaited != (index == 0) {
					t.Errorf("a post with a like in partition %d has %d likes after %v; only partition 0 is slow", index, likeCount, time.Since(start))
				}
			})
		}
		reads.Wait()
	})
}

// Likes come and go in every partition between the calls of one cell.
func TestCountsAreExactBesideAStraggler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cells, owners := startWithStraggler(t)
		random, likes := rand.New(rand.NewPCG(1, 2)), make(map[string][]string)
		var reads sync.WaitGroup
		countLikes := func(uri string) (count int32) {
			for _, like := range likes[uri] {
				count += int32(min(len(like), 1))
			}
			return count
		}
		for step := range 400 {
			number, likerIndex := step/8+random.IntN(4), random.IntN(len(owners))
			uri := owners[number%len(owners)].FormatURI(fmt.Sprint(bsky.PostCollection, "/", number))
			if likes[uri] == nil {
				likes[uri] = make([]string, len(owners))
			}
			if like := &likes[uri][likerIndex]; *like == "" {
				*like = createLike(owners[likerIndex], uri)
			} else {
				owners[likerIndex].Delete(*like)
				*like = ""
			}
			if synctest.Wait(); random.IntN(3) == 0 {
				reads.Go(func() { readLikeCount(t, cells, uri) })
			}
			time.Sleep(time.Duration(random.IntN(3)) * time.Millisecond / 2)
		}
		reads.Wait()
		for uri := range likes {
			if actual := readLikeCount(t, cells, uri); actual != countLikes(uri) {
				t.Errorf("%s has %d likes, expected %d", uri, actual, countLikes(uri))
			}
		}
	})
}

// The straggler loads half of the records that are asked of it.
func TestBacklogOfAStragglerIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readInterval, duration = 10 * time.Millisecond, 20 * time.Second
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
		var answerCount atomic.Int64
		for index := range duration / readInterval {
			time.Sleep(readInterval)
			reads.Go(func() {
				start, uri := time.Now(), owners[0].FormatURI(fmt.Sprint("com.example.note/", int(index)))
				if cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) { reader.Record(uri) }, func() error { return nil }}) == nil {
					answerCount.Add(1)
				}
				if elapsed := time.Since(start); index*readInterval > duration/2 && elapsed > 2*time.Second {
					t.Errorf("read %d ended after %v, expected at most 2s", index, elapsed)
				}
			})
		}
		if reads.Wait(); answerCount.Load() < int64(duration/readInterval)*45/100 {
			t.Errorf("%d of %d reads were answered, expected about half", answerCount.Load(), duration/readInterval)
		}
	})
}
