package reposync

import (
	"strconv"
	"testing"
	"unsafe"

	"mumble.social/mumble/internal/ids"
)

func TestHeadCacheGrowsUpToItsLimit(t *testing.T) {
	const maxBytes, headCount = 16 << 20, 10_000
	cache := newHeadCache(maxBytes)
	formatDID := func(number int) ids.DID { return ids.DID("did:web:" + strconv.Itoa(number)) }
	putHeads := func(count int) (sizeBytes int) {
		for number := range count {
			cache.put(formatDID(number), Head{Rev: ids.TID(number)})
		}
		for _, shard := range cache.shards {
			sizeBytes += len(shard.sets) * int(unsafe.Sizeof(cacheSet{}))
		}
		return sizeBytes
	}
	if sizeBytes := putHeads(0); sizeBytes > 1<<20 {
		t.Errorf("an empty cache has %d bytes, expected at most 1 MiB", sizeBytes)
	}
	putHeads(headCount)
	hitCount := 0
	for number := range headCount {
		if head := cache.get(formatDID(number)); head != nil && head.Rev == ids.TID(number) {
			hitCount++
		} else if head != nil {
			t.Fatalf("head %d has rev %d", number, head.Rev)
		}
	}
	if hitCount < headCount*95/100 {
		t.Errorf("%d of %d heads are cached, expected 95%%", hitCount, headCount)
	}
	if sizeBytes := putHeads(30 * headCount); sizeBytes > maxBytes {
		t.Errorf("a full cache has %d bytes, more than %d", sizeBytes, maxBytes)
	}
}
