package fastconn

import (
	"errors"
	"syscall"
)

// SyscallConn gives handlers the same access to the socket as before its adoption.
func (s *returnedSocket) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := s.Conn.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
