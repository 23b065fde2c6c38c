package repostore

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/listfilter"
	"mumble.social/mumble/internal/view/viewstate"
)

// ListFilterBuckets is the number of parts in which a ListFilter reads the store.
const ListFilterBuckets = 1 << 12

const prefixesPerBucket = 1 << 16 / ListFilterBuckets

// ListFilter is a Bloom filter of the lists that have entries. Of many partitions, most have none
// for a given key, and the store can tell that only by a seek in every level. It is safe for concurrent use.
type ListFilter struct{ keys *keyFilter }

// NewListFilter returns an empty filter.
func NewListFilter(sizeBytes int64) ListFilter { return ListFilter{newKeyFilter(sizeBytes)} }

// ListHash stands for the key of a list.
type ListHash = listHash

// ListID names one list.
type ListID struct {
	Hash  ListHash
	Index StoredID
}

// NewListID returns the ID of the list of key in index.
func NewListID(index StoredID, key string) ListID { return ListID{hashListKey(key), index} }

// GetFilterBucket returns the one of ListFilterBuckets that has the list.
func (id ListID) GetFilterBucket() int {
	return int(binary.BigEndian.Uint16(id.Hash[:])) / prefixesPerBucket
}

// ListCount is the length of a list.
type ListCount struct {
	ListID
	Count int64
}

// Add records that list has an entry.
func (f ListFilter) Add(list ListID) { f.keys.addHash(hashFilteredList(list.Hash, list.Index)) }

func hashFilteredList(list listHash, index StoredID) uint64 {
	return listfilter.HashList(listfilter.KeyHash(list), uint8(index))
}

// Encode is listfilter.Encode of the filter.
func (f ListFilter) Encode(storedIDs []uint8, maxBytes int64, visit func(chunk []byte) error) error {
	return listfilter.Encode(f.keys.hashes, storedIDs, maxBytes, visit)
}

// AddStored adds the stored lists of whole buckets, from firstBucket on, until it has read minEntryCount
// entries. It returns their counts, and the first bucket that remains or ListFilterBuckets.
func (f ListFilter) AddStored(reader writeback.Iterable, firstBucket, minEntryCount int) (counts []ListCount, nextBucket int, err error) {
	bounds := &pebble.IterOptions{
		LowerBound: binary.BigEndian.AppendUint16([]byte{tableEntry}, uint16(firstBucket*prefixesPerBucket)),
		UpperBound: []byte{tableEntry + 1},
	}
	entryCount, lastBucket, nextBucket := 0, firstBucket, ListFilterBuckets
	err = store.Scan(reader, bounds, func(key, value []byte) error {
		list := ListID{listHash(key[1:]), StoredID(key[listKeyBytes-1])}
		bucket := list.GetFilterBucket()
		if bucket != lastBucket && entryCount >= minEntryCount {
			nextBucket = bucket
			return store.ErrStopScan
		}
		entryCount, lastBucket = entryCount+1, bucket
		if f.Add(list); len(key) > listKeyBytes {
			return nil
		}
		count, err := store.ParseCounter(value)
		counts = append(counts, ListCount{list, count})
		return err
	})
	return counts, nextBucket, err
}

// IsEmpty reports whether query reads only lists that were never added.
func (f ListFilter) IsEmpty(query *viewstate.Query, layout *Layout) bool {
	if !query.ReadsList() {
		return false
	}
	hash := hashListKey(query.Key)
	first, end := GetIndexRange(query)
	for _, index := range layout.StoredIDs[first:end] {
		if f.keys.mayContainHash(hashFilteredList(hash, index)) {
			return false
		}
	}
	return true
}
