package repostore

import (
	"bytes"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/store"
)

// accountSlotBytes holds the key and row of an account whose handle and host have usual lengths.
const accountSlotBytes = 384

// accountSlot is empty if keyLength is zero.
type accountSlot struct {
	mutex                  sync.Mutex
	keyLength, valueLength uint16
	data                   [accountSlotBytes - 12]byte
}

// accountCache is a direct-mapped, pointer-free cache of the rows of tableAccount that the machine
// has written. Every commit reads that row, and a read from a large store searches each level. The
// rows are never deleted, so a cached one is always current. Its memory is paged in on demand. It
// is safe for concurrent use.
type accountCache []accountSlot

func newAccountCache(sizeBytes int64) accountCache {
	return make(accountCache, max(1, sizeBytes/accountSlotBytes))
}

func (c accountCache) lockSlot(key []byte) *accountSlot {
	slot := &c[xxhash.Sum64(key)%uint64(len(c))]
	slot.mutex.Lock()
	return slot
}

// appendRow appends the cached value of key to dst.
func (c accountCache) appendRow(dst, key []byte) (value []byte, found bool) {
	slot := c.lockSlot(key)
	defer slot.mutex.Unlock()
	if !bytes.Equal(slot.data[:slot.keyLength], key) {
		return dst, false
	}
	return append(dst, slot.data[slot.keyLength:][:slot.valueLength]...), true
}

func (c accountCache) storeRow(key, value []byte) {
	slot := c.lockSlot(key)
	defer slot.mutex.Unlock()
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
	store.ReadWriter
	accounts accountCache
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
