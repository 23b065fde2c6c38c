package stream

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// selectCubic asks for CUBIC on a subscriber's connection. BBR, the default of some systems, nearly stops a busy
// stream for 200 ms every 10 s to measure the round trip; see journal/decisions/barrier-candidates.md. A process that is not
// allowed to choose keeps the system's default.
func selectCubic(conn net.Conn) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") })
		}
	}
}
