package reposync

import (
	"crypto/sha256"
	"hash/maphash"
	"unsafe"

	"mumble.social/mumble/internal/ids"
)

const cacheWays = 4

// cacheKey is the identifier of a did:plc, or a truncated hash of any other DID with a first byte
// that base32 does not use. It is never zero.
type cacheKey [24]byte

type cacheSet struct {
	keys   [cacheWays]cacheKey
	heads  [cacheWays]Head
	victim uint8 // The way to replace next.
}

// headCache is a set-associative cache of stored heads. It has a fixed size and no pointers, so
// the garbage collector does not scan it. It is not safe for concurrent use.
type headCache struct {
	seed maphash.Seed
	sets []cacheSet
}

func newHeadCache(maxBytes int64) *headCache {
	setCount := max(1, maxBytes/int64(unsafe.Sizeof(cacheSet{})))
	return &headCache{seed: maphash.MakeSeed(), sets: make([]cacheSet, setCount)}
}

func (c *headCache) findSet(did ids.DID) (*cacheSet, cacheKey) {
	const plcPrefix = "did:plc:"
	var key cacheKey
	if len(did) == len(plcPrefix)+len(key) && did[:len(plcPrefix)] == plcPrefix {
		copy(key[:], did[len(plcPrefix):])
	} else {
		digest := sha256.Sum256([]byte(did))
		key[0] = 0xff
		copy(key[1:], digest[:])
	}
	return &c.sets[maphash.Bytes(c.seed, key[:])%uint64(len(c.sets))], key
}

// get returns the cached head, or nil. The result is valid until the next put.
func (c *headCache) get(did ids.DID) *Head {
	set, key := c.findSet(did)
	for way := range set.keys {
		if set.keys[way] == key {
			return &set.heads[way]
		}
	}
	return nil
}

func (c *headCache) put(did ids.DID, head Head) {
	set, key := c.findSet(did)
	for way := range set.keys {
		if set.keys[way] == key {
			set.heads[way] = head
			return
		}
	}
	set.keys[set.victim], set.heads[set.victim] = key, head
	set.victim = (set.victim + 1) % cacheWays
}
