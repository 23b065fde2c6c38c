package fastconn

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// maxHeadBytes is the size of the largest request that is served here, with its body.
	maxHeadBytes = 4096
	// maxCopiedBodyBytes is the size of the largest body that is sent in one write with its head.
	maxCopiedBodyBytes = 256 << 10
	// deadlineSlack is how much a deadline may fall short, which spares most requests a timer update.
	deadlineSlack = time.Second
)

// codec holds the buffers that a connection needs only while it parses or writes.
type codec struct {
	head     bytes.Reader
	buffered *bufio.Reader
	request  fasthttp.RequestHeader
	response fasthttp.ResponseHeader
	output   []byte
}

var codecPool = sync.Pool{New: func() any { return &codec{buffered: bufio.NewReaderSize(nil, maxHeadBytes)} }}

// connection is an adopted connection.
type connection struct {
	server *Server
	owner  *http.Server
	socket net.Conn
	// unread holds the received bytes of the next requests.
	unread []byte
	// handlerDeadline is zero unless the handler of the current request has set a write deadline.
	handlerDeadline             time.Time
	readDeadline, writeDeadline time.Time // As set on the socket.
	mustClose                   atomic.Bool
	exchange                    *exchange
}

func newConnection(server *Server, owner *http.Server, socket net.Conn, buffered *bufio.Reader) *connection {
	received, _ := buffered.Peek(buffered.Buffered()) // It cannot fail for buffered bytes.
	c := &connection{server: server, owner: owner, socket: socket, unread: append(make([]byte, 0, maxHeadBytes), received...)}
	if returned, isReturned := socket.(*returnedSocket); isReturned {
		c.socket, c.unread = returned.Conn, append(c.unread, returned.unread...)
	}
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
		c.exchange.serve(ctx, c)
		if c.mustClose.Load() || !c.receiveBytes() {
			return
		}
	}
	_ = c.socket.SetDeadline(time.Time{})
	isReturned = returnSocket(c.owner, &returnedSocket{Conn: c.socket, unread: c.unread})
}

// receiveBytes returns false if the connection ends before any byte of another request.
func (c *connection) receiveBytes() bool {
	if len(c.unread) > 0 {
		return true
	}
	byteCount, err := c.socket.Read(c.unread[:maxHeadBytes])
	c.unread = c.unread[:byteCount]
	return err == nil
}

// parseRequest consumes the next request, or returns false to leave it to net/http. A
// head that has not arrived whole is left too, so that net/http's limits on size and time apply.
func (c *connection) parseRequest() bool {
	const terminator = "\r\n\r\n"
	headLength := bytes.Index(c.unread, []byte(terminator)) + len(terminator)
	if headLength < len(terminator) || headLength > maxHeadBytes || !isPlainHead(c.unread[:headLength]) {
		return false
	}
	codec := codecPool.Get().(*codec)
	defer codecPool.Put(codec)
	codec.head.Reset(c.unread[:headLength])
	codec.buffered.Reset(&codec.head)
	header := &codec.request
	if header.Read(codec.buffered) != nil || !header.IsHTTP11() || header.ConnectionClose() || len(header.Host()) == 0 {
		return false
	}
	return c.consumeRequest(header, headLength)
}

func (c *connection) discardBytes(byteCount int) {
	c.unread = c.unread[:copy(c.unread, c.unread[byteCount:])]
}

// isPlainHead reports whether a head is printable ASCII in lines that end with CRLF, and whether
// each line after the first starts with a name of letters, digits and hyphens, and a colon. Parsers
// disagree about anything else, and such disagreement is how requests are smuggled past a proxy.
func isPlainHead(head []byte) bool {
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

// changesProtocol reports whether a header changes the framing of the request, or the state of the connection.
func changesProtocol(name, value []byte) bool {
	switch string(name) {
	case "Transfer-Encoding", "Trailer", "Expect", "Upgrade":
		return true
	case "Connection":
		return !bytes.EqualFold(value, []byte("keep-alive"))
	}
	return false
}

func (c *connection) writeResponse(status int, header http.Header, body []byte) {
	c.extendDeadlines()
	codec := codecPool.Get().(*codec)
	defer codecPool.Put(codec)
	response := &codec.response
	response.Reset()
	response.DisableNormalizing()
	for name, values := range header {
		for _, value := range values {
			response.Add(name, value)
		}
	}
	response.SetStatusCode(status)
	response.SetContentLength(len(body))
	if response.ConnectionClose() || c.mustClose.Load() {
		response.SetConnectionClose()
		c.mustClose.Store(true)
	}
	copiedLength := min(len(body), maxCopiedBodyBytes)
	codec.output = append(response.AppendBytes(codec.output[:0]), body[:copiedLength]...)
	_, err := c.socket.Write(codec.output)
	if err == nil && copiedLength < len(body) {
		_, err = c.socket.Write(body[copiedLength:])
	}
	if err != nil {
		c.mustClose.Store(true)
	}
}

// extendDeadlines can overwrite the deadline of requestClose, but serve checks mustClose afterwards.
func (c *connection) extendDeadlines() {
	now := time.Now()
	// Setting a deadline fails only if the socket is closed, and then so does the write.
	if deadline := cmp.Or(c.handlerDeadline, now.Add(c.server.config.SendTimeout)); deadline.Sub(c.writeDeadline).Abs() > deadlineSlack {
		c.writeDeadline = deadline
		_ = c.socket.SetWriteDeadline(deadline)
	}
	if deadline := now.Add(c.owner.IdleTimeout); c.owner.IdleTimeout > 0 && deadline.Sub(c.readDeadline) > deadlineSlack {
		c.readDeadline = deadline
		_ = c.socket.SetReadDeadline(deadline)
	}
}
