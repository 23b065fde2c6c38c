package repostore

import (
	"bytes"
	"testing"
)

func TestAccountCacheNeverReturnsAReplacedRow(t *testing.T) {
	cache := newAccountCache(accountSlotBytes)
	aliceKey, bobKey := newDIDKey(tableAccount, alice), newDIDKey(tableAccount, bob)
	largest := bytes.Repeat([]byte{1}, len(cache[0].data)-len(aliceKey))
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
