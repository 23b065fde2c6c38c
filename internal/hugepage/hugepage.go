// Package hugepage puts the Go heap on transparent huge pages, where Linux gives them only to memory
// that asks for them. A process whose time goes to random reads of a large heap then misses the TLB
// far less often. See journal/read-memory-latency.md. The effect is process-wide, so only a program's
// entry point should use it.
package hugepage

import "runtime/debug"

// blockBytes is small enough for the kernel's overcommit heuristic to accept on any machine.
const blockBytes = 64 << 20

// ReserveHeap grows the heap by byteCount, marks the new addresses, and frees them again. The runtime
// reuses them before it maps others, and the mark outlives the release of their pages. No page is
// touched, so the resident size does not grow.
func ReserveHeap(byteCount int64) {
	markBlocks(byteCount / blockBytes)
	debug.FreeOSMemory()
}

func markBlocks(blockCount int64) {
	blocks := make([][]byte, blockCount)
	for index := range blocks {
		blocks[index] = make([]byte, blockBytes)
	}
	for _, block := range blocks {
		advise(block)
	}
}
