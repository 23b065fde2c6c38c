package daemon

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/pipetest"
)

func TestBufferBytesLimitAcceptedConnections(t *testing.T) {
	for _, test := range []struct {
		fileLimit                      uint64
		bufferBytes                    int64
		expectedAccepted, expectedOpen int
	}{
		{1 << 20, DefaultBufferBytes, 16384, 7 << 17},
		{1 << 20, 4 * DefaultBufferBytes, 65536, 7 << 17},
		{1 << 20, MinBufferBytes, 4096, 7 << 17},
		{1024, DefaultBufferBytes, 768, 896},
	} {
		limits := computeSocketLimits(test.fileLimit, test.bufferBytes)
		if cap(limits.clients) != test.expectedAccepted || cap(limits.all) != test.expectedOpen {
			t.Errorf("%d connections are accepted and %d open, expected %+v", cap(limits.clients), cap(limits.all), test)
		}
	}
}

func TestIdleConnectionsOfAFullNodeMakeRoom(t *testing.T) {
	new(fasthttp.ResponseHeader).Header() // Its goroutine for the Date header must not start in a bubble.
	// A connection is unused, in net/http, or adopted by fastconn.
	for _, requestCount := range []int{0, 1, 10} {
		synctest.Test(t, func(t *testing.T) {
			const maxConnections, maxDelay = 32, 3 * idleScanInterval
			logger := slog.New(slog.DiscardHandler)
			node, listener := &Node{Logger: logger, Router: xrpc.NewRouter(logger)}, pipetest.NewListener()
			node.Router.FrequentQuery("test.example.read", func(_ http.ResponseWriter, r *http.Request) error {
				if r.URL.RawQuery == "slow" {
					time.Sleep(2 * maxDelay)
				}
				return nil
			})
			startServer(t, node, listener, maxConnections)
			sendRead := func(conn net.Conn, query string) {
				_, _ = io.WriteString(conn, "GET /xrpc/test.example.read?"+query+" HTTP/1.1\r\nHost: node.test\r\n\r\n")
				if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
					t.Errorf("the %s read failed: %v", query, err)
				}
			}
			slowDone := make(chan struct{})
			for index := range maxConnections {
				conn := listener.Dial()
				defer conn.Close()
				if index == 0 {
					go func() {
						defer close(slowDone)
						sendRead(conn, "slow")
					}()
				} else if index < maxConnections*3/4 { // Later ones would be closed after a response.
					for range requestCount {
						sendRead(conn, "earlier")
					}
				}
			}

			start := time.Now()
			for range maxConnections / 2 {
				conn := listener.Dial()
				defer conn.Close()
				sendRead(conn, "new")
			}
			if delay := time.Since(start); delay > maxDelay {
				t.Errorf("after %d requests per connection, new ones waited %v, expected at most %v", requestCount, delay, maxDelay)
			}
			<-slowDone
		})
	}
}

func TestStalledConnectionsAreClosedBeforeTheNodeIsFull(t *testing.T) {
	const incompleteWrite = "POST /xrpc/test.example.write HTTP/1.1\r\nHost: node.test\r\nContent-Length: 5\r\n\r\n"
	for _, input := range []string{"", incompleteWrite} {
		synctest.Test(t, func(t *testing.T) {
			const maxConnections = 64
			logger := slog.New(slog.DiscardHandler)
			node, listener := &Node{Logger: logger, Router: xrpc.NewRouter(logger)}, pipetest.NewListener()
			node.Router.Procedure("test.example.write", func(_ http.ResponseWriter, r *http.Request) error {
				_, err := xrpc.ReadBody(r, 1024)
				return err
			})
			startServer(t, node, listener, maxConnections)
			var openCount atomic.Int64
			for range maxConnections * 7 / 8 {
				conn := listener.Dial()
				defer conn.Close()
				openCount.Add(1)
				go func() {
					defer openCount.Add(-1)
					_, _ = io.WriteString(conn, input)
					_, _ = io.Copy(io.Discard, conn)
				}()
				synctest.Wait()
			}
			time.Sleep(3 * idleScanInterval)
			if count := openCount.Load(); count > maxConnections/2 {
				t.Errorf("%d of %d connections are open after the input %q, expected at most half", count, maxConnections, input)
			}
		})
	}
}
