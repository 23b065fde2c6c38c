package daemon

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/pipetest"
)

// startServer serves node until the test ends, and then waits for the shutdown.
func startServer(t *testing.T, node *Node, listener net.Listener, maxConnections int) {
	node.Metrics = prometheus.NewRegistry()
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	limited := newCountingListener(listener, new(trafficCounters), newSocketLimits(maxConnections))
	server.Go(func() { _ = serve(t.Context(), node, idleService{}, limited, make(chan struct{}), 0) })
}

// dialWriteServer connects to a new server whose procedure test.example.write reads a body of up to 1024 bytes.
func dialWriteServer(t *testing.T) net.Conn {
	logger := slog.New(slog.DiscardHandler)
	node, listener := &Node{Logger: logger, Router: xrpc.NewRouter(logger)}, pipetest.NewListener()
	node.Router.Procedure("test.example.write", func(_ http.ResponseWriter, r *http.Request) error {
		_, err := xrpc.ReadBody(r, 1024)
		return err
	})
	startServer(t, node, listener, 100)
	return listener.Dial()
}

func TestConnectionsAboveTheLimitWaitUntilResponsesAreSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxConnections, clientCount = 32, 33
		logger := slog.New(slog.DiscardHandler)
		node, listener := &Node{Logger: logger, Router: xrpc.NewRouter(logger)}, pipetest.NewListener()
		var requestCount atomic.Int64
		released := make(chan struct{})
		node.Router.Query("test.example.read", func(http.ResponseWriter, *http.Request) error {
			requestCount.Add(1)
			<-released
			return nil
		})
		startServer(t, node, listener, maxConnections)
		for range clientCount {
			go func() {
				conn := listener.Dial()
				_, _ = io.WriteString(conn, "GET /xrpc/test.example.read HTTP/1.1\r\nHost: node.test\r\n\r\n")
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
		synctest.Wait()
		heldCount := requestCount.Load()
		close(released)
		if synctest.Wait(); heldCount != maxConnections || requestCount.Load() != clientCount {
			t.Errorf("%d requests at once and %d in all, expected %d and %d", heldCount, requestCount.Load(), maxConnections, clientCount)
		}
	})
}
