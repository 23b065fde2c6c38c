package clockcache

import (
	"math/rand/v2"
	"sync"
	"testing"
	"unsafe"
)

func countHits(cache *Cache[int, int], keyCount int) (hitCount int) {
	for key := range keyCount {
		if cache.Get(key, new(int)) {
			hitCount++
		}
	}
	return hitCount
}

func measureBytes(cache *Cache[int, int]) (byteCount int) {
	for index := range cache.shards {
		s := &cache.shards[index]
		byteCount += len(s.slots) * int(unsafe.Sizeof(slot{}))
		for _, page := range s.pages {
			byteCount += len(page) * int(unsafe.Sizeof(page[0]))
		}
	}
	return byteCount
}

func TestCacheGrowsUpToItsLimit(t *testing.T) {
	const maxBytes = 4 << 20
	cache := New[int, int](maxBytes)
	if byteCount := measureBytes(cache); byteCount > maxBytes/100 {
		t.Errorf("an empty cache has %d bytes, expected at most %d", byteCount, maxBytes/100)
	}
	// Three quarters of the capacity leave every shard more than ten standard deviations from full.
	for _, keyCount := range []int{cache.Capacity() * 3 / 4, 3 * cache.Capacity()} {
		for key := range keyCount {
			cache.Put(key, &key)
		}
		if hitCount, expected := countHits(cache, keyCount), min(keyCount, cache.Capacity()); hitCount != expected {
			t.Errorf("%d of %d keys are cached, expected %d", hitCount, keyCount, expected)
		}
	}
	if byteCount := measureBytes(cache); byteCount > maxBytes {
		t.Errorf("a full cache has %d bytes, more than %d", byteCount, maxBytes)
	}
}

func TestRowsInUseSurviveAScan(t *testing.T) {
	const hotKeyCount = 100
	cache := New[int, int](1 << 20)
	for key := range 5 * cache.Capacity() {
		cache.Put(key, &key)
		if key >= hotKeyCount && !cache.Get(key%hotKeyCount, new(int)) {
			t.Fatalf("key %d was evicted by the insertion of key %d", key%hotKeyCount, key)
		}
	}
}

// Each goroutine has its own keys and its own model. Only a cache that is too small may lack a key.
func TestConcurrentOperationsAgreeWithAMap(t *testing.T) {
	const goroutineCount, keyCount, operationCount, sufficientBytes = 4, 2000, 100_000, 64 << 20
	for _, maxBytes := range []int64{0, 20 << 10, 200 << 10, sufficientBytes} {
		cache := New[int, int](maxBytes)
		var goroutines sync.WaitGroup
		for index := range goroutineCount {
			goroutines.Go(func() {
				random, model := rand.New(rand.NewPCG(1, uint64(index))), map[int]int{}
				for value := 1; value <= operationCount; value++ {
					key, actual := index*keyCount+random.IntN(keyCount), 0
					if found := cache.Get(key, &actual); actual != model[key] && (found || maxBytes == sufficientBytes) {
						t.Errorf("maxBytes=%d: key %d has value %d, expected %d", maxBytes, key, actual, model[key])
						return
					}
					if random.IntN(3) == 0 {
						cache.Delete(key)
						delete(model, key)
					} else {
						cache.Put(key, &value)
						model[key] = value
					}
				}
			})
		}
		goroutines.Wait()
	}
}
