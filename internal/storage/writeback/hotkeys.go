package writeback

import (
	"bytes"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// cachingSnapshot is a snapshot of the database that remembers the rows of KeyHints.HotKeys.
type cachingSnapshot struct {
	*pebble.Snapshot
	keys [][]byte
	rows []atomic.Pointer[cachedRow] // By index in keys.
}

type cachedRow struct {
	value []byte
	found bool
}

func (s *Store) openDatabase() pebble.Reader {
	return &cachingSnapshot{s.db.NewSnapshot(), s.options.HotKeys, make([]atomic.Pointer[cachedRow], len(s.options.HotKeys))}
}

func (s *cachingSnapshot) Get(key []byte) (_ []byte, _ io.Closer, err error) {
	for index, hotKey := range s.keys {
		if !bytes.Equal(key, hotKey) {
			continue
		}
		row := s.rows[index].Load()
		if row == nil {
			row = new(cachedRow)
			if row.value, row.found, err = store.Get(s.Snapshot, key); err != nil {
				return nil, nil, err
			}
			s.rows[index].Store(row)
		}
		if !row.found {
			return nil, nil, pebble.ErrNotFound
		}
		return row.value, noopCloser{}, nil
	}
	return s.Snapshot.Get(key)
}
