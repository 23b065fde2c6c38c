package glibcmalloc

/*
#cgo LDFLAGS: -Wl,--wrap=calloc
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>

// The heaps of glibc's threads have this size and alignment.
#define REGION_BYTES ((uintptr_t)64 << 20)
#define REGION_SLOTS 4096

static int uses_huge_pages;
// A direct-mapped set of the regions that have been marked.
static uintptr_t marked_regions[REGION_SLOTS];

void *__real_calloc(size_t count, size_t size);

// The linker puts this in the place of calloc, which is what Pebble calls. The advice changes no content,
// so it is harmless where a region has other mappings or none, and its errors are ignored.
void *__wrap_calloc(size_t count, size_t size) {
	void *memory = __real_calloc(count, size);
	if (memory != NULL && __atomic_load_n(&uses_huge_pages, __ATOMIC_RELAXED)) {
		uintptr_t region = (uintptr_t)memory / REGION_BYTES, *slot = &marked_regions[region % REGION_SLOTS];
		if (__atomic_load_n(slot, __ATOMIC_RELAXED) != region) {
			__atomic_store_n(slot, region, __ATOMIC_RELAXED);
			madvise((void *)(region * REGION_BYTES), REGION_BYTES, MADV_HUGEPAGE);
		}
	}
	return memory;
}

static void use_huge_pages(void) { __atomic_store_n(&uses_huge_pages, 1, __ATOMIC_RELAXED); }
*/
import "C"

// UseHugePages asks for huge pages in each heap from which Pebble allocates from now on. The C library
// has a setting for that, but reads it only from the environment.
func UseHugePages() { C.use_huge_pages() }
