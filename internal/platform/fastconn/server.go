// Package fastconn serves the reads or the small POST requests on a persistent connection with fasthttp's
// header codec and one write per response, instead of net/http's goroutine handoffs, allocations and two
// writes. See journal/read-http-path.md and journal/host-cost-per-commit.md for the gain.
//
// A connection starts in net/http, and is adopted at its first plain read, or after a run of small POST
// requests. At the first request of any other kind, or one that is malformed or incomplete, it is given
// back with its unread bytes. So net/http still handles every large or chunked body, upgrade and protocol
// error. Each connection has one goroutine.
package fastconn

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// ResponseWriter sends one JSON response.
type ResponseWriter interface {
	// SetHeader copies value, which must be a valid header value.
	SetHeader(name string, value []byte)
	// Send does not retain body. A failure means that the client is gone, so it is not reported.
	Send(status int, body []byte)
}

// Request is a GET request without a body.
type Request struct {
	RawQuery string
	// IsLoopback reports that the client is on this machine.
	IsLoopback bool
	// Client is the result of ratelimit.GetClientKey.
	Client string
	// HeaderValues is parallel to Config.HeaderNames. Repeated headers are joined with commas.
	HeaderValues [MaxHeaderNames]string
}

// MaxHeaderNames is the largest number of request headers that handlers can ask for.
const MaxHeaderNames = 5

// Handler serves a request, and calls Send once.
type Handler func(ctx context.Context, request *Request, response ResponseWriter)

// Config configures a Server.
type Config struct {
	// HeaderNames lists the request headers that handlers use, in canonical form.
	HeaderNames []string
	// SendTimeout bounds the time for which a client can delay a response.
	SendTimeout time.Duration
}

// Server holds the routes and the adopted connections.
type Server struct {
	config Config
	routes map[string]Handler

	mu          sync.Mutex
	connections map[*connection]struct{}
	isDraining  bool
	// drained is closed once the server is draining and has no connection.
	drained chan struct{}
}

// NewServer returns a server without routes.
func NewServer(config Config) *Server {
	return &Server{config: config, routes: make(map[string]Handler), connections: make(map[*connection]struct{}), drained: make(chan struct{})}
}

// AddRoute registers handler for path, before any request is served. The caller must route the GET
// requests for path that net/http receives to the result.
func (s *Server) AddRoute(path string, handler Handler) http.Handler {
	s.routes[path] = handler
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := convertRequest(r, s.config.HeaderNames)
		var adopted *connection
		// A browser stays in net/http, because the router adds its CORS headers, and because it
		// alternates between reads and other requests.
		if r.ContentLength == 0 && r.Header["Origin"] == nil {
			adopted = s.adopt(w, r)
		}
		if adopted == nil {
			handler(r.Context(), &request, standardWriter{w, s.config.SendTimeout})
			return
		}
		defer s.forget(adopted)
		adopted.serve(r.Context(), handler, request)
	})
}

// adopt returns nil if the connection must stay in net/http. The body of r must have been read.
func (s *Server) adopt(w http.ResponseWriter, r *http.Request) *connection {
	if r.Proto != "HTTP/1.1" || r.Close {
		return nil
	}
	s.mu.Lock()
	isDraining := s.isDraining
	s.mu.Unlock()
	if isDraining {
		return nil
	}
	socket, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil
	}
	adopted := newConnection(s, r.Context().Value(http.ServerContextKey).(*http.Server), socket, buffers.Reader)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isDraining {
		adopted.requestClose()
	} else {
		s.connections[adopted] = struct{}{}
	}
	return adopted
}

func (s *Server) forget(adopted *connection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, isTracked := s.connections[adopted]; isTracked {
		delete(s.connections, adopted)
		if s.isDraining && len(s.connections) == 0 {
			close(s.drained)
		}
	}
}

// Drain closes each adopted connection after its current response, and waits for that until ctx
// ends. Later requests are served by net/http. Canceling a request's base context closes its
// connection at once.
func (s *Server) Drain(ctx context.Context) {
	s.mu.Lock()
	if !s.isDraining && len(s.connections) == 0 {
		close(s.drained)
	}
	s.isDraining = true
	for adopted := range s.connections {
		adopted.requestClose()
	}
	s.mu.Unlock()
	select {
	case <-s.drained:
	case <-ctx.Done():
	}
}
