package rawhttp

import (
	"bytes"
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxRequestBytes is the size of the largest request, head and body together, that the loop serves.
	maxRequestBytes = 4096
	// adoptionRequestCount keeps a connection with mixed requests from paying for two transfers per request.
	adoptionRequestCount = 8
	// deadlineSlack is how much a deadline may fall short, which spares most requests a timer update.
	deadlineSlack = time.Second
	// sendTimeout bounds the time for which a client that does not read can hold a response.
	sendTimeout = time.Minute
)

// PostServer is an http.Handler that serves a run of small POST requests on one connection without net/http's goroutine
// per request, timers and header copies. See journal/host-cost-per-commit.md for the gain. Its http.Server must have
// AddRequestCounter as ConnContext.
type PostServer struct {
	handler        http.Handler
	isEligiblePath func(path string) bool
	draining       context.Context // Canceled by Drain.
	startDraining  context.CancelFunc
	connections    *semaphore.Weighted // Each adopted connection holds one unit.
}

// NewPostServer returns a server of all the requests of handler. It buffers the responses of the eligible paths.
func NewPostServer(handler http.Handler, isEligiblePath func(path string) bool) *PostServer {
	s := &PostServer{handler: handler, isEligiblePath: isEligiblePath, connections: semaphore.NewWeighted(math.MaxInt64)}
	s.draining, s.startDraining = context.WithCancel(context.Background())
	return s
}

type counterKey struct{}

// AddRequestCounter is an http.Server.ConnContext.
func AddRequestCounter(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, counterKey{}, new(int))
}

// Drain waits until ctx ends, or every connection has been returned to net/http after its current request.
func (s *PostServer) Drain(ctx context.Context) {
	s.startDraining()
	_ = s.connections.Acquire(ctx, math.MaxInt64) // The end of the base context closes the remaining connections.
}

func (s *PostServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !s.countRequest(r) || s.draining.Err() != nil || !s.connections.TryAcquire(1) {
		s.handler.ServeHTTP(w, r)
		return
	}
	defer s.connections.Release(1)
	socket, unread, err := TakeSocket(w, maxRequestBytes)
	if err != nil {
		s.handler.ServeHTTP(w, r)
		return
	}
	// The request is encoded again, so that one code path reads and checks every body.
	var head bytes.Buffer
	head.WriteString("POST " + r.RequestURI + " HTTP/1.1\r\nHost: " + r.Host + "\r\n")
	_ = r.Header.Write(&head) // A bytes.Buffer does not fail.
	head.WriteString("\r\n")
	c := &connection{server: s, socket: socket, first: r, header: make(http.Header), response: bufferedResponse{header: make(http.Header)}}
	c.unread = append(append(make([]byte, 0, maxRequestBytes), head.Bytes()...), unread...)
	c.owner = r.Context().Value(http.ServerContextKey).(*http.Server)
	c.serve(r.Context())
}

// countRequest reports whether r ends a long enough run of eligible requests on its connection.
func (s *PostServer) countRequest(r *http.Request) bool {
	count := r.Context().Value(counterKey{}).(*int)
	if r.Method != http.MethodPost || r.Proto != "HTTP/1.1" || r.Close || r.Header["Expect"] != nil ||
		r.ContentLength <= 0 || r.ContentLength > maxRequestBytes/2 || !s.isEligiblePath(r.RequestURI) {
		*count = 0
		return false
	}
	*count++
	return *count >= adoptionRequestCount
}

// connection is an adopted connection.
type connection struct {
	server *PostServer
	owner  *http.Server
	socket net.Conn
	first  *http.Request // The request at which it was adopted, whose context and Host the later ones share.
	unread []byte        // The received bytes of the next requests.

	header      http.Header
	response    bufferedResponse
	deadlinesAt time.Time // When the deadlines were last set.
}

func (c *connection) serve(ctx context.Context) {
	isReturned := false
	closeSocket := func() { _ = c.socket.Close() }
	cancelClose := context.AfterFunc(ctx, closeSocket)
	defer func() {
		if cancelClose(); !isReturned {
			closeSocket()
		}
	}()
	interrupted := make(chan struct{})
	cancelInterrupt := context.AfterFunc(c.server.draining, func() {
		_ = c.socket.SetReadDeadline(time.Now()) // It fails only if the socket is closed.
		close(interrupted)
	})
	isOpen := c.serveRequests()
	if !cancelInterrupt() {
		<-interrupted // The deadline must not reach net/http.
	}
	isReturned = isOpen && ReturnSocket(c.owner, c.socket, c.unread)
}

// serveRequests returns false if the connection must be closed, and true if net/http must continue with it.
func (c *connection) serveRequests() bool {
	// Extending the deadlines can overwrite that of Drain, so it comes before the check.
	for c.extendDeadlines(); c.server.draining.Err() == nil; {
		if len(c.unread) == 0 {
			byteCount, err := c.socket.Read(c.unread[:maxRequestBytes])
			if c.unread = c.unread[:byteCount]; err != nil {
				return c.server.draining.Err() != nil
			}
		}
		request := c.parseRequest()
		if request == nil {
			break
		}
		c.server.handler.ServeHTTP(&c.response, request)
		if !c.sendResponse() {
			return false
		}
	}
	return true
}

func (c *connection) extendDeadlines() {
	if now := time.Now(); now.Sub(c.deadlinesAt) > deadlineSlack {
		c.deadlinesAt = now
		// These fail only if the socket is closed, and then so does the next operation.
		_ = c.socket.SetWriteDeadline(now.Add(sendTimeout))
		if c.owner.IdleTimeout > 0 {
			_ = c.socket.SetReadDeadline(now.Add(c.owner.IdleTimeout))
		}
	}
}

// parseRequest consumes the next request, or returns nil to leave it to net/http. One that has not arrived whole is left
// too, so that net/http's limits on size and time apply.
func (c *connection) parseRequest() *http.Request {
	const terminator = "\r\n\r\n"
	headLength := bytes.Index(c.unread, []byte(terminator)) + len(terminator)
	if headLength < len(terminator) || !IsPlainHead(c.unread[:headLength]) {
		return nil
	}
	text := string(c.unread) // The handler may retain parts of it.
	requestLine, fields, _ := strings.Cut(text[:headLength-len(terminator)], "\r\n")
	target, isPost := strings.CutPrefix(requestLine, "POST ")
	path, isHTTP11 := strings.CutSuffix(target, " HTTP/1.1")
	if !isPost || !isHTTP11 || !c.server.isEligiblePath(path) || !c.parseFields(fields) {
		return nil
	}
	bodyLength, err := strconv.ParseUint(c.header.Get("Content-Length"), 10, 16)
	end := headLength + int(bodyLength)
	if err != nil || end > len(text) {
		return nil
	}
	c.unread = c.unread[:copy(c.unread, c.unread[end:])]
	request := c.first.WithContext(c.first.Context())
	request.URL, request.RequestURI, request.Header = &url.URL{Path: path}, path, c.header
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader(text[headLength:end])), int64(bodyLength)
	return request
}

// parseFields fills header. It returns false for a repeated field, and for one that net/http interprets.
func (c *connection) parseFields(fields string) bool {
	clear(c.header)
	values := make([]string, 0, strings.Count(fields, "\r\n")+1)
	for field := range strings.SplitSeq(fields, "\r\n") {
		name, value, _ := strings.Cut(field, ":")
		name, value = textproto.CanonicalMIMEHeaderKey(name), strings.Trim(value, " ")
		switch name {
		case "Transfer-Encoding", "Expect", "Upgrade", "Trailer", "Pragma":
			return false
		case "Connection":
			if !strings.EqualFold(value, "keep-alive") {
				return false
			}
		}
		if c.header[name] != nil {
			return false
		}
		values = append(values, value)
		c.header[name] = values[len(values)-1 : len(values) : len(values)]
	}
	host := c.header["Host"]
	delete(c.header, "Host")
	return host != nil && host[0] == c.first.Host
}

// sendResponse returns false if the connection must be closed.
func (c *connection) sendResponse() bool {
	c.extendDeadlines()
	mustClose := c.response.header.Get("Connection") == "close"
	_, err := c.socket.Write(c.response.encode())
	c.response.reset()
	return err == nil && !mustClose
}
