package identity

import (
	"hash/maphash"
	"sync"

	"mumble.social/mumble/internal/plc"
)

const (
	cacheShardCount = 64
	// maxCachedSummaryBytes fits a handle of 64 bytes. An identity with a longer one is read from the database.
	maxCachedSummaryBytes = offsetHandle + 64
	// cacheEntryBytes is the memory per cached identity, with its share of the index.
	cacheEntryBytes = 232
)

// summaryCache is a bounded cache with CLOCK eviction. Its entries and indexes
// hold no pointers, so the garbage collector does not scan them.
type summaryCache struct {
	seed          maphash.Seed
	shardCapacity int
	shards        [cacheShardCount]cacheShard
}

type cacheShard struct {
	mutex     sync.Mutex
	positions map[plc.DIDHash]int32
	entries   []cacheEntry
	hand      int // The next candidate for eviction.
}

type cacheEntry struct {
	key        plc.DIDHash
	referenced bool
	summary    [maxCachedSummaryBytes]byte
}

func newSummaryCache(maxBytes int64) *summaryCache {
	cache := &summaryCache{seed: maphash.MakeSeed(), shardCapacity: max(1, int(maxBytes/cacheEntryBytes/cacheShardCount))}
	for index := range cache.shards {
		cache.shards[index].positions = make(map[plc.DIDHash]int32)
	}
	return cache
}

func (c *summaryCache) lockShard(key plc.DIDHash) *cacheShard {
	shard := &c.shards[maphash.Bytes(c.seed, key[:])%cacheShardCount]
	shard.mutex.Lock()
	return shard
}

// get copies the summary of key to output, and reports whether it was cached.
func (c *summaryCache) get(key plc.DIDHash, output *[maxCachedSummaryBytes]byte) bool {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	position, found := shard.positions[key]
	if found {
		shard.entries[position].referenced = true
		*output = shard.entries[position].summary
	}
	return found
}

// put replaces the summary of key.
func (c *summaryCache) put(key plc.DIDHash, summary []byte) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if len(summary) > maxCachedSummaryBytes {
		delete(shard.positions, key)
		return
	}
	position, found := shard.positions[key]
	if !found {
		position = shard.allocateEntry(c.shardCapacity)
		shard.positions[key] = position
		shard.entries[position].key = key
	}
	copy(shard.entries[position].summary[:], summary)
}

func (s *cacheShard) allocateEntry(capacity int) int32 {
	if len(s.entries) < capacity {
		s.entries = append(s.entries, cacheEntry{})
		return int32(len(s.entries) - 1)
	}
	for s.entries[s.hand].referenced {
		s.entries[s.hand].referenced = false
		s.hand = (s.hand + 1) % capacity
	}
	victim := int32(s.hand)
	s.hand = (s.hand + 1) % capacity
	// The victim's key may have been removed by put and cached again elsewhere.
	if key := s.entries[victim].key; s.positions[key] == victim {
		delete(s.positions, key)
	}
	return victim
}
