package fastconn

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	// adoptionRequestCount is the number of consecutive small requests at which a connection is adopted.
	// It keeps a connection with mixed requests from paying for two transfers per request.
	adoptionRequestCount = 8
	// firstAdoptionPostCount replaces it for a connection that has carried nothing but small POST requests. Clients open thousands
	// of those when a host is slow, which is when it can least afford net/http.
	firstAdoptionPostCount = 2
	// maxAdoptionBodyBytes is the size of the largest body that counts as small.
	maxAdoptionBodyBytes = maxHeadBytes / 2
)

type requestCounterKey struct{}

// AddRequestCounter is the http.Server.ConnContext that AdoptConnections requires.
func AddRequestCounter(ctx context.Context, conn net.Conn) context.Context {
	_, wasAdopted := conn.(*returnedSocket)
	return context.WithValue(ctx, requestCounterKey{}, &requestCounter{hasOnlyPosts: !wasAdopted})
}

// requestCounter describes the requests of one connection.
type requestCounter struct {
	smallCount   int // Consecutive ones.
	hasOnlyPosts bool
}

// AdoptConnections returns a handler that passes every request to handler, and adopts the connections that carry a run of
// small requests for paths. On those, the response is buffered whole, and the request's context ends only with
// the server's base context.
func (s *Server) AdoptConnections(handler http.Handler, paths []string) http.Handler {
	if len(paths) == 0 {
		return handler
	}
	pathSet := newPathSet(paths)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !countRequest(r, pathSet) {
			handler.ServeHTTP(w, r)
			return
		}
		body, err := xrpc.ReadBody(r, maxAdoptionBodyBytes)
		if err != nil {
			xrpc.WriteError(w, err)
			return
		}
		first := r.Clone(r.Context())
		first.Body = io.NopCloser(bytes.NewReader(body))
		adopted := s.adopt(w, r)
		if adopted == nil {
			handler.ServeHTTP(w, first)
			return
		}
		defer s.forget(adopted)
		adopted.exchange = newExchange(handler, pathSet, first)
		adopted.serve(r.Context())
	})
}

func newPathSet(paths []string) map[string]bool {
	set := make(map[string]bool, len(paths))
	for _, path := range paths {
		set[path] = true
	}
	return set
}

// countRequest reports whether the connection of r should be adopted now.
func countRequest(r *http.Request, paths map[string]bool) (isAdoptionDue bool) {
	counter, isPost := r.Context().Value(requestCounterKey{}).(*requestCounter), r.Method == http.MethodPost
	if !isSmallRequest(r.Method == http.MethodGet, isPost, r.ContentLength, maxAdoptionBodyBytes) || r.Header["Expect"] != nil || !paths[r.URL.Path] {
		*counter = requestCounter{}
		return false
	}
	counter.smallCount, counter.hasOnlyPosts = counter.smallCount+1, counter.hasOnlyPosts && isPost
	return counter.smallCount >= adoptionRequestCount || counter.hasOnlyPosts && counter.smallCount >= firstAdoptionPostCount
}

func isSmallRequest(isGet, isPost bool, bodyLength, maxBodyLength int64) bool {
	return isGet && bodyLength == 0 || isPost && bodyLength > 0 && bodyLength <= maxBodyLength
}

// exchange is the current request of a connection that AdoptConnections adopted, and its http.ResponseWriter.
type exchange struct {
	paths   map[string]bool
	handler http.Handler
	// request keeps the context, Host and RemoteAddr of the first request. It refers to url and scratch.
	request *http.Request
	url     url.URL
	// scratch is nil between requests.
	*scratch

	connection   *connection
	isSent       bool
	status       int
	responseBody bytes.Buffer
	// sendTimeout is zero unless the handler has set a write deadline.
	sendTimeout time.Duration
}

// scratch is pooled, because the memory of one of a thousand connections is in no processor's cache.
type scratch struct {
	requestHeader, responseHeader http.Header
	values                        []string
}

var scratchPool = sync.Pool{New: func() any { return &scratch{requestHeader: make(http.Header), responseHeader: make(http.Header)} }}

func (x *exchange) acquireScratch() {
	if x.scratch == nil {
		x.scratch = scratchPool.Get().(*scratch)
	}
}

func newExchange(handler http.Handler, paths map[string]bool, first *http.Request) *exchange {
	return &exchange{paths: paths, handler: handler, request: first}
}

func (x *exchange) serve(c *connection) {
	x.connection, x.isSent, x.status, x.sendTimeout = c, false, 0, 0
	x.acquireScratch()
	clear(x.responseHeader)
	x.handler.ServeHTTP(x, x.request)
	if !x.isSent {
		x.sendResponse(x.responseBody.Bytes())
	}
	scratchPool.Put(x.scratch)
	x.scratch, x.request.Header = nil, nil
}

// GetSocket returns the adopted connection of w, or nil. A value of the request's context would take a cache miss for each parent.
func GetSocket(w http.ResponseWriter) net.Conn {
	if x, isAdopted := w.(*exchange); isAdopted {
		return x.connection.socket
	}
	return nil
}

func (x *exchange) Header() http.Header { return x.responseHeader }

func (x *exchange) WriteHeader(status int) {
	if x.status == 0 && status >= http.StatusOK {
		x.status = status
	}
}

// GetStatus returns the status that the handler has set, or 0.
func (x *exchange) GetStatus() int { return x.status }

// SetWriteDeadline replaces Config.SendTimeout for one response. http.ResponseController calls it.
func (x *exchange) SetWriteDeadline(deadline time.Time) error {
	if x.sendTimeout = 0; !deadline.IsZero() {
		x.sendTimeout = max(time.Until(deadline), 1)
	}
	return nil
}

// Write sends a body that has the declared Content-Length at once, so that no buffer outlives the handler's own.
func (x *exchange) Write(data []byte) (int, error) {
	if x.isSent {
		return 0, http.ErrContentLength
	}
	x.WriteHeader(http.StatusOK)
	if length := x.responseHeader["Content-Length"]; len(length) == 1 && x.responseBody.Len() == 0 && length[0] == strconv.Itoa(len(data)) {
		x.sendResponse(data)
		return len(data), nil
	}
	return x.responseBody.Write(data)
}

func (x *exchange) sendResponse(body []byte) {
	x.connection.writeResponse(cmp.Or(x.status, http.StatusOK), x.responseHeader, nil, body, x.sendTimeout)
	x.isSent = true
	x.responseBody.Reset()
}
