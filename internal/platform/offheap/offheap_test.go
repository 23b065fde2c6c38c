package offheap

import "testing"

func TestWordsAreZeroUntilStoredAndDoNotMove(t *testing.T) {
	words := new(Words)
	indexes := []uint64{0, ChunkWords - 1, ChunkWords, 5*ChunkWords + 7}
	words.Allocate(0)
	first := &words.Slice(0)[0]
	for _, index := range indexes {
		if words.Prefetch(index, 16); words.Load(index) != 0 {
			t.Errorf("word %d is %d before it was stored", index, words.Load(index))
		}
		words.Store(index, index+1)
	}
	for _, index := range indexes {
		if rest := words.Slice(index); words.Load(index) != index+1 || rest[0] != index+1 || uint64(len(rest)) != ChunkWords-index%ChunkWords {
			t.Errorf("word %d is %d in a slice of %d, expected %d", index, rest[0], len(rest), index+1)
		}
	}
	if first != &words.Slice(0)[0] {
		t.Error("the first word has moved")
	}
}
