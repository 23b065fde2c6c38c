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

	"github.com/valyala/fasthttp"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	// adoptionPostCount is the number of consecutive small POST requests at which a connection is adopted.
	// It keeps a connection with mixed requests from paying for two transfers per request.
	adoptionPostCount = 8
	// maxAdoptionBodyBytes is the size of the largest body that counts as small.
	maxAdoptionBodyBytes = maxHeadBytes / 2
)

type postCounterKey struct{}

// AddPostCounter is the http.Server.ConnContext that AdoptPosts requires.
func AddPostCounter(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, postCounterKey{}, new(int))
}

// AdoptPosts returns a handler that passes every request to handler, and adopts the connections that carry a run of
// small POST requests for paths. On those, the response is buffered whole, and the request's context ends only with
// the server's base context.
func (s *Server) AdoptPosts(handler http.Handler, paths []string) http.Handler {
	if len(paths) == 0 {
		return handler
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if countPost(r, paths) < adoptionPostCount {
			handler.ServeHTTP(w, r)
			return
		}
		body, err := xrpc.ReadBody(r, maxAdoptionBodyBytes)
		if err != nil {
			xrpc.WriteError(w, err)
			return
		}
		first := r.WithContext(r.Context())
		first.Body = io.NopCloser(bytes.NewReader(body))
		adopted := s.adopt(w, r)
		if adopted == nil {
			handler.ServeHTTP(w, first)
			return
		}
		defer s.forget(adopted)
		adopted.post = newPostExchange(handler, paths, first)
		adopted.serve(r.Context())
	})
}

// countPost returns the number of consecutive small POST requests on the connection, up to and including r.
func countPost(r *http.Request, paths []string) int {
	count := r.Context().Value(postCounterKey{}).(*int)
	isSmall := r.ContentLength > 0 && r.ContentLength <= maxAdoptionBodyBytes
	if isSmall && r.Method == http.MethodPost && r.Header["Expect"] == nil && slices.Contains(paths, r.RequestURI) {
		*count++
	} else {
		*count = 0
	}
	return *count
}

// postExchange is the current request of a connection that AdoptPosts adopted, and its http.ResponseWriter.
type postExchange struct {
	paths   []string
	handler http.Handler
	// request keeps the context, Host and RemoteAddr of the first request.
	request *http.Request

	responseHeader http.Header
	status         int
	responseBody   bytes.Buffer
}

func newPostExchange(handler http.Handler, paths []string, first *http.Request) *postExchange {
	return &postExchange{paths: paths, handler: handler, request: first, responseHeader: make(http.Header)}
}

func (x *postExchange) serve(ctx context.Context, c *connection) {
	x.handler.ServeHTTP(x, x.request.WithContext(ctx)) // The handler may change or retain this copy.
	x.sendResponse(c)
}

// parsePost consumes the request that has header, unless it needs net/http. It requires the whole body.
func (c *connection) parsePost(header *fasthttp.RequestHeader, headLength int) bool {
	x, bodyLength := c.post, header.ContentLength()
	pathIndex := slices.Index(x.paths, string(header.RequestURI()))
	if pathIndex < 0 || !header.IsPost() || bodyLength <= 0 || bodyLength > len(c.unread)-headLength || !x.copyHeaders(header) {
		return false
	}
	path := x.paths[pathIndex]
	// A proxy's transport can read a body after its handler has returned, so requests share no memory.
	body := bytes.NewReader(bytes.Clone(c.unread[headLength:][:bodyLength]))
	x.request.URL, x.request.RequestURI = &url.URL{Path: path}, path
	x.request.Body, x.request.ContentLength = io.NopCloser(body), int64(bodyLength)
	c.discardBytes(headLength + bodyLength)
	return true
}

// copyHeaders returns false for a repeated header, for one that net/http interprets, and for another Host.
func (x *postExchange) copyHeaders(header *fasthttp.RequestHeader) bool {
	const typicalHeaderCount = 8
	copied, values := make(http.Header), make([]string, 0, typicalHeaderCount)
	for name, value := range header.AllInOrder() {
		if changesProtocol(name, value) || string(name) == "Pragma" || copied[string(name)] != nil {
			return false
		}
		values = append(values, string(value))
		copied[string(name)] = slices.Clip(values[len(values)-1:])
	}
	host := copied["Host"]
	delete(copied, "Host")
	x.request.Header = copied
	return host != nil && host[0] == x.request.Host
}

func (x *postExchange) Header() http.Header { return x.responseHeader }

func (x *postExchange) WriteHeader(status int) {
	if x.status == 0 && status >= http.StatusOK {
		x.status = status
	}
}

func (x *postExchange) Write(data []byte) (int, error) {
	x.WriteHeader(http.StatusOK)
	return x.responseBody.Write(data)
}

func (x *postExchange) sendResponse(c *connection) {
	for name, values := range x.responseHeader {
		for _, value := range values {
			c.response.Add(name, value)
		}
	}
	if c.response.ConnectionClose() {
		c.mustClose.Store(true)
	}
	c.writeResponse(cmp.Or(x.status, http.StatusOK), x.responseBody.Bytes())
	clear(x.responseHeader)
	x.status = 0
	x.responseBody.Reset()
}
