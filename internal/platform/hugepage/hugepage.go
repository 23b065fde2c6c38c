// Package hugepage puts the Go heap on transparent huge pages, where Linux gives them only to memory
// that asks for them. A process whose time goes to random reads of a large heap then misses the TLB
// far less often. See journal/decisions/read-memory-latency.md. The effect is process-wide, so only a program's
// entry point should use it.
package hugepage

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"
)

const (
	// blockBytes is small enough for the kernel's overcommit heuristic to accept on any machine.
	blockBytes = 64 << 20
	pageBytes  = 2 << 20
	// maxLeadBytes is how far Prefault stays ahead of a large heap. It leads a small one by a quarter of its size.
	maxLeadBytes     = 256 << 20
	prefaultInterval = 100 * time.Millisecond
	// idleInterval applies while the heap hardly changes, because wakeups are most of an idle process's CPU time.
	idleInterval = 2 * time.Second
)

// Reservation is the address of each reserved block, in the ascending order in which the runtime uses them.
type Reservation []uintptr

// ReserveHeap grows the heap by byteCount, marks the new addresses, and frees them again. The runtime
// reuses them before it maps others, and the mark outlives the release of their pages. No page is
// touched, so the resident size does not grow.
func ReserveHeap(byteCount int64) Reservation {
	reservation := markBlocks(byteCount / blockBytes)
	debug.FreeOSMemory()
	return reservation
}

func markBlocks(blockCount int64) Reservation {
	blocks, reservation := make([][]byte, blockCount), make(Reservation, blockCount)
	for index := range blocks {
		blocks[index] = make([]byte, blockBytes)
	}
	for index, block := range blocks {
		Advise(block)
		reservation[index] = uintptr(unsafe.Pointer(&block[0]))
	}
	slices.Sort(reservation)
	return reservation
}

// Prefault makes pages resident shortly before the heap grows into them, until ctx ends. In a virtual machine
// the first touch of a huge page can take tens of milliseconds, which would otherwise stall a request.
func (r Reservation) Prefault(ctx context.Context) {
	interval, previousBytes := prefaultInterval, uint64(0)
	for cursor := (prefaultCursor{reservation: r}); ctx.Err() == nil; {
		heap := measureHeap()
		if cursor.populateNext(heap) {
			continue
		}
		interval = min(2*interval, idleInterval)
		if max(heap.usedBytes, previousBytes)-min(heap.usedBytes, previousBytes) >= pageBytes/4 {
			interval = prefaultInterval
		}
		previousBytes = heap.usedBytes
		select {
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

// Populate makes memory resident, and changes no content. It must start at a page boundary.
func Populate(memory []byte) {
	populate(uintptr(unsafe.Pointer(unsafe.SliceData(memory))), uintptr(len(memory)))
}

// heapSize describes the heap. The runtime uses the lowest free addresses and releases the highest, so
// both sizes are also approximate offsets in a Reservation.
type heapSize struct {
	usedBytes     uint64 // In spans that are in use.
	retainedBytes uint64 // The same, and the free pages that the runtime has not released.
}

type prefaultCursor struct {
	reservation   Reservation
	offset        uint64 // Of the first page that may not be resident.
	retainedBytes uint64 // At the previous call.
}

// populateNext makes one page resident, and returns false instead if the cursor is far enough ahead of heap.
// The runtime releases pages after most collections and needs them before the next, so the cursor moves back.
func (c *prefaultCursor) populateNext(heap heapSize) bool {
	if heap.retainedBytes < c.retainedBytes {
		c.offset = min(c.offset, (max(heap.retainedBytes, blockBytes)-blockBytes)/pageBytes*pageBytes)
	}
	c.retainedBytes = heap.retainedBytes
	if c.offset >= min(heap.usedBytes+min(heap.usedBytes/4, maxLeadBytes), uint64(len(c.reservation))*blockBytes) {
		return false
	}
	populate(c.reservation[c.offset/blockBytes]+uintptr(c.offset%blockBytes), pageBytes)
	c.offset += pageBytes
	return true
}

func measureHeap() heapSize {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	usedBytes := samples[0].Value.Uint64() + samples[1].Value.Uint64() + samples[3].Value.Uint64()
	return heapSize{usedBytes: usedBytes, retainedBytes: usedBytes + samples[2].Value.Uint64()}
}
