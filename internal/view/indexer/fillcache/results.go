package fillcache

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"
	"unsafe"

	"mumble.social/mumble/internal/platform/hugepage"
	"mumble.social/mumble/internal/platform/offheap"
)

const (
	maxShardBytes = offheap.ChunkWords * 8
	minShardBytes = 1 << 20
	// bytesPerBucket gives the index a sixteenth of a shard, which suffices for entries of 120 bytes.
	bytesPerBucket = 1024
	slotsPerBucket = 8 // One cache line.
	// A slot has the low bits of a key's hash above the log offset of its entry. No process writes 2^48 bytes to one shard.
	logOffsetBits = 48
	// An entry is the lengths of its key and value, the key, and the value.
	entryHeaderBytes = 8
	// logBytesPerEntry limits an entry to that fraction of the log.
	logBytesPerEntry = 16
	// prefaultBytes is a multiple of every page size, and what a busy shard writes in several seconds.
	prefaultBytes = 1 << 20
)

// resultTable is a map of bounded size from bytes to bytes, outside the Go heap. A lookup reads one cache line of
// an index and then its entry, and both can be prefetched. Of two keys with the same hash it may keep only one.
type resultTable []resultShard

// resultShard appends its entries to a circular log, which overwrites the oldest ones.
type resultShard struct {
	mutex   sync.Mutex
	memory  *offheap.Words // It keeps buckets and log mapped.
	buckets [][slotsPerBucket]uint64
	log     []byte
	// endOffset follows the last entry. It starts above the log's length, so that an empty slot counts as overwritten.
	endOffset uint64
	// unfaulted is the end of the shard's memory, which prefaultLogs has not reached. Only that uses it.
	unfaulted []byte
}

// newResultTable returns a table whose memory is paged in on demand.
func newResultTable(capacityBytes int64) resultTable {
	table := make(resultTable, max(1, (capacityBytes+maxShardBytes-1)/maxShardBytes))
	shardBytes := int(max(capacityBytes/int64(len(table)), minShardBytes))
	memory := new(offheap.Words)
	for index := range table {
		start := uint64(index) * offheap.ChunkWords
		memory.Allocate(start)
		shard, words, bucketCount := &table[index], memory.Slice(start)[:shardBytes/8], shardBytes/bytesPerBucket
		shard.memory, shard.buckets = memory, unsafe.Slice((*[slotsPerBucket]uint64)(words), bucketCount)
		shard.unfaulted = unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), 8*len(words))
		words = words[bucketCount*slotsPerBucket:]
		shard.log = unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), 8*len(words))
		shard.endOffset = 2 * uint64(len(shard.log))
	}
	return table
}

// prefaultLogs makes the memory resident that is written next. In a virtual machine the first touch of a huge page
// takes milliseconds, for which a writer would hold the shard's mutex. One goroutine calls it.
func (t resultTable) prefaultLogs() {
	for index := range t {
		shard := &t[index]
		shard.mutex.Lock()
		unwrittenBytes := 3*int64(len(shard.log)) - int64(shard.endOffset)
		shard.mutex.Unlock()
		for unwrittenBytes < int64(len(shard.log)) && int64(len(shard.unfaulted)) > max(0, unwrittenBytes-prefaultBytes) {
			length := min(prefaultBytes, len(shard.unfaulted))
			hugepage.Populate(shard.unfaulted[:length])
			shard.unfaulted = shard.unfaulted[length:]
		}
	}
}

func (t resultTable) selectBucket(hash uint64) (*resultShard, *[slotsPerBucket]uint64) {
	shardIndex, remainder := bits.Mul64(hash, uint64(len(t)))
	shard := &t[shardIndex]
	bucketIndex, _ := bits.Mul64(remainder, uint64(len(shard.buckets)))
	return shard, &shard.buckets[bucketIndex]
}

func hasTag(slot, hash uint64) bool { return uint16(slot>>logOffsetBits) == uint16(hash) }

func getLogOffset(slot uint64) uint64 { return slot % (1 << logOffsetBits) }

// findEntry returns the log from the entry that has the tag of hash, or nil, and how many bytes have been written since its start.
func (s *resultShard) findEntry(bucket *[slotsPerBucket]uint64, hash uint64) (entry []byte, ageBytes uint64) {
	for _, slot := range bucket {
		if offset := getLogOffset(slot); hasTag(slot, hash) && s.endOffset-offset <= uint64(len(s.log)) {
			return s.log[offset%uint64(len(s.log)):], s.endOffset - offset
		}
	}
	return nil, 0
}

func (t resultTable) prefetchBucket(hash uint64) {
	_, bucket := t.selectBucket(hash)
	offheap.PrefetchBytes(unsafe.Slice((*byte)(unsafe.Pointer(bucket)), 1))
}

// prefetchEntry waits for the bucket.
func (t resultTable) prefetchEntry(hash uint64) {
	const prefetchedBytes = 192
	shard, bucket := t.selectBucket(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if entry, _ := shard.findEntry(bucket, hash); entry != nil {
		offheap.PrefetchBytes(entry[:min(len(entry), prefetchedBytes)])
	}
}

// appendValue appends the value of key to dst, if the table has one. An entry that is read in the last quarter of its life is written again.
func (t resultTable) appendValue(dst []byte, hash uint64, key []byte) []byte {
	shard, bucket := t.selectBucket(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	entry, ageBytes := shard.findEntry(bucket, hash)
	if entry == nil {
		return dst
	}
	keyBytes, valueBytes, start := binary.LittleEndian.Uint32(entry), binary.LittleEndian.Uint32(entry[4:]), len(dst)
	if entry = entry[entryHeaderBytes:]; !bytes.Equal(entry[:keyBytes], key) {
		return dst
	}
	if dst = append(dst, entry[keyBytes:][:valueBytes]...); ageBytes > uint64(len(shard.log))/4*3 {
		shard.appendEntry(bucket, hash, key, dst[start:])
	}
	return dst
}

// setValue ignores an entry that is too large.
func (t resultTable) setValue(hash uint64, key, value []byte) {
	shard, bucket := t.selectBucket(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if len(key)+len(value) <= len(shard.log)/logBytesPerEntry {
		shard.appendEntry(bucket, hash, key, value)
	}
}

// appendEntry takes the slot that has the tag of hash, or else the oldest.
func (s *resultShard) appendEntry(bucket *[slotsPerBucket]uint64, hash uint64, key, value []byte) {
	entryBytes, logBytes := uint64(entryHeaderBytes+len(key)+len(value)), uint64(len(s.log))
	if remainingBytes := logBytes - s.endOffset%logBytes; remainingBytes < entryBytes {
		s.endOffset += remainingBytes // An entry is contiguous.
	}
	entry := s.log[s.endOffset%logBytes:]
	binary.LittleEndian.PutUint32(entry, uint32(len(key)))
	binary.LittleEndian.PutUint32(entry[4:], uint32(len(value)))
	copy(entry[entryHeaderBytes+copy(entry[entryHeaderBytes:], key):], value)
	replaced := &bucket[0]
	for index, slot := range bucket {
		if hasTag(slot, hash) {
			replaced = &bucket[index]
			break
		} else if getLogOffset(slot) < getLogOffset(*replaced) {
			replaced = &bucket[index]
		}
	}
	*replaced, s.endOffset = hash<<logOffsetBits|s.endOffset, s.endOffset+entryBytes
}
