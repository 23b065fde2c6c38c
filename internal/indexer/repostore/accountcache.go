package repostore

import (
	"bytes"
	"io"

	"github.com/cespare/xxhash/v2"
)

// accountSlotBytes holds the key and row of an account whose handle and host have usual lengths.
const accountSlotBytes = 384

// accountSlot is empty if keyLength is zero.
type accountSlot struct {
	keyLength, valueLength uint16
	data                   [accountSlotBytes - 4]byte
}

// accountCache is a direct-mapped, pointer-free cache of the rows of tableAccount that the machine
// has written. Every commit reads that row, and a read from a large store searches each level. The
// rows are never deleted, so a cached one is always current. Its memory is paged in on demand.
type accountCache []accountSlot

func newAccountCache(sizeBytes int64) accountCache {
	return make(accountCache, max(1, sizeBytes/accountSlotBytes))
}

func (c accountCache) selectSlot(key []byte) *accountSlot {
	return &c[xxhash.Sum64(key)%uint64(len(c))]
}

// findRow accepts a key of any table. The value is valid until the next storeRow.
func (c accountCache) findRow(key []byte) (value []byte, found bool) {
	if key[0] != tableAccount {
		return nil, false
	}
	slot := c.selectSlot(key)
	if !bytes.Equal(slot.data[:slot.keyLength], key) {
		return nil, false
	}
	return slot.data[slot.keyLength:][:slot.valueLength], true
}

func (c accountCache) storeRow(key, value []byte) {
	slot := c.selectSlot(key)
	if len(key)+len(value) > len(slot.data) {
		slot.keyLength = 0 // The slot may have the previous value.
		return
	}
	slot.keyLength = uint16(copy(slot.data[:], key))
	slot.valueLength = uint16(copy(slot.data[len(key):], value))
}

// cachingTransaction reads and writes tableAccount through an accountCache.
type cachingTransaction struct {
	Transaction
	accounts accountCache
}

func (tx *cachingTransaction) Get(key []byte) ([]byte, io.Closer, error) {
	if value, found := tx.accounts.findRow(key); found {
		return value, noopCloser{}, nil
	}
	return tx.Transaction.Get(key)
}

func (tx *cachingTransaction) Set(key, value []byte) error {
	if key[0] == tableAccount {
		tx.accounts.storeRow(key, value)
	}
	return tx.Transaction.Set(key, value)
}
