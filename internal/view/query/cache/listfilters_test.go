package cache_test

import (
	"fmt"
	"math/rand/v2"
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

func newFilteredNetwork(t *testing.T, partitionCount int) *querytest.Network {
	network := querytest.NewNetwork(t, partitionCount, bsky.Indexes())
	for _, partition := range network.Partitions {
		partition.SendsListFilter.Store(true)
	}
	return network
}

func TestPostAsksOnlyItsOwnerAndThePartitionsOfItsLikes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newFilteredNetwork(t, 20)
		author, earlyLiker, lateLiker := network.CreateAccount("author"), network.CreateAccount("early"), network.CreateAccount("late")
		uri := author.Create(bsky.PostCollection, querytest.Object{"text": "post"})
		createLike(earlyLiker, uri)
		cells := startCache(t, network, 256<<20)
		time.Sleep(time.Second)
		createLike(lateLiker, uri)
		time.Sleep(time.Second)
		for _, partition := range network.Partitions {
			if partition != author.Partition && partition != earlyLiker.Partition && partition != lateLiker.Partition {
				partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { t.Errorf("the partition of slots %s was asked", partition.Slots()) }})
			}
		}
		if likeCount := readLikeCount(t, cells, uri); likeCount != 2 {
			t.Errorf("likeCount = %d, expected 2", likeCount)
		}
	})
}

// The filter lacks a like that the node's snapshot still has, and whose removal the feed has yet to deliver.
func TestFilterIsNotUsedBeforeItsPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := querytest.NewNetwork(t, 20, bsky.Indexes())
		liker, uri := network.CreateAccount("liker"), network.CreateAccount("author").FormatURI(bsky.PostCollection+"/first")
		like := createLike(liker, uri)
		cells := startCache(t, network, 256<<20)
		synctest.Wait()
		liker.Partition.SetFeedPaused(true)
		liker.Delete(like)
		liker.Partition.SendsListFilter.Store(true)
		time.Sleep(time.Second)
		var reads sync.WaitGroup
		reads.Go(func() { readLikeCount(t, cells, uri) })
		time.Sleep(time.Second)
		liker.Partition.SetFeedPaused(false)
		reads.Wait()
		time.Sleep(time.Second)
		if likeCount := readLikeCount(t, cells, uri); likeCount != 0 {
			t.Errorf("likeCount = %d, expected 0", likeCount)
		}
	})
}

// Each read compares a post's count and list, which filters answer in part, with the likers' own entries in the same snapshot, which only
// partitions answer. Meanwhile likes come and go, feeds pause and are reset, and filters arrive late or, as from an earlier release, never.
func TestFilteredCountsMatchThePartitions(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			random, network := rand.New(rand.NewPCG(seed, 1)), newFilteredNetwork(t, 5)
			network.Partitions[0].SendsListFilter.Store(seed%3 != 0)
			network.Partitions[1].RetainsNoStates.Store(true)
			var askedCount, readCount atomic.Int64
			for _, partition := range network.Partitions {
				fillDelay, filterDelay := time.Duration(random.IntN(30))*time.Millisecond, time.Duration(random.IntN(400))*time.Millisecond
				partition.SetHooks(querytest.Hooks{AfterListFilter: func() { time.Sleep(filterDelay) }, AfterFill: func(queries []viewstate.Query) {
					for _, query := range queries {
						if query.Kind == viewstate.QueryCount {
							askedCount.Add(1)
						}
					}
					time.Sleep(fillDelay)
				}})
			}
			var likers []*querytest.Account
			for number := range 8 {
				likers = append(likers, network.CreateAccount(fmt.Sprint("user", number)))
			}
			cells := startCache(t, network, 256<<20)
			formatURI := func(number int) string {
				return likers[number%len(likers)].FormatURI(fmt.Sprint(bsky.PostCollection, "/", number))
			}
			var reads sync.WaitGroup
			likes, isRead := make(map[[2]int]string), make(map[int]bool)
			for step := range 600 {
				like := [2]int{step/4 + random.IntN(12), random.IntN(3) + step/50%6}
				if liker := likers[like[1]]; likes[like] == "" {
					likes[like] = createLike(liker, formatURI(like[0]))
				} else {
					liker.Delete(likes[like])
					delete(likes, like)
				}
				switch partition := network.Partitions[random.IntN(len(network.Partitions))]; {
				case step%200 == 150:
					partition.ResetFeed()
				case random.IntN(40) == 0:
					partition.SetFeedPaused(true)
					reads.Go(func() {
						time.Sleep(80 * time.Millisecond)
						partition.SetFeedPaused(false)
					})
				}
				if number := step/4 + random.IntN(8); !isRead[number] && random.IntN(3) == 0 {
					isRead[number] = true
					readCount.Add(1)
					reads.Go(func() { compareLikes(t, cells, likers, formatURI(number)) })
				}
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			reads.Wait()
			if askedCount.Load() > readCount.Load()*3 {
				t.Errorf("seed %d: %d reads asked for %d counts, expected the filters to spare most of 5 partitions", seed, readCount.Load(), askedCount.Load())
			}
			time.Sleep(time.Second)
			expectedCounts := make(map[int]int)
			for like := range likes {
				expectedCounts[like[0]]++
			}
			for number := range 170 {
				if actual := compareLikes(t, cells, likers, formatURI(number)); actual != expectedCounts[number] {
					t.Errorf("seed %d: post %d has %d likes, expected %d", seed, number, actual, expectedCounts[number])
				}
			}
		})
	}
}

// compareLikes returns the number of likers that have an entry for uri.
func compareLikes(t *testing.T, cells *cache.Cache, likers []*querytest.Account, uri string) (entryCount int) {
	var counts [3]int
	err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
		entryCount = 0
		for _, liker := range likers {
			if reader.Lookup(bsky.IndexLikes, uri, liker.DID) != "" {
				entryCount++
			}
		}
		if reader.HasMissed() { // The next round starts long after the pin.
			return
		}
		var merger cache.Merger
		merger.Reset(reader, viewstate.Position{})
		merger.AddList(reader.List(bsky.IndexLikes, uri))
		counts[0], counts[1] = len(merger.Take(make([]*cache.Item, len(likers)))), int(reader.Count(bsky.IndexLikes, uri))
		if post := reader.Post(&cache.Ref{Key: cache.HashString(uri)}, uri); post != nil {
			counts[2] = int(post.Counts[bsky.IndexLikes])
		}
	}, func() error { return nil }})
	if err != nil || counts != [3]int{entryCount, entryCount, entryCount} {
		t.Errorf("%s has %d likes, but its list, count and post have %v; error = %v", uri, entryCount, counts, err)
	}
	return entryCount
}
