package monitor

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
)

// Server serves a Dashboard on loopback.
type Server struct {
	*Dashboard
	URL         string
	server      *http.Server
	stopPolling context.CancelFunc
	tasks       sync.WaitGroup
}

// StartServer serves the dashboard of nodes until Close. Port 0 selects a free port. Unless pollsUnwatched is set, it
// reads the nodes only for a request of the page, whose log then lacks the events in between.
func StartServer(port int, nodes []cluster.Node, pollsUnwatched bool) (*Server, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
	if err != nil {
		return nil, fmt.Errorf("the dashboard's port: %w", err)
	}
	s := &Server{
		Dashboard: NewDashboard(NewPoller(netclient.NewUnguarded().DirectHTTP(), nodes)),
		URL:       fmt.Sprintf("http://localhost:%d", listener.Addr().(*net.TCPAddr).Port),
	}
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", s.Dashboard)
	mux.Handle("GET /dashboard.js", http.FileServerFS(dashboardFiles))
	s.server = &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	var ctx context.Context
	ctx, s.stopPolling = context.WithCancel(context.Background())
	if pollsUnwatched {
		s.tasks.Go(func() { s.pollNodes(ctx) })
	}
	s.tasks.Go(func() { _ = s.server.Serve(listener) }) // It returns only after Close.
	return s, nil
}

// Close stops the server.
func (s *Server) Close() {
	_ = s.server.Close()
	s.stopPolling()
	s.tasks.Wait()
}
