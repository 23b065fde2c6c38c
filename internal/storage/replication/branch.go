package replication

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// MaxBranches is the limit on the branches of one Transaction.
const MaxBranches = 256

// NewBranch returns a part of the transaction that one goroutine can use while others use theirs. It requires
// Config.UsesBranches. A branch reads the store as it was before the command, and its own writes; nobody else reads
// those before the commit. Branches are committed after the transaction's own writes, in any order, so two of them may
// write the same key only with Merge. The value of a Get is valid until the next one.
func (tx *Transaction) NewBranch() store.ReadWriter {
	if len(tx.branches) == MaxBranches {
		tx.recordError(fmt.Errorf("a transaction has more than %d branches", MaxBranches))
	}
	added := &branch{writeBuffer: newWriteBuffer(tx.db)}
	tx.branches = append(tx.branches, added)
	return added
}

// branch reads a key that it has not written directly from the store, so that its writes are rarely indexed.
type branch struct {
	writeBuffer
	writtenHashes    []uint64 // Searching them is much cheaper than the read that follows.
	hasRangeDeletion bool
	// iterators has one for each first byte of a key. Unlike Get, an iterator keeps the tables of nearby keys open.
	iterators map[byte]*pebble.Iterator
}

func (b *branch) Get(key []byte) (value []byte, _ io.Closer, err error) {
	if len(key) == 0 || b.hasRangeDeletion || slices.Contains(b.writtenHashes, xxhash.Sum64(key)) {
		return b.writeBuffer.Get(key)
	}
	iterator := b.iterators[key[0]]
	if iterator == nil {
		if iterator, err = b.db.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, nil, err
		}
		if b.iterators == nil {
			b.iterators = make(map[byte]*pebble.Iterator)
		}
		b.iterators[key[0]] = iterator
	}
	if !iterator.SeekPrefixGE(key) {
		return nil, nil, cmp.Or(iterator.Error(), pebble.ErrNotFound)
	}
	value, err = iterator.ValueAndErr()
	return value, io.NopCloser(nil), err
}

func (b *branch) noteWrite(key []byte) { b.writtenHashes = append(b.writtenHashes, xxhash.Sum64(key)) }

func (b *branch) Set(key, value []byte) error {
	b.noteWrite(key)
	return b.writeBuffer.Set(key, value)
}

func (b *branch) Merge(key, operand []byte) error {
	b.noteWrite(key)
	return b.writeBuffer.Merge(key, operand)
}

func (b *branch) Delete(key []byte) error {
	b.noteWrite(key)
	return b.writeBuffer.Delete(key)
}

func (b *branch) DeleteRange(start, end []byte) error {
	b.hasRangeDeletion = true
	return b.writeBuffer.DeleteRange(start, end)
}

func (b *branch) close() error {
	err := b.writeBuffer.close()
	for _, iterator := range b.iterators {
		err = errors.Join(err, iterator.Close())
	}
	return err
}
