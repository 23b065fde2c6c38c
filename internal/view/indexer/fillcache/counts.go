package fillcache

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"mumble.social/mumble/internal/platform/offheap"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

const (
	// A slot has a fingerprint of 56 bits above a count. Zero is a free slot.
	countBits = 8
	// unknownCount marks a list that has once had as many entries. Its count is read from the store.
	unknownCount = 1<<countBits - 1
	// maxPendingChanges bounds the memory of a table that nothing builds.
	maxPendingChanges = 1 << 20
)

// countChange adds List.Count to the count of a list.
type countChange struct {
	offset int64
	list   repostore.ListCount
}

// countTable has the length of each short list, so that counts, which callers ask of every partition, need no
// read of the store. A scan fills it and the feed keeps it current. No slot is ever freed, so a list that is absent
// from a bucket with a free slot has never had an entry. The fingerprints depend on a secret seed, and two of 30
// million lists have the same one in one bucket with a probability of 10^-9.
//
// Only getCount and prefetchCount may be called without versionTable.mutex.
type countTable struct {
	slots       offheap.Words
	bucketCount uint64
	seed        maphash.Seed
	// The table has the lists of the first scannedBuckets of repostore.ListFilterBuckets. pending has all changes
	// of the others after pendingOffset.
	scannedBuckets int
	pending        []countChange
	pendingOffset  int64
}

// newCountTable returns a table that receives every change after offset.
func newCountTable(capacityBytes, offset int64) *countTable {
	return &countTable{bucketCount: uint64(max(1, capacityBytes/8/slotsPerBucket)), seed: maphash.MakeSeed(), pendingOffset: offset}
}

// selectBucket returns the index of the first slot for all indexes of a key. It ascends with the order of a scan.
func (t *countTable) selectBucket(hash repostore.ListHash) uint64 {
	bucket, _ := bits.Mul64(binary.BigEndian.Uint64(hash[:]), t.bucketCount)
	return bucket * slotsPerBucket
}

// findSlot returns the slot of a list, or the one that it would get, which has a count of zero.
func (t *countTable) findSlot(list repostore.ListID) (index, slot uint64, found bool) {
	fingerprint, first := max(1, maphash.Comparable(t.seed, list)>>countBits), t.selectBucket(list.Hash)
	for index := first; index < first+slotsPerBucket; index++ {
		if slot := t.slots.Load(index); slot == 0 || slot>>countBits == fingerprint {
			return index, slot | fingerprint<<countBits, true
		}
	}
	return 0, 0, false
}

func (t *countTable) prefetchCount(hash repostore.ListHash) {
	t.slots.Prefetch(t.selectBucket(hash), 1)
}

// getCount requires that all buckets are scanned.
func (t *countTable) getCount(list repostore.ListID) (count int64, isKnown bool) {
	_, slot, found := t.findSlot(list)
	return int64(slot & unknownCount), found && slot&unknownCount != unknownCount
}

func (t *countTable) addCount(list repostore.ListCount) {
	index, slot, found := t.findSlot(list.ListID)
	if count := int64(slot & unknownCount); found && count != unknownCount && list.Count != 0 {
		t.slots.Store(index, slot&^unknownCount|min(uint64(count+list.Count), unknownCount))
	}
}

// recordChange takes the changes in the order of their offsets.
func (t *countTable) recordChange(change countChange) {
	switch {
	case change.list.GetFilterBucket() < t.scannedBuckets:
		t.addCount(change.list)
	case len(t.pending) < maxPendingChanges:
		t.pending = append(t.pending, change)
	default:
		t.pending, t.pendingOffset = nil, change.offset
	}
}

// addScanned takes the lists of the buckets [firstBucket, nextBucket) at an offset up to which the table has
// received the changes. It does nothing if a bucket or a later change is missing.
func (t *countTable) addScanned(lists []repostore.ListCount, firstBucket, nextBucket int, offset int64) {
	if firstBucket > t.scannedBuckets || nextBucket <= t.scannedBuckets || offset < t.pendingOffset {
		return
	}
	for _, list := range lists {
		if list.GetFilterBucket() >= t.scannedBuckets {
			t.addCount(list)
		}
	}
	t.pending = slices.DeleteFunc(t.pending, func(change countChange) bool {
		isScanned := change.list.GetFilterBucket() < nextBucket
		if isScanned && change.offset > offset {
			t.addCount(change.list)
		}
		return isScanned || change.offset <= offset
	})
	t.scannedBuckets, t.pendingOffset = nextBucket, offset
}
