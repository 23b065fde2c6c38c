package fastconn

import (
	"net"
	"net/http"
)

// returnedSocket is a connection that was given back to net/http, with the bytes already received.
type returnedSocket struct {
	net.Conn
	unread []byte
}

func (s *returnedSocket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		return s.Conn.Read(buffer)
	}
	byteCount := copy(buffer, s.unread)
	s.unread = s.unread[byteCount:]
	return byteCount, nil
}

// CloseWrite lets net/http deliver an error response before it closes the connection.
func (s *returnedSocket) CloseWrite() error {
	if closer, canClose := s.Conn.(interface{ CloseWrite() error }); canClose {
		return closer.CloseWrite()
	}
	return nil
}

// singleListener accepts one connection, and then reports that it is closed.
type singleListener struct {
	socket     net.Conn
	isAccepted bool
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.socket, nil
}

func (l *singleListener) Close() error { return nil }

func (l *singleListener) Addr() net.Addr { return l.socket.LocalAddr() }

// returnSocket makes server serve socket, and returns false if the server has shut down.
func returnSocket(server *http.Server, socket *returnedSocket) bool {
	listener := &singleListener{socket: socket}
	_ = server.Serve(listener) // It always fails, at the second Accept.
	return listener.isAccepted
}

// NetConn returns the connection that the listener accepted.
func (s *returnedSocket) NetConn() net.Conn { return s.Conn }
