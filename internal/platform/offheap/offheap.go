// Package offheap has arrays that the garbage collector neither scans nor counts toward its heap limit.
package offheap

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"mumble.social/mumble/internal/platform/hugepage"
)

const (
	chunkBits = 22
	// ChunkWords is the length of the parts of Words that are contiguous in memory.
	ChunkWords = 1 << chunkBits
	maxChunks  = 1 << 11
	// smallPageBytes is the start of an array that has no huge pages, so that a small array occupies little memory.
	smallPageBytes = 4 << 20
)

type chunk [ChunkWords]uint64

// Words is an array of up to 2^33 words, initially zero, that grows without moving. Only the pages that have been
// written are resident. They are unmapped once the Words is unreachable, so the holder of a pointer or slice into it
// must also keep a reference to it. Its methods are safe for concurrent use.
type Words struct {
	chunks [maxChunks]atomic.Pointer[chunk]
	mu     sync.Mutex // Serializes the mapping of chunks.
}

// Allocate makes the chunk of index accessible. Like the heap, it panics if the system has no memory.
func (w *Words) Allocate(index uint64) {
	slot := &w.chunks[index>>chunkBits]
	if slot.Load() != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if slot.Load() != nil {
		return
	}
	memory, err := unix.Mmap(-1, 0, int(unsafe.Sizeof(chunk{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Errorf("mapping %d bytes: %w", unsafe.Sizeof(chunk{}), err))
	}
	if index < ChunkWords {
		hugepage.Advise(memory[smallPageBytes:])
	} else {
		hugepage.Advise(memory)
	}
	runtime.AddCleanup(w, func(memory []byte) { _ = unix.Munmap(memory) }, memory) // It fails only for invalid arguments.
	slot.Store((*chunk)(unsafe.Pointer(&memory[0])))
}

// Load atomically reads the word at index, which need not be allocated.
func (w *Words) Load(index uint64) uint64 {
	if words := w.chunks[index>>chunkBits%maxChunks].Load(); words != nil {
		return atomic.LoadUint64((*uint64)(unsafe.Add(unsafe.Pointer(words), index%ChunkWords*8)))
	}
	return 0
}

// Store atomically writes the word at index, which it allocates.
func (w *Words) Store(index, value uint64) {
	w.Allocate(index)
	atomic.StoreUint64(&w.Slice(index)[0], value)
}

// Slice returns the words from index, which must be allocated, to the end of its chunk.
func (w *Words) Slice(index uint64) []uint64 {
	start := unsafe.Add(unsafe.Pointer(w.chunks[index>>chunkBits].Load()), index%ChunkWords*8)
	return unsafe.Slice((*uint64)(start), ChunkWords-index%ChunkWords)
}

// Prefetch starts loading wordCount words from index, and at least one cache line. It never faults.
func (w *Words) Prefetch(index uint64, wordCount int) {
	prefetch(uintptr(unsafe.Pointer(w.chunks[index>>chunkBits%maxChunks].Load()))+uintptr(index%ChunkWords*8), wordCount*8)
}

// PrefetchBytes starts loading data, and at least one cache line. It never faults.
func PrefetchBytes(data []byte) { prefetch(uintptr(unsafe.Pointer(unsafe.SliceData(data))), len(data)) }

// gatherBatchLength is the number of prefetched words that the first-level cache holds.
const gatherBatchLength = 512

// Gather sets each element of values to the word at the same element of indexes, with overlapping cache misses.
func Gather[Index ~uint32](w *Words, values []uint64, indexes []Index) {
	for batch := range slices.Chunk(indexes, gatherBatchLength) {
		prefetchWords(unsafe.Pointer(&w.chunks), unsafe.Pointer(&batch[0]), len(batch))
		for position, index := range batch {
			values[position] = w.Load(uint64(index))
		}
		values = values[len(batch):]
	}
}
