package hugepage

import "golang.org/x/sys/unix"

// Advise asks for huge pages in memory. It ignores errors: a kernel without transparent huge pages just keeps small ones.
func Advise(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// populate changes no content. It ignores errors: before Linux 5.14, pages fault at their first use instead.
func populate(address, byteCount uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, byteCount, unix.MADV_POPULATE_WRITE)
}
