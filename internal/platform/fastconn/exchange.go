package fastconn

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	// adoptionRequestCount is the number of consecutive small requests at which a connection is adopted.
	// It keeps a connection with mixed requests from paying for two transfers per request.
	adoptionRequestCount = 8
	// maxAdoptionBodyBytes is the size of the largest body that counts as small.
	maxAdoptionBodyBytes = maxHeadBytes / 2
)

type requestCounterKey struct{}

// AddRequestCounter is the http.Server.ConnContext that AdoptConnections requires.
func AddRequestCounter(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, requestCounterKey{}, new(int))
}

// AdoptConnections returns a handler that passes every request to handler, and adopts the connections that carry a run of
// small requests for paths. On those, the response is buffered whole, and the request's context ends only with
// the server's base context.
func (s *Server) AdoptConnections(handler http.Handler, paths []string) http.Handler {
	if len(paths) == 0 {
		return handler
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if countRequest(r, paths) < adoptionRequestCount {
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
		adopted.exchange = newExchange(handler, paths, first)
		adopted.serve(r.Context())
	})
}

// countRequest returns the number of consecutive small requests on the connection, up to and including r.
func countRequest(r *http.Request, paths []string) int {
	count := r.Context().Value(requestCounterKey{}).(*int)
	isSmall := isSmallRequest(r.Method == http.MethodGet, r.Method == http.MethodPost, r.ContentLength, maxAdoptionBodyBytes)
	if isSmall && r.Header["Expect"] == nil && slices.Contains(paths, r.URL.Path) {
		*count++
	} else {
		*count = 0
	}
	return *count
}

func isSmallRequest(isGet, isPost bool, bodyLength, maxBodyLength int64) bool {
	return isGet && bodyLength == 0 || isPost && bodyLength > 0 && bodyLength <= maxBodyLength
}

// exchange is the current request of a connection that AdoptConnections adopted, and its http.ResponseWriter.
type exchange struct {
	paths   []string
	handler http.Handler
	// request keeps the context, Host and RemoteAddr of the first request. It refers to url and values.
	request *http.Request
	url     url.URL
	values  []string

	connection     *connection
	isSent         bool
	responseHeader http.Header
	status         int
	responseBody   bytes.Buffer
}

func newExchange(handler http.Handler, paths []string, first *http.Request) *exchange {
	return &exchange{paths: paths, handler: handler, request: first, responseHeader: make(http.Header)}
}

func (x *exchange) serve(ctx context.Context, c *connection) {
	x.connection, x.isSent, x.status, c.handlerDeadline = c, false, 0, time.Time{}
	clear(x.responseHeader)
	request := x.request
	if request.Method == http.MethodPost {
		request = request.Clone(ctx) // The handler may change or retain this copy.
	}
	x.handler.ServeHTTP(x, request)
	if !x.isSent {
		x.sendResponse(x.responseBody.Bytes())
	}
}

// consumeRequest consumes the request that has header, unless it needs net/http. It requires the whole body.
func (c *connection) consumeRequest(header *fasthttp.RequestHeader, headLength int) bool {
	x, bodyLength := c.exchange, max(header.ContentLength(), 0)
	if !isSmallRequest(header.IsGet(), header.IsPost(), int64(bodyLength), int64(len(c.unread)-headLength)) {
		return false
	}
	var text strings.Builder
	text.Grow(headLength)
	request := x.request
	request.RequestURI = copyText(&text, header.RequestURI())
	path, query, hasQuery := strings.Cut(request.RequestURI, "?")
	if !slices.Contains(x.paths, path) || strings.Contains(query, " ") || !x.copyHeaders(&text, header) {
		return false
	}
	x.url = url.URL{Path: path, RawQuery: query, ForceQuery: hasQuery && query == ""}
	request.Method, request.URL, request.Body, request.ContentLength = http.MethodGet, &x.url, http.NoBody, int64(bodyLength)
	if bodyLength > 0 {
		// A proxy's transport can read a body after its handler has returned, so requests share no memory.
		request.Method, request.Body = http.MethodPost, io.NopCloser(bytes.NewReader(bytes.Clone(c.unread[headLength:][:bodyLength])))
	}
	c.discardBytes(headLength + bodyLength)
	return true
}

// copyText returns data as a string in the memory of text, so that a head takes one allocation.
func copyText(text *strings.Builder, data []byte) string {
	text.Write(data)
	return text.String()[text.Len()-len(data):]
}

// copyHeaders returns false for a repeated header, for one that net/http interprets, and for another Host.
func (x *exchange) copyHeaders(text *strings.Builder, header *fasthttp.RequestHeader) bool {
	copied := x.request.Header
	clear(copied)
	x.values = x.values[:0]
	for name, value := range header.AllInOrder() {
		if changesProtocol(name, value) || string(name) == "Pragma" {
			return false
		}
		x.values = append(x.values, copyText(text, value))
		copied[copyText(text, name)] = slices.Clip(x.values[len(x.values)-1:])
	}
	host, isUnique := copied["Host"], len(copied) == len(x.values)
	delete(copied, "Host")
	return isUnique && host != nil && host[0] == x.request.Host
}

func (x *exchange) Header() http.Header { return x.responseHeader }

func (x *exchange) WriteHeader(status int) {
	if x.status == 0 && status >= http.StatusOK {
		x.status = status
	}
}

// SetWriteDeadline replaces Config.SendTimeout for one response. http.ResponseController calls it.
func (x *exchange) SetWriteDeadline(deadline time.Time) error {
	x.connection.handlerDeadline = deadline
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
	x.connection.writeResponse(cmp.Or(x.status, http.StatusOK), x.responseHeader, body)
	x.isSent = true
	x.responseBody.Reset()
}
