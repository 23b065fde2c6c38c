package writeback

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/store"
)

// Each batch has ascending runs of keys in one bucket, between those of the concurrent batches.
func TestInterleavedRunsKeepEveryLevelSorted(t *testing.T) {
	t.Parallel()
	const keyCount, batchCount = 6000, 6
	random, s, expected := rand.New(rand.NewPCG(1, 2)), openStore(t, vfs.NewMem()), make(map[string]int64)
	for range 12 {
		batches := make([]*Batch, batchCount)
		for index := range batches {
			batches[index] = s.NewBatch()
			for range 3 {
				maxStep := 1 << random.IntN(7)
				for number := random.IntN(keyCount / batchCount); number < keyCount/batchCount; number += random.IntN(maxStep + 1) {
					key := fmt.Sprintf("c%06d", number*batchCount+index)
					checkError(t, batches[index].Merge([]byte(key), store.AppendCounter(nil, 1)))
					expected[key]++
				}
			}
		}
		checkError(t, s.Commit(batches[0], batches[1:]...))
		for _, batch := range batches {
			checkError(t, batch.Close())
		}
	}
	active := s.current.Load().tables[0]
	for level := range maxHeight {
		var previous node
		for id := active.heads[active.layout.findBucket([]byte("c"))*maxHeight+level].Load(); id != 0; id = previous.getLinks()[level].Load() {
			current := active.getNode(nodeID(id))
			if previous != nil && !previous.isBefore(current.getKey(), current.getSeq()) {
				t.Fatalf("level %d has key=%s after key=%s", level, current.getKey(), previous.getKey())
			}
			previous = current
		}
	}
	iterator, err := s.NewIter(nil)
	checkError(t, err)
	for names := range slices.Chunk(slices.Sorted(maps.Keys(expected)), GroupSize) {
		var keys [][]byte
		for _, name := range names {
			keys = append(keys, []byte(name))
		}
		checkError(t, iterator.GetGroup(keys, func(value []byte, found bool) {
			if !found || !bytes.Equal(value, store.AppendCounter(nil, expected[names[0]])) {
				t.Fatalf("key=%s has value=%x, found=%t; expected count=%d", names[0], value, found, expected[names[0]])
			}
			names = names[1:]
		}))
	}
	checkError(t, iterator.Close())
}

// compareGroup has a generator of its own, so that it does not change the caller's sequence.
func compareGroup(t *testing.T, actual *Iterator, expected store.Getter) {
	t.Helper()
	random := rand.New(rand.NewPCG(uint64(actual.layerArray[0].seq), 3))
	keys := make([][]byte, random.IntN(GroupSize+1))
	for index := range keys {
		keys[index] = newRandomKey(random)
	}
	if random.IntN(2) == 0 {
		slices.SortFunc(keys, bytes.Compare)
	}
	remaining := keys
	checkError(t, actual.GetGroup(keys, func(value []byte, found bool) {
		expectedValue, expectedFound, err := store.Get(expected, remaining[0])
		if checkError(t, err); found != expectedFound || !bytes.Equal(value, expectedValue) {
			t.Fatalf("key %x has value=%.20x, found=%t; expected %.20x, %t", remaining[0], value, found, expectedValue, expectedFound)
		}
		remaining = remaining[1:]
	}))
	if len(remaining) > 0 {
		t.Fatalf("GetGroup did not visit %d of %d keys", len(remaining), len(keys))
	}
}
