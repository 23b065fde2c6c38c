package signing

import (
	"runtime"
	"sync"

	"mumble.social/mumble/internal/atproto/signing/k256lanes"
)

// Batcher verifies the signatures of concurrent callers together. A batch stays open only while the goroutines that are
// already runnable take their turn, so it is full when the processors are busy, and adds no delay when they are not.
// The zero value is ready for concurrent use.
type Batcher struct {
	mu   sync.Mutex
	open *sharedBatch
}

type sharedBatch struct {
	items    [k256lanes.LaneCount]BatchItem
	count    int
	verified sync.WaitGroup
}

// Verify is key.Verify.
func (b *Batcher) Verify(key PublicKey, digest [32]byte, signature []byte) error {
	if key.curve != K256 || !k256lanes.Supported() {
		return key.Verify(digest, signature)
	}
	batch, index := b.addItem(BatchItem{Key: key, Digest: digest, Signature: signature})
	if index == 0 {
		runtime.Gosched()
	}
	if isLast := index == len(batch.items)-1; isLast || index == 0 && b.closeBatch(batch) {
		VerifyBatch(batch.items[:batch.count])
		batch.verified.Done()
	}
	if batch.verified.Wait(); !batch.items[index].Valid {
		return ErrInvalidSignature
	}
	return nil
}

// addItem closes the batch that item fills.
func (b *Batcher) addItem(item BatchItem) (batch *sharedBatch, index int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open == nil {
		b.open = new(sharedBatch)
		b.open.verified.Add(1)
	}
	batch, index = b.open, b.open.count
	if batch.items[index], batch.count = item, index+1; batch.count == len(batch.items) {
		b.open = nil
	}
	return batch, index
}

// closeBatch returns false if batch was closed already.
func (b *Batcher) closeBatch(batch *sharedBatch) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open != batch {
		return false
	}
	b.open = nil
	return true
}
