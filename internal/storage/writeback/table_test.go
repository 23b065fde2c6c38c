package writeback

import (
	"bytes"
	"errors"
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
	for names := range slices.Chunk(slices.Sorted(maps.Keys(expected)), PrefetchCount) {
		var keys [][]byte
		for _, name := range names {
			keys = append(keys, []byte(name))
		}
		iterator.PrefetchKeys(keys)
		for _, key := range keys {
			if value, _, err := iterator.Get(key); err != nil || !bytes.Equal(value, store.AppendCounter(nil, expected[string(key)])) {
				t.Fatal(errors.Join(err, fmt.Errorf("key=%s has value=%x, expected count=%d", key, value, expected[string(key)])))
			}
		}
	}
	checkError(t, iterator.Close())
}
