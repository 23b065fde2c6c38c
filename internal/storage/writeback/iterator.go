package writeback

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// maxLayers covers a batch's own writes, the table that takes commits, and the one that is being drained.
const maxLayers = 3

var errDirection = errors.New("an iterator cannot change its direction without a seek")

// Iterator reads one state of a Store. Its methods are those of pebble.Iterator, except that Next must follow First or
// SeekGE, and Prev must follow Last. It belongs to one goroutine.
type Iterator struct {
	version      *version
	layers       []layer // Newest first.
	layerArray   [maxLayers]layer
	cursors      [maxLayers]cursor
	lower, upper []byte // upper is endKey if there is no bound.
	usesFilters  bool
	// stored reads the database. It is opened at its first use, which a Get of a recent row is not.
	stored                       *pebble.Iterator
	isStoredValid, isStoredAtKey bool
	isDescending                 bool

	key           []byte // Nil unless the iterator is valid.
	row           resolution
	counterBuffer [maxCounterBytes]byte
	visitedCount  uint64
	err           error
}

var iteratorPool = sync.Pool{New: func() any { return new(Iterator) }}

// newIterator takes its own reference to base.
func newIterator(base *version, layers []layer, options *pebble.IterOptions) *Iterator {
	it := iteratorPool.Get().(*Iterator)
	base.holderCount.Add(1)
	it.version, it.layers = base, append(it.layerArray[:0], layers...)
	if options == nil {
		options = &pebble.IterOptions{}
	}
	it.usesFilters = options.UseL6Filters
	it.SetBounds(options.LowerBound, options.UpperBound)
	return it
}

// Clone returns an unbounded iterator over the same state, which the caller closes.
func (it *Iterator) Clone() *Iterator { return newIterator(it.version, it.layers, nil) }

// SetBounds copies its arguments, and invalidates the iterator.
func (it *Iterator) SetBounds(lower, upper []byte) {
	if upper == nil {
		upper = endKey
	}
	it.lower, it.upper, it.key = append(it.lower[:0], lower...), append(it.upper[:0], upper...), nil
	for index, l := range it.layers {
		it.cursors[index].layer = l
		it.cursors[index].setBounds(lower, upper)
	}
	if it.stored != nil {
		it.stored.SetBounds(lower, upper)
	}
}

// openStored reports whether the iterator has had no error.
func (it *Iterator) openStored() bool {
	if it.stored == nil && it.err == nil {
		options := pebble.IterOptions{UseL6Filters: it.usesFilters}
		if len(it.lower) > 0 {
			options.LowerBound = it.lower
		}
		if !bytes.Equal(it.upper, endKey) {
			options.UpperBound = it.upper
		}
		it.stored, it.err = it.version.database.NewIter(&options)
	}
	it.key = nil
	return it.err == nil
}

// Get implements store.Getter for a key within the bounds, and invalidates the iterator. It is cheaper than Snapshot.Get
// for several keys, because the database's files stay open. The value is valid until the next call.
func (it *Iterator) Get(key []byte) (value []byte, _ io.Closer, err error) {
	row, err := resolveKey(it.layers, key)
	if err == nil {
		value, err = it.finishGet(key, &row)
	}
	if err != nil || !row.exists() {
		return nil, nil, cmp.Or(err, pebble.ErrNotFound)
	}
	return value, noopCloser{}, nil
}

// GetGroup is Get for each of up to GroupSize keys, in their order, and is fastest if they ascend. A value is valid during its visit.
func (it *Iterator) GetGroup(keys [][]byte, visit func(value []byte, found bool)) error {
	var rows [GroupSize]resolution
	if err := resolveGroup(it.layers, keys, rows[:len(keys)]); err != nil {
		return err
	}
	for index, key := range keys {
		value, err := it.finishGet(key, &rows[index])
		if err != nil {
			return err
		}
		visit(value, rows[index].exists())
	}
	return nil
}

// finishGet adds the database's version to what the tables have for key, and returns the value if the row exists.
func (it *Iterator) finishGet(key []byte, row *resolution) (value []byte, err error) {
	if it.key = nil; !row.isFinal {
		if !it.openStored() {
			return nil, it.err
		}
		if row.hasValue = it.stored.SeekPrefixGE(key); row.hasValue {
			row.value, err = it.stored.ValueAndErr()
		} else {
			err = it.stored.Error()
		}
	}
	if err != nil || !row.exists() {
		return nil, err
	}
	return row.getValue(it.counterBuffer[:])
}

// First moves to the lowest key.
func (it *Iterator) First() bool {
	if !it.openStored() {
		return false
	}
	it.isStoredValid = it.stored.First()
	return it.seekLayers(it.lower)
}

// SeekGE moves to the lowest key that is at least key.
func (it *Iterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, it.lower) < 0 {
		key = it.lower
	}
	if !it.openStored() {
		return false
	}
	it.isStoredValid = it.stored.SeekGE(key)
	return it.seekLayers(key)
}

func (it *Iterator) seekLayers(key []byte) bool {
	for index := range it.layers {
		it.cursors[index].seekGE(key, it.upper)
	}
	it.isDescending = false
	return it.findRow()
}

// Last moves to the highest key.
func (it *Iterator) Last() bool {
	if !it.openStored() {
		return false
	}
	for index := range it.layers {
		it.cursors[index].seekLT(it.lower, it.upper)
	}
	it.isDescending, it.isStoredValid = true, it.stored.Last()
	return it.findRow()
}

// Next moves to the following key.
func (it *Iterator) Next() bool { return it.step(false) }

// Prev moves to the preceding key.
func (it *Iterator) Prev() bool { return it.step(true) }

func (it *Iterator) step(isDescending bool) bool {
	if it.key == nil {
		return false
	}
	if isDescending != it.isDescending {
		it.key, it.err = nil, errDirection
		return false
	}
	it.passKey()
	return it.findRow()
}

// passKey moves each source that is at the current key. The database moves last, because the key may be in its buffer.
func (it *Iterator) passKey() {
	for index := range it.layers {
		switch c := &it.cursors[index]; {
		case !c.node.hasKey(it.key):
			continue
		case it.isDescending:
			c.seekLT(it.lower, it.key)
		default:
			c.next(it.upper)
		}
		it.visitedCount++
	}
	switch deletion := it.row.deletion; {
	case !it.isStoredAtKey:
	case deletion != nil && it.isDescending:
		it.isStoredValid = it.stored.SeekLT(deletion.start)
	case deletion != nil:
		it.isStoredValid = it.stored.SeekGE(deletion.end)
	case it.isDescending:
		it.isStoredValid = it.stored.Prev()
	default:
		it.isStoredValid = it.stored.Next()
	}
}

// findRow stops at the nearest key of any source that is not deleted.
func (it *Iterator) findRow() bool {
	for {
		if it.selectKey(); it.key == nil {
			return false
		}
		it.row = resolution{}
		for index := 0; index < len(it.layers) && !it.row.isFinal && it.err == nil; index++ {
			c := &it.cursors[index]
			newest := c.node
			if !newest.hasKey(it.key) {
				newest = nil
			}
			it.err = it.row.addTable(newest, c.table.findRange(it.key, c.seq))
		}
		if it.isStoredAtKey && !it.row.isFinal && it.err == nil {
			it.row.hasValue = true
			it.row.value, it.err = it.stored.ValueAndErr()
		}
		if it.row.exists() && it.err == nil {
			it.row.value, it.err = it.row.getValue(it.counterBuffer[:])
		}
		if it.err != nil {
			it.key = nil
			return false
		}
		if it.row.exists() {
			return true
		}
		it.passKey()
	}
}

func (it *Iterator) selectKey() {
	if it.key, it.isStoredAtKey = nil, it.isStoredValid; it.isStoredValid {
		it.key = it.stored.Key()
	} else if it.err = it.stored.Error(); it.err != nil {
		return
	}
	for index := range it.layers {
		candidate := it.cursors[index].node
		if candidate == nil {
			continue
		}
		order := bytes.Compare(candidate.getKey(), it.key)
		if it.key == nil || order != 0 && order > 0 == it.isDescending {
			it.key, it.isStoredAtKey = candidate.getKey(), false
		}
	}
}

// Valid reports whether the iterator is at a row.
func (it *Iterator) Valid() bool { return it.key != nil }

// Key is valid until the iterator moves.
func (it *Iterator) Key() []byte { return it.key }

// Value is valid until the iterator moves.
func (it *Iterator) Value() []byte { return it.row.value }

// ValueAndErr is Value. The error of a value ends the iteration before its row.
func (it *Iterator) ValueAndErr() ([]byte, error) { return it.row.value, nil }

// Error returns the error that has ended the iteration.
func (it *Iterator) Error() error { return it.err }

// TakeVisitedCount returns how many rows, tombstones and obsolete versions the iterator has passed since the last call.
func (it *Iterator) TakeVisitedCount() (count uint64) {
	if count, it.visitedCount = it.visitedCount, 0; it.stored != nil {
		count += it.stored.Stats().InternalStats.PointCount
		it.stored.ResetStats()
	}
	return count
}

// Close returns Error too. It must be called once.
func (it *Iterator) Close() error {
	err := it.err
	if it.stored != nil {
		err = cmp.Or(err, it.stored.Close())
	}
	err = cmp.Or(err, it.version.release())
	*it = Iterator{lower: it.lower, upper: it.upper}
	iteratorPool.Put(it)
	return err
}

type noopCloser struct{}

func (noopCloser) Close() error { return nil }
