package replication

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// writeBuffer holds uncommitted writes, and answers reads from them and from the store.
type writeBuffer struct {
	db *pebble.DB
	// Writes go to unread, and move to indexed when a read needs them, so those that nobody reads are never indexed.
	indexed, unread *pebble.Batch
	err             error // The first failure of a write, which stops the member even if Apply ignores it.
}

func newWriteBuffer(db *pebble.DB) writeBuffer {
	return writeBuffer{db: db, indexed: db.NewIndexedBatch(), unread: db.NewBatch()}
}

func (b *writeBuffer) getSizeBytes() int {
	return b.indexed.Len() + b.unread.Len()
}

func (b *writeBuffer) indexWrites() error {
	if b.unread.Empty() {
		return nil
	}
	defer b.unread.Reset()
	return b.recordError(b.indexed.Apply(b.unread, nil))
}

// joinWrites returns one batch with all writes, in order, which close releases. The buffer is not readable afterwards.
func (b *writeBuffer) joinWrites() (*pebble.Batch, error) {
	switch {
	case b.err != nil || b.indexed.Empty():
		return b.unread, b.err
	case b.unread.Len() < b.indexed.Len()/8: // Indexing a few writes is cheaper than copying the others.
		return b.indexed, b.indexWrites()
	}
	last := b.unread
	b.unread = b.db.NewBatchWithSize(b.getSizeBytes())
	return b.unread, errors.Join(b.unread.Apply(b.indexed, nil), b.unread.Apply(last, nil), last.Close())
}

func (b *writeBuffer) close() error {
	return errors.Join(b.indexed.Close(), b.unread.Close())
}

// Get is pebble.Reader.Get. See also store.Get and store.View.
func (b *writeBuffer) Get(key []byte) ([]byte, io.Closer, error) {
	if err := b.indexWrites(); err != nil {
		return nil, nil, err
	}
	return b.indexed.Get(key)
}

// NewIter returns an iterator over the state at the time of the call. Close it before Apply returns.
func (b *writeBuffer) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if err := b.indexWrites(); err != nil {
		return nil, err
	}
	return b.indexed.NewIter(options)
}

// Set writes a key. The errors of Set, Merge, Delete and DeleteRange are also reported when Apply returns, so a
// caller may ignore them.
func (b *writeBuffer) Set(key, value []byte) error {
	b.checkKey(key)
	return b.recordError(b.unread.Set(key, value, nil))
}

// Merge adds a delta, encoded by store.AppendCounter, to a counter.
func (b *writeBuffer) Merge(key, operand []byte) error {
	b.checkKey(key)
	return b.recordError(b.unread.Merge(key, operand, nil))
}

// Delete removes a key.
func (b *writeBuffer) Delete(key []byte) error {
	b.checkKey(key)
	return b.recordError(b.unread.Delete(key, nil))
}

// DeleteRange removes the keys in [start, end).
func (b *writeBuffer) DeleteRange(start, end []byte) error {
	b.checkKey(start)
	if !bytes.Equal(end, []byte{ReservedPrefix}) {
		b.checkKey(end)
	}
	return b.recordError(b.unread.DeleteRange(start, end, nil))
}

func (b *writeBuffer) checkKey(key []byte) {
	if len(key) == 0 || key[0] == ReservedPrefix {
		b.recordError(fmt.Errorf("key %x is empty or starts with the reserved byte %#x", key, ReservedPrefix))
	}
}

func (b *writeBuffer) recordError(err error) error {
	if b.err == nil {
		b.err = err
	}
	return b.err
}
