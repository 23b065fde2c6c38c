package daemon

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const bulkTestConnections = 64

// bulkServer has the deferrable procedure test.example.delete, which blocks the session "purge" until release is closed.
type bulkServer struct {
	*testing.T
	node     *Node
	listener net.Listener
	release  chan struct{}
}

func newBulkServer(t *testing.T, maxUnservedCount int) *bulkServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	logger := slog.New(slog.DiscardHandler)
	node := &Node{Logger: logger, Router: xrpc.NewRouter(logger), Metrics: prometheus.NewRegistry(), sockets: newSocketLimits(bulkTestConnections)}
	node.sockets.maxUnservedCount, node.sockets.all = maxUnservedCount, make(chan struct{}, 16*bulkTestConnections)
	s := &bulkServer{T: t, node: node, listener: listener, release: make(chan struct{})}
	node.Router.Procedure("test.example.create", func(http.ResponseWriter, *http.Request) error { return nil })
	node.Router.Procedure("test.example.delete", node.DeferConnections("test.example.delete", func(_ http.ResponseWriter, r *http.Request) error {
		if r.Header.Get("Authorization") == "purge" {
			select {
			case <-s.release:
			case <-r.Context().Done():
			}
		}
		return nil
	}))
	node.sockets.bulk.findSessionCount(&http.Request{Header: http.Header{"Authorization": {"purge"}}}).Add(minBulkRequests)
	return s
}

func (s *bulkServer) start() *countingListener {
	var server sync.WaitGroup
	s.Cleanup(server.Wait)
	listener := newCountingListener(s.listener, new(trafficCounters), s.node.sockets)
	server.Go(func() { _ = serve(s.Context(), s.node, idleService{}, listener, make(chan struct{}), 0) })
	return listener
}

func (s *bulkServer) sendRequest(method, session string) net.Conn {
	conn, err := net.Dial("tcp", s.listener.Addr().String())
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	_, _ = io.WriteString(conn, "POST /xrpc/test.example."+method+" HTTP/1.1\r\nHost: node.test\r\nauthorization: "+session+"\r\n\r\n")
	return conn
}

// readResponse reports whether the response closes the connection.
func (s *bulkServer) readResponse(conn net.Conn) (isClosed bool) {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil || response.StatusCode != http.StatusOK {
		s.Errorf("response %v, error %v; expected status 200", response, err)
		return false
	}
	return response.Close
}

func (s *bulkServer) waitUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestNewConnectionsOvertakeThoseOfBulkRequests(t *testing.T) {
	s := newBulkServer(t, 4*bulkTestConnections)
	var purge []net.Conn
	for range 120 { // Some kernels queue only 128.
		purge = append(purge, s.sendRequest("delete", "purge"))
	}
	listener := s.start()
	s.waitUntil("the purge's excess is deferred", func() bool { return int(s.node.sockets.bulk.deferredCount.Load()) >= len(purge)-bulkTestConnections })
	if !listener.hasUnreadRequest() {
		t.Error("a shutdown would not wait for the deferred connections")
	}
	for _, method := range []string{"create", "delete"} {
		s.readResponse(s.sendRequest(method, ""))
	}
	close(s.release)
	var clients sync.WaitGroup
	for _, conn := range purge {
		clients.Go(func() {
			s.readResponse(conn)
			_ = conn.Close()
		})
	}
	clients.Wait()
}

func TestOnlyBulkRequestsLoseTheirConnectionsAtTheLimit(t *testing.T) {
	s := newBulkServer(t, 0)
	listener := s.start()
	var purge []net.Conn
	for count := 1; count <= bulkTestConnections-2; count++ {
		purge = append(purge, s.sendRequest("delete", "purge"))
		s.waitUntil("the request runs", func() bool { return countRunningRequests(listener) == count })
	}
	s.waitUntil("the requests are counted", func() bool { return s.node.sockets.bulk.runningCount.Load() >= bulkTestConnections/2 })
	if !s.node.LacksConnections() || s.readResponse(s.sendRequest("create", "")) {
		t.Errorf("an ordinary connection was closed, or LacksConnections=%t", s.node.LacksConnections())
	}
	close(s.release)
	closedCount := 0
	for _, conn := range purge {
		if s.readResponse(conn) {
			closedCount++
		}
	}
	if closedCount > len(purge)/bulkResponsesPerClose {
		t.Errorf("%d of %d bulk connections were closed, expected at most one of %d", closedCount, len(purge), bulkResponsesPerClose)
	}
}

func TestDeferredConnectionIsServedWhileOtherClientsHoldTheRoom(t *testing.T) {
	s := newBulkServer(t, bulkTestConnections)
	close(s.release)
	for s.node.sockets.hasRoomForBulk() {
		s.node.sockets.clients <- struct{}{} // Stands for a connection that is never idle.
	}
	s.start()
	for range 3 {
		conn := s.sendRequest("delete", "purge")
		s.readResponse(conn)
		_ = conn.Close()
	}
}

func countRunningRequests(listener *countingListener) (count int) {
	for key := range listener.idle.connections.Range {
		count += int(key.(*countingConn).activity.runningCount.Load())
	}
	return count
}
