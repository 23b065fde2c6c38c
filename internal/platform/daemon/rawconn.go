package daemon

import (
	"errors"
	"syscall"
)

// SyscallConn lets a handler that has taken over its connection set socket options.
func (c *countingConn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.socket.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// CountReceivedBytes lets package fastconn read the descriptor.
func (c *countingConn) CountReceivedBytes(byteCount int) {
	c.traffic.receivedBytes.Add(int64(byteCount))
}
