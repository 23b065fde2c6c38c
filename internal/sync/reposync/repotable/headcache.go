package repotable

import (
	"crypto/sha256"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/clockcache"
	"mumble.social/mumble/internal/sync/repostate"
)

// cacheKey is the identifier of a did:plc, or a truncated hash of any other DID with a first byte
// that base32 does not use.
type cacheKey [24]byte

// headCache is a cache of stored heads. It is not safe for concurrent use.
type headCache struct {
	rows   *clockcache.Cache[cacheKey, repostate.Head]
	result repostate.Head // Of the last get.
}

func newHeadCache(maxBytes int64) *headCache {
	return &headCache{rows: clockcache.New[cacheKey, repostate.Head](maxBytes)}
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

// get returns the cached head, or nil. The result is valid until the next get.
func (c *headCache) get(did ids.DID) *repostate.Head {
	if !c.rows.Get(newCacheKey(did), &c.result) {
		return nil
	}
	return &c.result
}

func (c *headCache) put(did ids.DID, head repostate.Head) { c.rows.Put(newCacheKey(did), &head) }
