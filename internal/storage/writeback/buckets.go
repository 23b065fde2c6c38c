package writeback

import (
	"bytes"
	"math/bits"
	"sync/atomic"
)

// bucketLayout divides the key space into consecutive ranges. Each uniform prefix has 1<<bitCount of them, selected by the
// bits that follow it. The keys before, between and after the prefixes have one each.
type bucketLayout struct {
	prefixes [][]byte // Ascending. None starts with another.
	bitCount int      // At most 16.
}

func (l *bucketLayout) countBuckets() int { return len(l.prefixes)*(1<<l.bitCount+1) + 1 }

// findBucket is monotonic in key.
func (l *bucketLayout) findBucket(key []byte) (bucket int) {
	for _, prefix := range l.prefixes {
		if len(key) == 0 || key[0] < prefix[0] {
			break
		}
		if key[0] == prefix[0] {
			if rest, hasPrefix := bytes.CutPrefix(key, prefix); hasPrefix {
				var leading [2]byte
				copy(leading[:], rest)
				return bucket + 1 + (int(leading[0])<<8|int(leading[1]))>>(16-l.bitCount)
			} else if bytes.Compare(key, prefix) < 0 {
				break
			}
		}
		bucket += 1<<l.bitCount + 1
	}
	return bucket
}

// bucketSet is a bitmap that is safe for concurrent use.
type bucketSet []atomic.Uint64

func (s bucketSet) add(bucket int) { s[bucket/64].Or(1 << (bucket % 64)) }

func (s bucketSet) contains(bucket int) bool { return s[bucket/64].Load()>>(bucket%64)&1 != 0 }

// findFirst returns the lowest member in [first, last], or -1.
func (s bucketSet) findFirst(first, last int) int {
	for ; first <= last; first = first&^63 + 64 {
		if word := s[first/64].Load() >> (first % 64); word != 0 {
			if found := first + bits.TrailingZeros64(word); found <= last {
				return found
			}
			break
		}
	}
	return -1
}

// findLast returns the highest member in [first, last], or -1.
func (s bucketSet) findLast(first, last int) int {
	for ; last >= first; last = last&^63 - 1 {
		if word := s[last/64].Load() << (63 - last%64); word != 0 {
			if found := last - bits.LeadingZeros64(word); found >= first {
				return found
			}
			break
		}
	}
	return -1
}
