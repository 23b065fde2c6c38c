package cache

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The keys share one shard and few fingerprints, so that probe sequences collide and wrap around.
func TestDirectoryMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	keys := make([]Key, 200)
	for index := range keys {
		keys[index] = Key{low: uint64(490+random.IntN(40))<<24 | 1, high: uint64(index)}
	}
	var table directory
	isPresent := make(map[int]bool)
	for range 2000 {
		toggled := random.IntN(len(keys))
		if isPresent[toggled] {
			table.remove(keys[toggled], location(toggled))
		} else {
			table.add(keys[toggled], location(toggled))
		}
		isPresent[toggled] = !isPresent[toggled]
		for index, key := range keys {
			if isFound := slices.Contains(slices.Collect(table.listCandidates(key)), location(index)); isFound != isPresent[index] {
				t.Fatalf("key %d found = %t, expected %t", index, isFound, isPresent[index])
			}
		}
	}
}

// A reader can load the length before a shard's first growth, and the array after it.
func TestPrefetchDuringTheFirstGrowthOfAShard(t *testing.T) {
	var table directory
	var key Key
	table.add(key, 1)
	table[getShardIndex(key)].length.Store(0)
	table.prefetchEntry(key)
	if candidates := slices.Collect(table.listCandidates(key)); len(candidates) != 0 {
		t.Errorf("candidates = %v, expected a miss", candidates)
	}
}
