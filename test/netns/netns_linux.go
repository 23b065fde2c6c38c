// Package netns prepares network namespaces for tests.
package netns

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// EnterNew moves the calling goroutine, and the processes that it starts, to a new network namespace with only a
// loopback interface. The goroutine keeps its thread until it ends. Without the privilege, EnterNew has no effect.
func EnterNew() (hasEntered bool, err error) {
	runtime.LockOSThread()
	if unix.Unshare(unix.CLONE_NEWNET) != nil {
		runtime.UnlockOSThread()
		return false, nil
	}
	return true, EnableLoopback()
}

// EnableLoopback brings up the loopback interface of the calling thread's namespace.
func EnableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK | unix.IFF_RUNNING)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
