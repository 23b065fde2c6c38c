package query

import (
	"hash/maphash"
	"slices"
	"sync"
	"unsafe"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/query/cache"
)

const tokensPerBucket = 7

// hashSeed never leaves the process, so no client can make two keys or methods collide.
var hashSeed = maphash.MakeSeed()

// cachedToken says that an Authorization header has a valid signature. It has no pointers, because millions of them would
// be most of what the collector scans, and the heap grows in proportion to that.
type cachedToken struct {
	headerHash cache.Key // Zero in a free entry.
	expiresAt  int64
	keyHash    uint64
	// issuer and methodHash spare parsing the usual token. issuer is zero unless it is a did:plc, and the audience is this view.
	issuer     ids.PackedPLC
	methodHash uint64
	isReused   bool
}

type tokenBucket struct {
	mu      sync.Mutex
	entries [tokensPerBucket]cachedToken
}

// tokenCache is a set-associative cache. It is safe for concurrent use.
type tokenCache []tokenBucket

func newTokenCache(capacityBytes int64) tokenCache {
	return make(tokenCache, 1+capacityBytes/int64(unsafe.Sizeof(tokenBucket{})))
}

// lockBucket returns the bucket of headerHash, which the caller unlocks, and the index of its entry or -1.
func (c tokenCache) lockBucket(headerHash cache.Key) (*tokenBucket, int) {
	bucket := &c[maphash.Comparable(hashSeed, headerHash)%uint64(len(c))]
	bucket.mu.Lock()
	return bucket, slices.IndexFunc(bucket.entries[:], func(entry cachedToken) bool { return entry.headerHash == headerHash })
}

func (c tokenCache) findToken(headerHash cache.Key) (_ cachedToken, isCached bool) {
	bucket, index := c.lockBucket(headerHash)
	defer bucket.mu.Unlock()
	if index < 0 {
		return cachedToken{}, false
	}
	bucket.entries[index].isReused = true
	return bucket.entries[index], true
}

// addToken replaces an expired token or else one that was not reused, so that the single-use tokens of a proxying host
// displace few others. Among equals it replaces the first to expire. now is in Unix seconds.
func (c tokenCache) addToken(added cachedToken, now int64) {
	bucket, index := c.lockBucket(added.headerHash)
	defer bucket.mu.Unlock()
	if index < 0 {
		isUseful := func(entry *cachedToken) bool { return entry.isReused && entry.expiresAt > now }
		index = 0
		for other := range bucket.entries {
			selected, candidate := &bucket.entries[index], &bucket.entries[other]
			if isUseful(selected) && !isUseful(candidate) || isUseful(selected) == isUseful(candidate) && candidate.expiresAt < selected.expiresAt {
				index = other
			}
		}
	}
	bucket.entries[index] = added
}

func (c tokenCache) removeToken(headerHash cache.Key) {
	bucket, index := c.lockBucket(headerHash)
	defer bucket.mu.Unlock()
	if index >= 0 {
		bucket.entries[index] = cachedToken{}
	}
}
