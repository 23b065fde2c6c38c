// Package rawhttp takes busy connections out of net/http and gives them back, so that a cheaper loop can serve their
// plainest requests. net/http still handles every other request and every protocol error. Each connection stays on
// the goroutine that net/http started for it.
package rawhttp

import (
	"net"
	"net/http"
	"time"
)

// TakeSocket hijacks the connection of w. It returns the bytes already received, with at least the given capacity.
func TakeSocket(w http.ResponseWriter, capacity int) (socket net.Conn, unread []byte, err error) {
	socket, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, nil, err
	}
	received, _ := buffers.Peek(buffers.Reader.Buffered()) // It cannot fail for buffered bytes.
	unread = append(make([]byte, 0, capacity), received...)
	if returned, isReturned := socket.(*returnedSocket); isReturned {
		return returned.Conn, append(unread, returned.unread...), nil
	}
	return socket, unread, nil
}

// ReturnSocket makes server serve socket, starting with unread. It returns false if the server has shut down.
func ReturnSocket(server *http.Server, socket net.Conn, unread []byte) bool {
	_ = socket.SetDeadline(time.Time{}) // It fails only if the socket is closed, which the server then finds.
	listener := &singleListener{socket: &returnedSocket{Conn: socket, unread: unread}}
	_ = server.Serve(listener) // It always fails, at the second Accept.
	return listener.isAccepted
}

// IsPlainHead reports whether a head is printable ASCII in lines that end with CRLF, and whether
// each line after the first starts with a name of letters, digits and hyphens, and a colon. Parsers
// disagree about anything else, and such disagreement is how requests are smuggled past a proxy.
func IsPlainHead(head []byte) bool {
	isInName := false
	for index := 0; index < len(head)-len("\r\n\r\n"); index++ {
		switch character := head[index]; {
		case isInName:
			isLetter := (character|0x20)-'a' < 26
			if isInName = character != ':'; isInName && !isLetter && character-'0' >= 10 && character != '-' {
				return false
			}
		case character == '\r' && head[index+1] == '\n' && head[index+2] != ':':
			isInName = true
			index++
		case character < ' ' || character > '~':
			return false
		}
	}
	return !isInName
}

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
