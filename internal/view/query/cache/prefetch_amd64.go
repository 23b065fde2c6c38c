package cache

import "unsafe"

// prefetch starts loading the cache lines of a range of memory, and at least one. It never faults.
// They go to the second-level cache, which has more misses in flight than the first.
//
//go:noescape
func prefetch(address unsafe.Pointer, byteCount int)
