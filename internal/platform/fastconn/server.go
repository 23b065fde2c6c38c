// Package fastconn serves the small requests on a persistent connection with one pass over the head
// and one write per response, instead of net/http's goroutine handoffs and allocations. See
// journal/decisions/response-compression.md and journal/decisions/host-cost-per-commit.md for the gain.
//
// A connection starts in net/http, and is adopted after a run of small requests. At the first request
// of any other kind, or one that is malformed or incomplete, it is given back with its unread bytes. So
// net/http still handles every large or chunked body, upgrade and protocol error. Each connection has one goroutine.
package fastconn

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// Config configures a Server.
type Config struct {
	// SendTimeout bounds the time for which a client can delay a response.
	SendTimeout time.Duration
}

// Server holds the adopted connections.
type Server struct {
	config Config

	mu          sync.Mutex
	connections map[*connection]struct{}
	isDraining  bool
	// drained is closed once the server is draining and has no connection.
	drained chan struct{}
}

// NewServer returns a server without routes.
func NewServer(config Config) *Server {
	return &Server{config: config, connections: make(map[*connection]struct{}), drained: make(chan struct{})}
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
