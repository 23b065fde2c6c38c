package fastconn

import (
	"net"
	"syscall"
)

// countingSocket is a connection whose descriptor may be read directly, provided that it is told the number of bytes.
type countingSocket interface {
	syscall.Conn
	CountReceivedBytes(byteCount int)
}

// openRawSocket returns nil for a socket that has no descriptor, or does not allow that.
func openRawSocket(socket net.Conn) syscall.RawConn {
	if counting, isCounting := socket.(countingSocket); isCounting {
		if raw, err := counting.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

// serveSingleRequests serves requests for as long as each arrives alone. It returns true with other input in c.unread,
// or with none if more may be waiting.
//
// A read that returns less than its buffer has emptied the socket, so this then waits for the poller. net.Conn.Read would
// first make a system call that fails. An end of file that arrives together with a request is found at the idle timeout,
// or at the reset that the response causes.
func (c *connection) serveSingleRequests() (isOpen bool) {
	err := c.raw.Read(func(descriptor uintptr) (isDone bool) {
		byteCount, err := syscall.Read(int(descriptor), c.unread[:maxHeadBytes])
		if isOpen = byteCount > 0 || err == syscall.EINTR; byteCount <= 0 {
			return err != syscall.EAGAIN
		}
		c.socket.(countingSocket).CountReceivedBytes(byteCount)
		if c.unread = c.unread[:byteCount]; !c.parseRequest() {
			return true
		}
		c.exchange.serve(c)
		isOpen = !c.mustClose.Load()
		return !isOpen || len(c.unread) > 0 || byteCount == maxHeadBytes
	})
	return isOpen && err == nil
}
