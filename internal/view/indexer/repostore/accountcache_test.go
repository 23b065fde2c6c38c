package repostore

import (
	"bytes"
	"io"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/repostate"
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

// A row that does not fit costs every commit of its account a read of the store.
func TestUsualAccountFitsInTheCache(t *testing.T) {
	link := cid.SumCBOR(nil)
	commit := repo.Commit{DID: alice, Rev: 1, Data: link, Prev: link, Signature: make([]byte, 64)}
	usual := account{
		did: alice, head: repostate.Head{Rev: 1, Commit: link, Data: link, Epoch: link}, signature: NewSignature(commit.Encode()), entryCounts: make([]int64, 40),
		host: "https://shiitake.us-east.host.example.com", signingKey: signing.GenerateK256().Public(), claimedHandle: "a-rather-long-name.host.example.com",
	}
	cache, key := newAccountCache(accountSlotBytes), newDIDKey(tableAccount, alice)
	cache.storeRow(key, usual.encode(nil))
	if _, found := cache.appendRow(nil, key); !found {
		t.Errorf("a row of %d bytes is not cached", len(usual.encode(nil)))
	}
}
