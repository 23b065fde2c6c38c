package hugepage

import (
	"bytes"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestPrefaultMakesPagesResidentAndKeepsTheirContent(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory)
	if err := unix.Madvise(memory[:pageBytes], unix.MADV_POPULATE_WRITE); err != nil {
		t.Skipf("the kernel lacks MADV_POPULATE_WRITE: %v", err)
	}
	copy(memory, "content")
	address := uintptr(unsafe.Pointer(&memory[0]))

	cursor := prefaultCursor{reservation: Reservation{address}}
	expectResidentBytes := func(heap heapSize, expectedBytes int) {
		t.Helper()
		for cursor.populateNext(heap) {
		}
		isResident := make([]byte, blockBytes/unix.Getpagesize())
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, blockBytes, uintptr(unsafe.Pointer(&isResident[0]))); errno != 0 {
			t.Fatal(errno)
		}
		if index := bytes.IndexByte(isResident, 0); index >= 0 && index*unix.Getpagesize() < expectedBytes {
			t.Errorf("heap = %+v: page %d is not resident, expected the first %d bytes to be", heap, index, expectedBytes)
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
