package reposync

import (
	"crypto/sha256"
	"hash/maphash"
	"slices"
	"unsafe"

	"mumble.social/mumble/internal/ids"
)

const (
	cacheWays = 4
	// maxCacheShards keeps each step of a cache's growth short.
	maxCacheShards = 1024
)

// cacheKey is the identifier of a did:plc, or a truncated hash of any other DID with a first byte
// that base32 does not use. It is never zero.
type cacheKey [24]byte

type cacheSet struct {
	keys   [cacheWays]cacheKey
	heads  [cacheWays]Head
	victim uint8 // The way to replace next.
}

// headCache is a set-associative cache of stored heads. Its sets have no pointers, so the garbage
// collector does not scan them. Each shard doubles as it fills: allocating a large cache at once
// would delay a new leader by seconds. It is not safe for concurrent use.
type headCache struct {
	seed         maphash.Seed
	shards       []cacheShard
	maxShardSets int
}

type cacheShard struct {
	sets []cacheSet
	// insertCount is the number of keys added, including those that were replaced since.
	insertCount int
}

func newHeadCache(maxBytes int64) *headCache {
	setCount := int(max(1, maxBytes/int64(unsafe.Sizeof(cacheSet{}))))
	c := &headCache{seed: maphash.MakeSeed(), shards: make([]cacheShard, min(setCount, maxCacheShards))}
	c.maxShardSets = setCount / len(c.shards)
	for index := range c.shards {
		c.shards[index].sets = make([]cacheSet, 1)
	}
	return c
}

func newCacheKey(did ids.DID) (key cacheKey) {
	const plcPrefix = "did:plc:"
	if len(did) == len(plcPrefix)+len(key) && did[:len(plcPrefix)] == plcPrefix {
		copy(key[:], did[len(plcPrefix):])
	} else {
		digest := sha256.Sum256([]byte(did))
		key[0] = 0xff
		copy(key[1:], digest[:])
	}
	return key
}

func (c *headCache) findSet(key cacheKey) (*cacheShard, *cacheSet) {
	hash := maphash.Bytes(c.seed, key[:])
	shard := &c.shards[uint32(hash>>32)%uint32(len(c.shards))]
	return shard, &shard.sets[uint32(hash)%uint32(len(shard.sets))]
}

// get returns the cached head, or nil. The result is valid until the next put.
func (c *headCache) get(did ids.DID) *Head {
	key := newCacheKey(did)
	_, set := c.findSet(key)
	if way := slices.Index(set.keys[:], key); way >= 0 {
		return &set.heads[way]
	}
	return nil
}

func (c *headCache) put(did ids.DID, head Head) {
	key := newCacheKey(did)
	shard, set := c.findSet(key)
	if way := slices.Index(set.keys[:], key); way >= 0 {
		set.heads[way] = head
		return
	}
	set.insert(key, head)
	// At one key per set, a set is rarely full.
	if shard.insertCount++; shard.insertCount > len(shard.sets) && len(shard.sets) < c.maxShardSets {
		c.growShard(shard)
	}
}

func (s *cacheSet) insert(key cacheKey, head Head) {
	s.keys[s.victim], s.heads[s.victim] = key, head
	s.victim = (s.victim + 1) % cacheWays
}

func (c *headCache) growShard(shard *cacheShard) {
	previous := shard.sets
	shard.sets = make([]cacheSet, min(2*len(previous), c.maxShardSets))
	for index := range previous {
		for way, key := range previous[index].keys {
			if key != (cacheKey{}) {
				_, set := c.findSet(key)
				set.insert(key, previous[index].heads[way])
			}
		}
	}
}
