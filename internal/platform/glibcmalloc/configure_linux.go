package glibcmalloc

/*
#include <malloc.h>

#ifdef __GLIBC__
// A constructor runs before the Go runtime starts the first threads, which creates their heaps.
__attribute__((constructor)) static void configure_malloc(void) {
	// This is the maximum size of a heap, so all of it is writable from the start. No page is touched.
	mallopt(M_TOP_PAD, 64 << 20);
	// Writable heaps count against RLIMIT_DATA and strict overcommit, and by default each thread has one.
	mallopt(M_ARENA_MAX, 8);
	// Setting M_TOP_PAD would leave this threshold at 128 KiB. Filter blocks stay below it, and large
	// memtables above it, so that freeing one returns its memory.
	mallopt(M_MMAP_THRESHOLD, 4 << 20);
}
#endif
*/
import "C"
