package durable

import (
	"os"
	"runtime"
	"syscall"
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncData is file.SyncData for a file that buffers nothing, but gives the goroutine's processor to another thread at once.
//
// Otherwise the runtime's monitor thread takes the processor, and then polls every 20 µs for the next 50 rounds. A busy
// log keeps it polling, which cost a host 6% of its CPU time. See journal/decisions/host-cost-per-commit.md.
func SyncData(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return file.SyncData()
	}
	if errno := callSync(syscall.SYS_FDATASYNC, file.Fd()); errno != 0 {
		return errno
	}
	return nil
}

// SyncFile is file.Sync for a file or directory that no other goroutine closes, and releases the processor as SyncData does.
func SyncFile(file *os.File) error {
	defer runtime.KeepAlive(file)
	for {
		if errno := callSync(syscall.SYS_FSYNC, file.Fd()); errno == 0 {
			return nil
		} else if errno != syscall.EINTR {
			return &os.PathError{Op: "sync", Path: file.Name(), Err: errno}
		}
	}
}

// callSync has no processor between its calls, so it must not grow the stack or be instrumented.
//
//go:nosplit
//go:norace
func callSync(number, descriptor uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall6(number, descriptor, 0, 0, 0, 0, 0)
	exitSyscall()
	return errno
}

// The runtime keeps these two functions available to other packages (go.dev/issue/67401).

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
