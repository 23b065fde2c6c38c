//go:build !amd64

package offheap

import "unsafe"

func prefetch(uintptr, int) {}

func prefetchWords(_, _ unsafe.Pointer, _ int) {}
