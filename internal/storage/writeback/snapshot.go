package writeback

import (
	"cmp"
	"errors"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// version is a set of tables, and the state of the database that has none of their writes.
type version struct {
	database    pebble.Reader
	tables      []*table // Newest first.
	holderCount atomic.Int64
}

func newVersion(database pebble.Reader, tables ...*table) *version {
	v := &version{database: database, tables: tables}
	v.holderCount.Store(1)
	return v
}

// tryAcquire fails once the last holder has released v.
func (v *version) tryAcquire() bool {
	for {
		count := v.holderCount.Load()
		if count == 0 || v.holderCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

func (v *version) release() error {
	if v.holderCount.Add(-1) > 0 {
		return nil
	}
	return v.database.Close()
}

// Snapshot is the state of a Store between two commits. It is safe for concurrent use. Its iterators may outlive it.
type Snapshot struct {
	version    *version
	layers     [maxLayers]layer // Newest first.
	layerCount int
}

// WrapReader returns a Snapshot of a database that has no Store, or whose Store is drained. Its Close closes database.
func WrapReader(database pebble.Reader) *Snapshot { return &Snapshot{version: newVersion(database)} }

// Get implements store.Getter.
func (s *Snapshot) Get(key []byte) (value []byte, closer io.Closer, err error) {
	row, err := resolveKey(s.layers[:s.layerCount], key)
	if err == nil && !row.isFinal {
		if row.value, closer, err = s.version.database.Get(key); !row.hasDelta {
			return row.value, closer, err
		}
		if row.hasValue = err == nil; row.hasValue {
			defer closer.Close() // It only releases memory.
		} else if errors.Is(err, pebble.ErrNotFound) {
			err = nil
		}
	}
	if err != nil || !row.exists() {
		return nil, nil, cmp.Or(err, pebble.ErrNotFound)
	}
	value, err = row.getValue(nil)
	return value, noopCloser{}, err
}

// NewIter implements Iterable.
func (s *Snapshot) NewIter(options *pebble.IterOptions) (*Iterator, error) {
	return newIterator(s.version, s.layers[:s.layerCount], options), nil
}

// Close must be called once.
func (s *Snapshot) Close() error { return s.version.release() }
