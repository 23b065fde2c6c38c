package cache

import (
	"iter"
	"sync/atomic"
	"unsafe"
)

const (
	// directoryShards divides the table, so that growing it takes a short time.
	directoryShards    = 256
	minDirectoryLength = 16
	// directoryEntryBytes is what a cell occupies in the directory at its mean load factor.
	directoryEntryBytes = 22
)

// directory maps keys to locations. It is a hash table with linear probing, in which an entry is one
// word: 28 bits of the key, and the location. A lookup therefore waits for memory once, and can be
// prefetched, where a Go map waits three or four times.
//
// Only the holder of instance.writeMu modifies it. Readers take no lock: one that races with a
// removal or a growth can overlook an entry, which is only a cache miss.
type directory [directoryShards]struct {
	// The length is a power of two, and is stored after first, so a reader never exceeds the array. Zero is a free entry.
	first      atomic.Pointer[atomic.Uint64]
	length     atomic.Uint32
	entryCount uint32
}

func getShardIndex(key Key) uint64 { return key.low >> 56 }

// getFingerprint is never zero. Its low bits are the entry's preferred index.
func getFingerprint(key Key) uint32 {
	return uint32(key.low>>24)>>(locationBits-32) | 1<<(63-locationBits)
}

func encodeEntry(key Key, at location) uint64 {
	return uint64(getFingerprint(key))<<locationBits | uint64(at)
}

func getPreferredIndex(entry uint64, length int) int { return int(entry>>locationBits) & (length - 1) }

func (d *directory) getEntries(key Key) []atomic.Uint64 {
	shard := &d[getShardIndex(key)]
	length := shard.length.Load()
	return unsafe.Slice(shard.first.Load(), length)
}

func (d *directory) prefetchEntry(key Key) {
	if entries := d.getEntries(key); len(entries) > 0 { // During the first growth, it is empty and not nil.
		prefetch(unsafe.Pointer(&entries[getPreferredIndex(encodeEntry(key, 0), len(entries))]), 1)
	}
}

// listCandidates yields each location whose fingerprint is that of key.
func (d *directory) listCandidates(key Key) iter.Seq[location] {
	return func(yield func(location) bool) {
		entries, fingerprint := d.getEntries(key), getFingerprint(key)
		for step := range entries {
			entry := entries[(int(fingerprint)+step)&(len(entries)-1)].Load()
			if entry == 0 || uint32(entry>>locationBits) == fingerprint && !yield(location(entry&(1<<locationBits-1))) {
				return
			}
		}
	}
}

// add requires that key is absent.
func (d *directory) add(key Key, at location) {
	shard, entries := &d[getShardIndex(key)], d.getEntries(key)
	if shard.entryCount++; int(shard.entryCount) > len(entries)/2 {
		grown := make([]atomic.Uint64, max(2*len(entries), minDirectoryLength))
		for index := range entries {
			if entry := entries[index].Load(); entry != 0 {
				insertEntry(grown, entry)
			}
		}
		shard.first.Store(&grown[0])
		shard.length.Store(uint32(len(grown)))
		entries = grown
	}
	insertEntry(entries, encodeEntry(key, at))
}

func insertEntry(entries []atomic.Uint64, entry uint64) {
	index := getPreferredIndex(entry, len(entries))
	for entries[index].Load() != 0 {
		index = (index + 1) & (len(entries) - 1)
	}
	entries[index].Store(entry)
}

// replace requires that key is at the location previous.
func (d *directory) replace(key Key, previous, next location) {
	entries := d.getEntries(key)
	entries[findEntry(entries, encodeEntry(key, previous))].Store(encodeEntry(key, next))
}

func findEntry(entries []atomic.Uint64, entry uint64) int {
	index := getPreferredIndex(entry, len(entries))
	for entries[index].Load() != entry {
		index = (index + 1) & (len(entries) - 1)
	}
	return index
}

// remove requires that key is at the given location. It moves later entries back over the gap, so
// that no probe sequence is interrupted.
func (d *directory) remove(key Key, at location) {
	d[getShardIndex(key)].entryCount--
	entries := d.getEntries(key)
	mask, gap := len(entries)-1, findEntry(entries, encodeEntry(key, at))
	for index := (gap + 1) & mask; entries[index].Load() != 0; index = (index + 1) & mask {
		entry := entries[index].Load()
		if (index-getPreferredIndex(entry, len(entries)))&mask >= (index-gap)&mask {
			entries[gap].Store(entry)
			gap = index
		}
	}
	entries[gap].Store(0)
}
