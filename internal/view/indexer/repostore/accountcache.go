package repostore

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
)

// accountSlotBytes holds the key and row, with its signature, of an account whose handle and host have usual lengths.
const accountSlotBytes = 512

// accountSlot is empty if keyLength is zero.
type accountSlot struct {
	mutex sync.Mutex
	// writeNumber is the accountCache.commandCount of the last write of any key with this slot.
	writeNumber            int64
	keyLength, valueLength uint16
	data                   [accountSlotBytes - 20]byte
}

// accountCache is a direct-mapped, pointer-free cache of tableAccount. Every commit reads a row of
// it, and a read from a large store searches each level. Every write passes through the cache and
// no row is deleted, so a cached one is always current. Its memory is paged in on demand. It is safe
// for concurrent use.
type accountCache struct {
	slots []accountSlot
	// commandCount counts the commands that have started. All but the last are in the store.
	commandCount atomic.Int64
}

func newAccountCache(sizeBytes int64) *accountCache {
	return &accountCache{slots: make([]accountSlot, max(1, sizeBytes/accountSlotBytes))}
}

func (c *accountCache) lockSlot(key []byte) *accountSlot {
	slot := &c.slots[xxhash.Sum64(key)%uint64(len(c.slots))]
	slot.mutex.Lock()
	return slot
}

// appendRow appends the cached value of key to dst.
func (c *accountCache) appendRow(dst, key []byte) (value []byte, found bool) {
	slot := c.lockSlot(key)
	defer slot.mutex.Unlock()
	if !bytes.Equal(slot.data[:slot.keyLength], key) {
		return dst, false
	}
	return append(dst, slot.data[slot.keyLength:][:slot.valueLength]...), true
}

func (c *accountCache) storeRow(key, value []byte) {
	slot := c.lockSlot(key)
	defer slot.mutex.Unlock()
	slot.writeNumber = c.commandCount.Load()
	slot.setRow(key, value)
}

// readThrough returns the row of key, or nil. It caches a row that it reads from db, unless a
// command that db may have lacked has written to the slot.
func (c *accountCache) readThrough(db store.Getter, key []byte) ([]byte, error) {
	if value, found := c.appendRow(nil, key); found {
		return value, nil
	}
	startedCount := c.commandCount.Load()
	value, found, err := store.Get(db, key)
	if found {
		slot := c.lockSlot(key)
		defer slot.mutex.Unlock()
		if slot.writeNumber < startedCount {
			slot.setRow(key, value)
		}
	}
	return value, err
}

func (slot *accountSlot) setRow(key, value []byte) {
	if len(key)+len(value) > len(slot.data) {
		slot.keyLength = 0 // The slot may have the previous value.
		return
	}
	slot.keyLength = uint16(copy(slot.data[:], key))
	slot.valueLength = uint16(copy(slot.data[len(key):], value))
}

// cachingBranch maintains an accountCache and a keyFilter, and answers reads from them if it can.
// The value of a Get is valid until the next one.
type cachingBranch struct {
	writeback.ReadWriter
	accounts *accountCache
	filter   *keyFilter
	buffer   []byte
}

type noopCloser struct{}

func (noopCloser) Close() error { return nil }

func (b *cachingBranch) Get(key []byte) ([]byte, io.Closer, error) {
	if key[0] == tableAccount {
		var found bool
		if b.buffer, found = b.accounts.appendRow(b.buffer[:0], key); found {
			return b.buffer, noopCloser{}, nil
		}
	}
	if isFiltered(key) && !b.filter.mayContain(key) {
		return nil, nil, pebble.ErrNotFound
	}
	return b.ReadWriter.Get(key)
}

func (b *cachingBranch) Set(key, value []byte) error {
	if key[0] == tableAccount {
		b.accounts.storeRow(key, value)
	}
	if isFiltered(key) {
		b.filter.addKey(key)
	}
	return b.ReadWriter.Set(key, value)
}
