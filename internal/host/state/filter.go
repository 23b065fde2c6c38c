package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Pebble's own bloom filters hold whole keys, so they cannot help a scan. Each table therefore also has a
// property that is a bloom filter of its StorageIDs, by which a scan of one repository skips the tables
// that lack it. A table without the property, such as a restored one, is never skipped.
// See journal/decisions/host-cost-per-commit.md.

const (
	storagePropertyName = "mumble.host.storage"
	storageFilterPolicy = bloom.FilterPolicy(10) // Bits per StorageID.
	storagePrefixBytes  = 9
)

// storageCollector implements pebble.BlockPropertyCollector. The properties of blocks are empty.
type storageCollector struct {
	filter     pebble.FilterWriter
	lastPrefix [storagePrefixBytes]byte
}

func newStorageCollector() pebble.BlockPropertyCollector {
	return &storageCollector{filter: storageFilterPolicy.NewWriter(pebble.TableFilter)}
}

func (*storageCollector) Name() string { return storagePropertyName }

// AddPointKey also receives deletions, so a table that hides a row is not skipped.
func (c *storageCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	if len(key.UserKey) >= storagePrefixBytes && key.UserKey[0] == tableStorage && [storagePrefixBytes]byte(key.UserKey) != c.lastPrefix {
		c.lastPrefix = [storagePrefixBytes]byte(key.UserKey)
		c.filter.AddKey(c.lastPrefix[:])
	}
	return nil
}

func (c *storageCollector) FinishTable(buffer []byte) ([]byte, error) {
	return c.filter.Finish(buffer), nil
}

func (*storageCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (*storageCollector) FinishDataBlock(buffer []byte) ([]byte, error)  { return buffer, nil }
func (*storageCollector) AddPrevDataBlockToIndexBlock()                  {}
func (*storageCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (*storageCollector) SupportsSuffixReplacement() bool                { return false }

func (*storageCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// storageFilter implements pebble.BlockPropertyFilter. It is the prefix of a StorageID.
type storageFilter []byte

// NewTableFilters returns the PointKeyFilters of an iterator that reads only keys of id.
func (id StorageID) NewTableFilters() []pebble.BlockPropertyFilter {
	const capacity = 2 // Pebble appends a filter of its own.
	return append(make([]pebble.BlockPropertyFilter, 0, capacity), storageFilter(id.Prefix()))
}

func (storageFilter) Name() string { return storagePropertyName }

func (f storageFilter) Intersects(property []byte) (bool, error) {
	return len(property) == 0 || storageFilterPolicy.MayContain(pebble.TableFilter, property, f), nil
}

func (f storageFilter) SyntheticSuffixIntersects(property, _ []byte) (bool, error) {
	return f.Intersects(property)
}
