package repostore

import (
	"context"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/bloom"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
)

// filteredTables are those whose point reads usually find nothing: the check for a duplicate of
// each like or follow, and the reads for a new account. Of tableDuplicate the filter has the groups.
var filteredTables = [...]byte{tableAccount, tableBundle, tableHandle, tablePrefixOwner, tableDistinct, tableDuplicate}

// rowsPerFilterScan bounds how long one iterator keeps obsolete tables and memtables alive.
const rowsPerFilterScan = 1 << 18

// keyFilter is a Bloom filter of every key that filteredTables have had since the process started.
// A lookup is one cache miss, where Pebble searches its memtables and a filter in each level. It
// never changes a result. With 10 bits per key, 2% of absent keys pass it. It is safe for concurrent use.
type keyFilter struct {
	hashes bloom.Filter
	// storeVersion counts the replacements of the store. The filter has all stored keys, and
	// excludes others, only while loadedVersion equals it.
	storeVersion, loadedVersion atomic.Int64
	loadSignal                  chan struct{}
}

func newKeyFilter(sizeBytes int64) *keyFilter {
	return &keyFilter{hashes: bloom.New(sizeBytes), loadSignal: make(chan struct{}, 1)}
}

func isFiltered(key []byte) bool {
	for _, table := range filteredTables {
		if key[0] == table {
			return true
		}
	}
	return false
}

// hashKey gives all keys of one group of tableDuplicate, and their prefix, the same hash.
func hashKey(key []byte) uint64 {
	if key[0] == tableDuplicate {
		_, group, _ := compact.DecodeDID(key[1:])
		key = key[:len(key)-max(0, len(group)-groupIDBytes)]
	}
	return xxhash.Sum64(key)
}

func (f *keyFilter) addKey(key []byte) { f.addHash(hashKey(key)) }

func (f *keyFilter) addHash(hash uint64) { f.hashes.Add(hash) }

// mayContain accepts a key of filteredTables, and returns false only if it is not stored.
func (f *keyFilter) mayContain(key []byte) bool { return f.mayContainHash(hashKey(key)) }

func (f *keyFilter) mayContainHash(hash uint64) bool {
	return f.loadedVersion.Load() != f.storeVersion.Load() || f.hashes.MayContain(hash)
}

// invalidate notes that the store has keys that were not added.
func (f *keyFilter) invalidate() {
	f.storeVersion.Add(1)
	signal(f.loadSignal)
}

// loadKeys adds the stored keys. Keys that are written meanwhile are added by their writer.
func (f *keyFilter) loadKeys(ctx context.Context, reader writeback.Iterable) error {
	version := f.storeVersion.Load()
	for _, table := range filteredTables {
		for start := []byte{table}; start != nil; {
			bounds, rowCount := store.PrefixBounds([]byte{table}), 0
			bounds.LowerBound, start = start, nil
			err := store.Scan(reader, bounds, func(key, _ []byte) error {
				f.addKey(key)
				if rowCount++; rowCount < rowsPerFilterScan {
					return nil
				}
				start = newSuccessorKey(key)
				return store.ErrStopScan
			})
			if err != nil || ctx.Err() != nil {
				return err
			}
		}
	}
	f.loadedVersion.Store(version)
	return nil
}

// LoadFilter scans db after each Reload, until ctx is canceled. Until a scan has ended, the machine
// reads rows that it could have excluded.
func (m *Machine) LoadFilter(ctx context.Context, db writeback.Iterable) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-m.filter.loadSignal:
			if err := m.filter.loadKeys(ctx, db); err != nil {
				return err
			}
		}
	}
}

// MayHaveAccount returns false only if no command has stored did. It is safe for concurrent use.
func (m *Machine) MayHaveAccount(did ids.DID) bool {
	return m.filter.mayContain(newDIDKey(tableAccount, did))
}
