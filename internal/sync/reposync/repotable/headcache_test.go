package repotable

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
)

func TestHeadCacheNeverConfusesAccounts(t *testing.T) {
	cache := newHeadCache(64 << 10)
	var dids []ids.DID
	for i := range 2000 {
		dids = append(dids, ids.DID(fmt.Sprintf("did:plc:%024d", i)), ids.DID(fmt.Sprintf("did:web:%024d", i)))
	}
	for i, did := range dids {
		cache.put(did, repostate.Head{Rev: 1})
		cache.put(did, repostate.Head{Rev: ids.TID(i)})
	}
	hitCount := 0
	for i, did := range dids {
		if head := cache.get(did); head != nil {
			if hitCount++; head.Rev != ids.TID(i) {
				t.Fatalf("get(%s).Rev = %d, expected %d", did, head.Rev, i)
			}
		}
	}
	if expected := cache.rows.Capacity(); hitCount != expected {
		t.Errorf("%d hits, expected the capacity of %d", hitCount, expected)
	}
}
