package hugepage

import (
	"bytes"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapBlock returns blockBytes of memory, of which only the first huge page is resident.
func mapBlock(t *testing.T) []byte {
	memory, err := unix.Mmap(-1, 0, blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	if err := unix.Madvise(memory[:pageBytes], unix.MADV_POPULATE_WRITE); err != nil {
		t.Skipf("the kernel lacks MADV_POPULATE_WRITE: %v", err)
	}
	return memory
}

// measureResidentPrefix returns the number of bytes before the first page of memory that is not resident.
func measureResidentPrefix(t *testing.T, memory []byte) int {
	isResident := make([]byte, len(memory)/unix.Getpagesize()+1) // The last element stays zero.
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&isResident[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	return bytes.IndexByte(isResident, 0) * unix.Getpagesize()
}

func TestPrefaultFollowsTheRuntimesHeap(t *testing.T) {
	memory := mapBlock(t)
	synctest.Test(t, func(t *testing.T) {
		go Reservation{uintptr(unsafe.Pointer(&memory[0]))}.Prefault(t.Context())
		synctest.Wait()
		heap := make([]byte, blockBytes)
		time.Sleep(prefaultInterval)
		synctest.Wait()
		runtime.KeepAlive(heap)
	})
	if residentBytes := measureResidentPrefix(t, memory); residentBytes != blockBytes {
		t.Errorf("the first %d bytes are resident, expected all %d", residentBytes, blockBytes)
	}
}

func TestPrefaultMakesPagesResidentAndKeepsTheirContent(t *testing.T) {
	memory := mapBlock(t)
	copy(memory, "content")
	address := uintptr(unsafe.Pointer(&memory[0]))

	cursor := prefaultCursor{reservation: Reservation{address}}
	expectResidentBytes := func(heap heapSize, expectedBytes int) {
		t.Helper()
		for cursor.populateNext(heap) {
		}
		if residentBytes := measureResidentPrefix(t, memory); residentBytes < expectedBytes {
			t.Errorf("heap = %+v: the first %d bytes are resident, expected at least %d", heap, residentBytes, expectedBytes)
		}
	}
	expectResidentBytes(heapSize{usedBytes: blockBytes / 2, retainedBytes: blockBytes / 2}, blockBytes/8*5)
	expectResidentBytes(heapSize{usedBytes: blockBytes, retainedBytes: blockBytes}, blockBytes)

	// The runtime releases pages, and the heap grows again.
	if err := unix.Madvise(memory[blockBytes/2:], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	expectResidentBytes(heapSize{usedBytes: blockBytes / 4, retainedBytes: blockBytes / 2}, blockBytes/2)
	expectResidentBytes(heapSize{usedBytes: blockBytes / 2, retainedBytes: blockBytes / 2}, blockBytes/8*5)
	if !bytes.HasPrefix(memory, []byte("content")) {
		t.Errorf("the memory starts with %q, expected %q", memory[:7], "content")
	}
}
