package fastconn

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"
)

// maxHeadBytes is the size of the largest request that is served here, with its body.
const maxHeadBytes = 4096

// connection is an adopted connection.
type connection struct {
	server *Server
	owner  *http.Server
	socket net.Conn
	raw    syscall.RawConn // Nil unless socket is a countingSocket.
	// unread holds the received bytes of the next requests.
	unread                      []byte
	readDeadline, writeDeadline time.Time // As set on the socket.
	dateSecond                  int64
	dateField                   Fields
	mustClose                   atomic.Bool
	exchange                    *exchange
}

func newConnection(server *Server, owner *http.Server, socket net.Conn, buffered *bufio.Reader) *connection {
	received, _ := buffered.Peek(buffered.Buffered()) // It cannot fail for buffered bytes.
	c := &connection{server: server, owner: owner, socket: socket, unread: append(make([]byte, 0, maxHeadBytes), received...)}
	if returned, isReturned := socket.(*returnedSocket); isReturned {
		c.socket, c.unread = returned.Conn, append(c.unread, returned.unread...)
	}
	c.raw = openRawSocket(c.socket)
	return c
}

// requestClose makes the connection close after the current response. Any goroutine may call it.
func (c *connection) requestClose() {
	c.mustClose.Store(true)
	_ = c.socket.SetReadDeadline(time.Now()) // It fails only if the socket is closed.
}

// serve answers the first request, which net/http has read, and then the following ones.
func (c *connection) serve(ctx context.Context) {
	isReturned := false
	closeSocket := func() { _ = c.socket.Close() }
	cancelClose := context.AfterFunc(ctx, closeSocket)
	defer func() {
		if cancelClose(); !isReturned {
			closeSocket()
		}
	}()
	for isParsed := true; isParsed; isParsed = c.parseRequest() {
		c.exchange.serve(c)
		if c.mustClose.Load() || !c.receiveBytes() {
			return
		}
	}
	_ = c.socket.SetDeadline(time.Time{})
	isReturned = returnSocket(c.owner, &returnedSocket{Conn: c.socket, unread: c.unread})
}

// receiveBytes returns false if the connection ends before any byte of a request that is left to the caller.
func (c *connection) receiveBytes() bool {
	for c.raw != nil && len(c.unread) == 0 {
		if !c.serveSingleRequests() {
			return false
		}
	}
	if len(c.unread) > 0 {
		return true
	}
	byteCount, err := c.socket.Read(c.unread[:maxHeadBytes])
	c.unread = c.unread[:byteCount]
	return err == nil
}
