package listfilter

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"mumble.social/mumble/internal/platform/bloom"
	"mumble.social/mumble/internal/view/viewstate"
)

var storedIDs = []uint8{3, 0, NoStoredID, 200}

func hashNumber(number int) KeyHash { return HashKey(fmt.Sprint("at://key/", number)) }

func newSource(sizeBytes int64, listCount int) bloom.Filter {
	source := bloom.New(sizeBytes)
	for number := range listCount {
		source.Add(HashList(hashNumber(number), storedIDs[number%2]))
	}
	return source
}

func TestCopyOfAnySizeHasEveryList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		sourceBytes, maxBytes := 8+random.Int64N(1<<random.IntN(22)), 8+random.Int64N(1<<random.IntN(22))
		listCount := random.IntN(1 + int(min(sourceBytes, maxBytes, 100_000)/4))
		filter := New(maxBytes)
		if err := Encode(newSource(sourceBytes, listCount), storedIDs, maxBytes, filter.AddChunk); err != nil || !filter.IsComplete() || filter.CountBytes() > maxBytes {
			t.Fatalf("a copy of %d bytes within %d has %d bytes, error = %v", sourceBytes, maxBytes, filter.CountBytes(), err)
		}
		for number := range listCount {
			if index := viewstate.IndexID(number % 2); !filter.MayHaveEntries(hashNumber(number), index, index) || !filter.MayHaveEntries(hashNumber(number), 0, 1) {
				t.Fatalf("a copy of %d bytes within %d lacks list %d", sourceBytes, maxBytes, number)
			}
		}
		if filter.Add(hashNumber(-1), 3); !filter.MayHaveEntries(hashNumber(-1), 3, 3) || !filter.MayHaveEntries(hashNumber(-2), 2, 2) || !filter.MayHaveEntries(hashNumber(-2), 4, 4) {
			t.Fatal("the filter excludes an added list, or one of an index that it does not cover")
		}
	}
}

func TestCopyIsSmallAndSelective(t *testing.T) {
	const listCount = 100_000
	source, filter := newSource(8<<20, listCount), New(1<<30)
	if err := Encode(source, storedIDs, 1<<30, filter.AddChunk); err != nil {
		t.Fatal(err)
	}
	passCount := 0
	for number := listCount; number < 2*listCount; number++ {
		if filter.MayHaveEntries(hashNumber(number), 0, 0) {
			passCount++
		}
	}
	if filter.CountBytes() > 2*listCount || passCount > listCount/50 {
		t.Errorf("a filter of %d lists has %d bytes, and %d of as many absent ones pass", listCount, filter.CountBytes(), passCount)
	}
	for number := listCount; number < 2*listCount && !filter.NeedsReload(); number++ {
		filter.Add(hashNumber(number), 0)
	}
	if !filter.NeedsReload() {
		t.Error("NeedsReload = false after the lists have doubled")
	}
	if err := Encode(source, storedIDs, listCount/4, New(listCount/4).AddChunk); !errors.Is(err, ErrSaturated) {
		t.Errorf("error = %v with two bits for each list, expected %v", err, ErrSaturated)
	}
}

func TestMalformedChunksAreRefused(t *testing.T) {
	var chunks [][]byte
	_ = Encode(newSource(1<<10, 10), storedIDs, 1<<10, func(chunk []byte) error { chunks = append(chunks, chunk); return nil })
	header, words := chunks[0], chunks[1]
	for name, sequence := range map[string][][]byte{
		"short header": {header[:headerBytes-1]}, "zero lengths": {make([]byte, headerBytes)}, "no header": {words},
		"part of a word": {header, words[:9]}, "excess words": {header, words, words[:8]},
	} {
		var err error
		filter := New(1 << 10)
		for _, chunk := range sequence {
			err = errors.Join(err, filter.AddChunk(chunk))
		}
		if err == nil {
			t.Errorf("%s: no error", name)
		}
	}
	if New(1<<9).AddChunk(header) == nil {
		t.Error("a filter above maxBytes was accepted")
	}
	if filter := New(1 << 10); filter.AddChunk(ExcludeIndexes(header, []viewstate.IndexID{1, 100})) != nil || filter.IsComplete() || filter.CoversIndex(1) || !filter.CoversIndex(0) {
		t.Error("a header without index 1 gave a filter that is complete, or covers other indexes than expected")
	}
}

// Query nodes and indexers of different releases must select the same bits.
func TestHashesAreStable(t *testing.T) {
	index, mask := bloom.SelectBits(HashList(HashKey("at://did:plc:example/app.bsky.feed.post/1"), 3), 1000)
	if actual, expected := fmt.Sprintf("%d %x", index, mask), "77 1000180000060000"; actual != expected {
		t.Errorf("word and mask = %s, expected %s", actual, expected)
	}
}
