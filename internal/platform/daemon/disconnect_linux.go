package daemon

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// isClosedByPeer also detects an end of file that follows unread data.
func isClosedByPeer(socket syscall.Conn) bool { return hasPollEvent(socket, unix.POLLRDHUP) }

func hasUnreadInput(socket syscall.Conn) bool { return hasPollEvent(socket, unix.POLLIN) }

// hasPollEvent is also true for a socket that has failed or is closed.
func hasPollEvent(socket syscall.Conn, event int16) (hasEvent bool) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(descriptor uintptr) {
		polled := [...]unix.PollFd{{Fd: int32(descriptor), Events: event}}
		for {
			if _, err := unix.Poll(polled[:], 0); err != unix.EINTR {
				hasEvent = polled[0].Revents != 0
				return
			}
		}
	})
	return hasEvent || err != nil
}
