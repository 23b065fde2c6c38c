package offheap

import "unsafe"

func prefetch(address uintptr, byteCount int)

// prefetchWords loads the words at count 32-bit indexes into the second-level cache, which has more misses in flight than the first.
//
//go:noescape
func prefetchWords(chunks, indexes unsafe.Pointer, count int)
