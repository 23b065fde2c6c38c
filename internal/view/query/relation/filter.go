package relation

import (
	"math"
	"math/bits"
	"sync/atomic"
)

// hashesPerWord gives about 2% of false positives.
const hashesPerWord = 6

// Filter is a Bloom filter of hashes, whose test reads one word. The zero value has no hash.
type Filter []uint64

// FullFilter has every hash.
var FullFilter = Filter{math.MaxUint64}

func newFilter[S Subject](hashes []S) Filter {
	f := make(Filter, 1+len(hashes)/hashesPerWord)
	for _, hash := range hashes {
		*f.selectWord(uint64(hash)) |= selectBits(uint64(hash))
	}
	return f
}

func (f Filter) selectWord(hash uint64) *uint64 {
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index]
}

func selectBits(hash uint64) uint64 { return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) }

// addHash may run beside MayContain, so the versions of a set can share a filter.
func (f Filter) addHash(hash uint64) { atomic.OrUint64(f.selectWord(hash), selectBits(hash)) }

// MayContain returns false only if hash was not added.
func (f Filter) MayContain(hash uint64) bool {
	return len(f) > 0 && selectBits(hash)&^atomic.LoadUint64(f.selectWord(hash)) == 0
}
