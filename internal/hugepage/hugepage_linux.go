package hugepage

import "golang.org/x/sys/unix"

// advise ignores errors: a kernel without transparent huge pages just keeps small ones.
func advise(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
