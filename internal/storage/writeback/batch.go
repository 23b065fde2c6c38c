package writeback

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

type writeKind uint8

const (
	kindSet writeKind = iota
	kindDelete
	kindMerge
	kindDeleteRange // The value is the end of the range.
)

// maxPooledBytes bounds the buffer that a closed batch keeps for the next.
const maxPooledBytes = 1 << 20

// write locates its key and then its value in Batch.data. It starts at the end of the previous one.
type write struct {
	kind        writeKind
	keyEnd, end int
}

// Batch holds uncommitted writes, and implements ReadWriter. It reads the state of its Store at its first read, and its own
// writes. The value of a Get is valid until the next one. It belongs to one goroutine at a time.
type Batch struct {
	store  *Store
	writes []write
	data   []byte
	err    error // The first invalid write, which fails the commit.

	committed Snapshot // Its version is nil until the first read.
	// own has the first ownCount writes. Only a read that may need them adds the others.
	own      *table
	ownCount int
	// keyHashes are those of the first writes, unless one has deleted a range. Searching them is much cheaper than a read.
	keyHashes        []uint64
	hasRangeDeletion bool
	// iterators read committed rows. Each first byte of a key has one, which keeps the files of nearby keys open.
	iterators []tableIterator
}

type tableIterator struct {
	firstByte byte
	*Iterator
}

var batchPool = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch, which the caller closes.
func (s *Store) NewBatch() *Batch {
	batch := batchPool.Get().(*Batch)
	batch.store = s
	return batch
}

// Close must be called once, whether or not the batch was committed.
func (b *Batch) Close() (err error) {
	for _, iterator := range b.iterators {
		err = errors.Join(err, iterator.Close())
	}
	if b.committed.version != nil {
		err = errors.Join(err, b.committed.Close())
	}
	if clear(b.iterators); cap(b.data) <= maxPooledBytes {
		*b = Batch{writes: b.writes[:0], data: b.data[:0], keyHashes: b.keyHashes[:0], iterators: b.iterators[:0]}
		batchPool.Put(b)
	}
	return err
}

func (b *Batch) addWrite(kind writeKind, key, value []byte) error {
	if b.err == nil && (len(key) == 0 || string(key) >= string(endKey)) {
		b.err = fmt.Errorf("key %x is empty or not below %x", key, endKey)
	}
	keyEnd := len(b.data) + len(key)
	b.data = append(append(b.data, key...), value...)
	b.writes = append(b.writes, write{kind, keyEnd, len(b.data)})
	return b.err
}

func (b *Batch) getWrite(index int) (kind writeKind, key, value []byte) {
	start, w := 0, b.writes[index]
	if index > 0 {
		start = b.writes[index-1].end
	}
	return w.kind, b.data[start:w.keyEnd], b.data[w.keyEnd:w.end]
}

// Set writes a key. The errors of Set, Merge, Delete and DeleteRange also fail the commit, so a caller may ignore them.
func (b *Batch) Set(key, value []byte) error { return b.addWrite(kindSet, key, value) }

// Merge adds a delta, encoded by store.AppendCounter, to a counter.
func (b *Batch) Merge(key, operand []byte) error { return b.addWrite(kindMerge, key, operand) }

// Delete removes a key.
func (b *Batch) Delete(key []byte) error { return b.addWrite(kindDelete, key, nil) }

// DeleteRange removes the keys in [start, end).
func (b *Batch) DeleteRange(start, end []byte) error {
	if string(start) >= string(end) {
		return b.err
	}
	b.hasRangeDeletion = true
	return b.addWrite(kindDeleteRange, start, end)
}

func (b *Batch) mayHaveWritten(key []byte) bool {
	for index := len(b.keyHashes); index < len(b.writes) && !b.hasRangeDeletion; index++ {
		_, written, _ := b.getWrite(index)
		b.keyHashes = append(b.keyHashes, xxhash.Sum64(written))
	}
	return b.hasRangeDeletion || slices.Contains(b.keyHashes, xxhash.Sum64(key))
}

func (b *Batch) openCommitted() (err error) {
	if b.committed.version == nil {
		b.committed, err = b.store.openSnapshot()
	}
	return err
}

// getState returns the committed state with the batch's writes above it. It is not closed.
func (b *Batch) getState() (state Snapshot, err error) {
	if err := errors.Join(b.err, b.openCommitted()); err != nil || len(b.writes) == 0 {
		return b.committed, err
	}
	if b.own == nil {
		b.own = newTable(bucketLayout{})
	}
	b.err, b.ownCount = b.own.insertWrites(b, b.ownCount, uint32(b.ownCount+1)), len(b.writes)
	state = Snapshot{version: b.committed.version, layers: [maxLayers]layer{{b.own, uint32(b.ownCount)}}, layerCount: 1 + b.committed.layerCount}
	copy(state.layers[1:], b.committed.layers[:])
	return state, b.err
}

// Get implements store.Getter.
func (b *Batch) Get(key []byte) ([]byte, io.Closer, error) {
	if len(key) == 0 || b.mayHaveWritten(key) {
		state, err := b.getState()
		if err != nil {
			return nil, nil, err
		}
		return state.Get(key)
	}
	for _, iterator := range b.iterators {
		if iterator.firstByte == key[0] {
			return iterator.Get(key)
		}
	}
	if err := b.openCommitted(); err != nil {
		return nil, nil, err
	}
	iterator := newIterator(b.committed.version, b.committed.layers[:b.committed.layerCount], &pebble.IterOptions{UseL6Filters: true})
	b.iterators = append(b.iterators, tableIterator{key[0], iterator})
	return iterator.Get(key)
}

// NewIter returns an iterator over the state at the time of the call.
func (b *Batch) NewIter(options *pebble.IterOptions) (*Iterator, error) {
	state, err := b.getState()
	if err != nil {
		return nil, err
	}
	return state.NewIter(options)
}
