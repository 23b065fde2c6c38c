// Package glibcmalloc configures the GNU C library's allocator, from which Pebble takes the blocks of its
// cache. By default that allocator extends a thread's heap with one mprotect call for each block. Each
// call waits for the process's lock on its address space, so a cache that fills on several threads, as
// at the start of a purge, stalls all of them. See journal/decisions/purge-margin.md.
//
// UseHugePages also puts that memory on transparent huge pages.
//
// Importing the package has a process-wide effect, so only a program's entry point should. With
// another C library, or without cgo, it does nothing.
package glibcmalloc
