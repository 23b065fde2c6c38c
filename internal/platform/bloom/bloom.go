// Package bloom is a Bloom filter whose lookup reads one word. It is safe for concurrent use.
package bloom

import (
	"math/bits"
	"sync/atomic"
)

// Filter is a set of 64-bit hashes. With 10 bits per hash, 2% of absent hashes pass it.
type Filter []atomic.Uint64

// New returns an empty filter.
func New(sizeBytes int64) Filter { return make(Filter, max(1, sizeBytes/8)) }

func (f Filter) selectBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, mask := SelectBits(hash, uint64(len(f)))
	return &f[index], mask
}

// SelectBits uses the high bits of hash for the index of a word, and the low ones for the mask. Nodes exchange filters, so it must not change.
func SelectBits(hash, wordCount uint64) (index, mask uint64) {
	index, _ = bits.Mul64(hash, wordCount)
	return index, 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

// Add inserts hash.
func (f Filter) Add(hash uint64) {
	if word, mask := f.selectBits(hash); word.Load()&mask != mask {
		word.Or(mask)
	}
}

// MayContain returns false only if hash has not been added.
func (f Filter) MayContain(hash uint64) bool {
	word, mask := f.selectBits(hash)
	return word.Load()&mask == mask
}
