// Package hugepage puts the Go heap on transparent huge pages, where Linux gives them only to memory
// that asks for them. A process whose time goes to random reads of a large heap then misses the TLB
// far less often. See journal/read-memory-latency.md. The effect is process-wide, so only a program's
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
		advise(block)
		reservation[index] = uintptr(unsafe.Pointer(&block[0]))
	}
	slices.Sort(reservation)
	return reservation
}

// Prefault makes pages resident shortly before the heap grows into them, until ctx ends or all are. In a virtual
// machine the first touch of a huge page can take tens of milliseconds, which would otherwise stall a request.
func (r Reservation) Prefault(ctx context.Context) {
	ticker := time.NewTicker(prefaultInterval)
	defer ticker.Stop()
	for offset := uint64(0); offset < uint64(len(r))*blockBytes; offset += pageBytes {
		for heapBytes := measureHeap(); offset >= heapBytes+min(heapBytes/4, maxLeadBytes); heapBytes = measureHeap() {
			select {
			case <-ticker.C:
			case <-ctx.Done():
				return
			}
		}
		populate(r[offset/blockBytes]+uintptr(offset%blockBytes), pageBytes)
	}
}

// measureHeap returns the bytes of the heap's spans that are in use.
func measureHeap() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() + samples[1].Value.Uint64()
}
