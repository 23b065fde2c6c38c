package daemon

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// isClosedByPeer also detects an end of file that follows unread data.
func isClosedByPeer(socket syscall.Conn) (isClosed bool) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(descriptor uintptr) {
		polled := [...]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
		for {
			if _, err := unix.Poll(polled[:], 0); err != unix.EINTR {
				isClosed = polled[0].Revents != 0
				return
			}
		}
	})
	return isClosed || err != nil
}
