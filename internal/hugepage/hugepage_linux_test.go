package hugepage

import (
	"bytes"
	"runtime"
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

	heap := make([]byte, blockBytes) // Prefault returns once the heap is as large as the reservation.
	Reservation{address}.Prefault(t.Context())
	runtime.KeepAlive(heap)

	isResident := make([]byte, blockBytes/unix.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, blockBytes, uintptr(unsafe.Pointer(&isResident[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if index := bytes.IndexByte(isResident, 0); index >= 0 {
		t.Errorf("page %d of %d is not resident", index, len(isResident))
	}
	if !bytes.HasPrefix(memory, []byte("content")) {
		t.Errorf("the memory starts with %q, expected %q", memory[:7], "content")
	}
}
