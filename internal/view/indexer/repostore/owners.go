package repostore

import (
	"encoding/binary"
	"fmt"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
)

const (
	ownerCacheBuckets = 1 << 19
	ownersPerBucket   = 4 // One cache line.
	ownerCacheLocks   = 256
)

// packedOwner is a compact did:plc, whose bytes 1 to 4 are its prefix.
type packedOwner [16]byte

// ownerCache is a set-associative, pointer-free cache of tablePrefixOwner, whose rows never change.
// It saves a point read per listed entry. Its 32 MiB are paged in on demand.
type ownerCache struct {
	buckets [ownerCacheBuckets][ownersPerBucket]packedOwner // Each has its newest owner first.
	locks   [ownerCacheLocks]sync.Mutex
}

func (c *ownerCache) findOwner(reader store.Getter, prefix uint32) (ids.DID, error) {
	packed, found := c.findCached(prefix)
	if !found {
		found, err := store.View(reader, newPrefixOwnerKey(prefix), func(value []byte) error {
			copy(packed[:], value)
			return nil
		})
		if err != nil {
			return "", err
		}
		if !found {
			return "", fmt.Errorf("an entry has DID prefix %08x, which no account owns", prefix)
		}
		c.addOwner(packed)
	}
	owner, _, err := compact.DecodeDID(packed[:])
	return owner, err
}

func (c *ownerCache) findCached(prefix uint32) (_ packedOwner, found bool) {
	lock := &c.locks[prefix%ownerCacheLocks]
	lock.Lock()
	defer lock.Unlock()
	for _, owner := range &c.buckets[prefix%ownerCacheBuckets] {
		if owner[0] == compact.PLCTag && binary.BigEndian.Uint32(owner[1:]) == prefix {
			return owner, true
		}
	}
	return packedOwner{}, false
}

func (c *ownerCache) addOwner(owner packedOwner) {
	prefix := binary.BigEndian.Uint32(owner[1:])
	bucket, lock := &c.buckets[prefix%ownerCacheBuckets], &c.locks[prefix%ownerCacheLocks]
	lock.Lock()
	defer lock.Unlock()
	copy(bucket[1:], bucket[:])
	bucket[0] = owner
}

// LoadOwners caches the accounts that entries name by a prefix, as far as they fit. A scan is far cheaper than their point reads.
func (r *Reader) LoadOwners(reader writeback.Iterable) error {
	remainingCount := ownerCacheBuckets * ownersPerBucket
	return store.Scan(reader, store.PrefixBounds([]byte{tablePrefixOwner}), func(_, value []byte) error {
		var owner packedOwner
		copy(owner[:], value)
		r.owners.addOwner(owner)
		if remainingCount--; remainingCount == 0 {
			return store.ErrStopScan
		}
		return nil
	})
}
