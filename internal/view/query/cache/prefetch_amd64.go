package cache

import "unsafe"

// prefetch starts loading the cache lines of a range of memory, and at least one. It never faults.
//
//go:noescape
func prefetch(address unsafe.Pointer, byteCount int)
