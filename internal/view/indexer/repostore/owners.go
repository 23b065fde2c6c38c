package repostore

import (
	"fmt"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
)

const (
	ownerCacheSlots = 1 << 20
	ownerCacheLocks = 256
)

// ownerCache is a direct-mapped, pointer-free cache of tablePrefixOwner, whose rows never change.
// It saves a point read per listed entry. Its 16 MiB are paged in on demand.
type ownerCache struct {
	locks [ownerCacheLocks]sync.Mutex
	slots [ownerCacheSlots][16]byte // A compact did:plc, whose bytes 1 to 4 are its prefix.
}

func (c *ownerCache) findOwner(reader store.Getter, prefix uint32) (ids.DID, error) {
	slot, lock := &c.slots[prefix%ownerCacheSlots], &c.locks[prefix%ownerCacheLocks]
	lock.Lock()
	cached := *slot
	lock.Unlock()
	if owner, _, err := compact.DecodeDID(cached[:]); err == nil && owner != "" && compact.GetDIDPrefix(owner) == prefix {
		return owner, nil
	}
	owner, found, err := loadPrefixOwner(reader, prefix)
	if err != nil {
		return "", err
	}
	if !found {
		return "", fmt.Errorf("an entry has DID prefix %08x, which no account owns", prefix)
	}
	lock.Lock()
	defer lock.Unlock()
	compact.AppendDID(slot[:0], owner)
	return owner, nil
}
