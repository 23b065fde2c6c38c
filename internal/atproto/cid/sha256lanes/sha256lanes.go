// Package sha256lanes computes the SHA-256 digests of many short messages, sixteen at a time: one in each 32-bit lane
// of an AVX-512 register. The SHA extensions hash one message at a time, and are limited by their latency.
// Without AVX-512, and for batches that would leave most lanes idle, it calls crypto/sha256.
//
// A Batch belongs to one goroutine.
package sha256lanes

import (
	"crypto/sha256"
	"slices"
	"sync"
)

const (
	laneCount = 16
	// maxLaneMessageBytes keeps one message from occupying its lane long after the others have finished.
	maxLaneMessageBytes = 2048
	// minBusyLanes is the mean number of busy lanes from which they are faster than crypto/sha256.
	minBusyLanes = 7
	// minPaddingBytes is the marker byte and the length that follow a message.
	minPaddingBytes = 1 + 8
)

// Digest is a SHA-256 digest.
type Digest = [sha256.Size]byte

// Batch collects messages to hash.
type Batch struct {
	lanes    laneSet // First, so that the allocator aligns it to a cache line.
	messages [][]byte
	digests  []Digest
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// AcquireBatch returns an empty batch. Call Release after the last use of its digests.
func AcquireBatch() *Batch { return batches.Get().(*Batch) }

// Release makes the batch's memory available for reuse.
func (b *Batch) Release() {
	b.removeMessages()
	batches.Put(b)
}

// Add appends a message, which must not change before Sum.
func (b *Batch) Add(message []byte) { b.messages = append(b.messages, message) }

// Sum returns the digests of the messages in order, and empties the batch. They are valid until the next Sum.
func (b *Batch) Sum() []Digest {
	b.digests = slices.Grow(b.digests[:0], len(b.messages))[:len(b.messages)]
	usesLanes := isSupported && fillsLanes(b.messages)
	if usesLanes {
		b.lanes.hashShortMessages(b.messages, b.digests)
	}
	for index, message := range b.messages {
		if !usesLanes || !isShort(message) {
			b.digests[index] = sha256.Sum256(message)
		}
	}
	b.removeMessages()
	return b.digests
}

func (b *Batch) removeMessages() {
	clear(b.messages)
	b.messages = b.messages[:0]
}

func isShort(message []byte) bool { return len(message) <= maxLaneMessageBytes }

// countBlocks returns the number of blocks of a message of byteCount bytes after padding.
func countBlocks(byteCount int) int {
	return (byteCount + minPaddingBytes + sha256.BlockSize - 1) / sha256.BlockSize
}

// fillsLanes reports whether the short messages keep minBusyLanes busy while the longest of them is hashed.
func fillsLanes(messages [][]byte) bool {
	totalBlocks, maxBlocks := 0, 1
	for _, message := range messages {
		if isShort(message) {
			blockCount := countBlocks(len(message))
			totalBlocks, maxBlocks = totalBlocks+blockCount, max(maxBlocks, blockCount)
		}
	}
	return totalBlocks >= minBusyLanes*maxBlocks
}
