package repostore

import (
	"bytes"
	"io"
	"testing"
)

func TestAccountCacheNeverReturnsAReplacedRow(t *testing.T) {
	cache := newAccountCache(accountSlotBytes)
	aliceKey, bobKey := newDIDKey(tableAccount, alice), newDIDKey(tableAccount, bob)
	largest := bytes.Repeat([]byte{1}, len(cache.slots[0].data)-len(aliceKey))
	cache.storeRow(aliceKey, largest)
	if value, _ := cache.appendRow(nil, aliceKey); !bytes.Equal(value, largest) {
		t.Fatalf("the row has %d bytes, expected %d", len(value), len(largest))
	}
	if _, found := cache.appendRow(nil, bobKey); found {
		t.Fatal("the row of another account in the same slot was returned")
	}
	cache.storeRow(aliceKey, append(largest, 1))
	if _, found := cache.appendRow(nil, aliceKey); found {
		t.Fatal("the previous row was returned after a write that does not fit in a slot")
	}
}

// getterFunc is a store.Getter that has every key.
type getterFunc func() []byte

func (get getterFunc) Get([]byte) ([]byte, io.Closer, error) { return get(), noopCloser{}, nil }

func TestReadThroughCachesOnlyCurrentRows(t *testing.T) {
	aliceKey, bobKey := newDIDKey(tableAccount, alice), newDIDKey(tableAccount, bob)
	replaceAndEvict := func(cache *accountCache) {
		cache.commandCount.Add(1)
		cache.storeRow(aliceKey, []byte("new"))
		cache.storeRow(bobKey, nil)
	}
	for name, testCase := range map[string]struct {
		beforeRead, duringRead func(*accountCache)
		expectsCached          bool
	}{
		"uncommitted write": {replaceAndEvict, func(*accountCache) {}, false},
		"concurrent write":  {func(*accountCache) {}, replaceAndEvict, false},
		"no write":          {func(*accountCache) {}, func(*accountCache) {}, true},
	} {
		cache := newAccountCache(accountSlotBytes)
		cache.commandCount.Add(1)
		testCase.beforeRead(cache)
		_, err := cache.readThrough(getterFunc(func() []byte {
			testCase.duringRead(cache)
			return []byte("old")
		}), aliceKey)
		if _, isCached := cache.appendRow(nil, aliceKey); err != nil || isCached != testCase.expectsCached {
			t.Errorf("%s: cached = %t, error = %v; expected cached = %t", name, isCached, err, testCase.expectsCached)
		}
	}
}
