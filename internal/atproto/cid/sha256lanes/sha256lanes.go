// Package sha256lanes computes the SHA-256 digests of many short messages, two at a time. With one message, the SHA
// extensions wait for their own latency, and the setup of crypto/sha256 costs as much as a block. On a processor
// without the extensions it calls crypto/sha256.
//
// A Batch belongs to one goroutine.
package sha256lanes

import (
	"crypto/sha256"
	"slices"
	"sync"
)

// Digest is a SHA-256 digest.
type Digest = [sha256.Size]byte

// Batch collects messages to hash.
type Batch struct {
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
	if isSupported && len(b.messages) > 1 {
		hashMessages(b.messages, b.digests)
	} else {
		for index, message := range b.messages {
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
