package daemon

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/fastconn"
)

const (
	// drainTimeout allows several elections, and as long again for the requests in progress.
	drainTimeout    = 10 * time.Second
	shutdownTimeout = 5 * time.Second
	// maxDiscardedBodyBytes is the limit that net/http applies to a connection that stays open.
	maxDiscardedBodyBytes = 256 << 10
	// firstRequestTimeout is how long shutdown waits for a new connection's first request.
	firstRequestTimeout = 500 * time.Millisecond
	// maxShutdownQuarters limits the wait for unread requests, in quarters of the shutdown delay.
	maxShutdownQuarters = 20
	// sendTimeout is how long a client that does not read can delay a response.
	sendTimeout = time.Minute
)

// serve runs the service and its HTTP server. Shutdown proceeds in the order
// that lets requests in progress complete: drain, stop accepting, then cancel
// the service and the remaining handlers.
func serve(ctx context.Context, node *Node, service Service, listener *countingListener, stopping chan<- struct{}, shutdownDelay time.Duration) error {
	serviceCtx, cancelService := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelService()
	requests := newRequestMetrics(node.Router)
	node.Metrics.MustRegister(requests)
	handler := &joinedHandler{next: newProxyFilter(requests, node.trustedProxies, node.Logger), listener: listener}
	unused := new(unusedConnections)
	adopter := fastconn.NewServer(fastconn.Config{SendTimeout: sendTimeout})
	server := &http.Server{
		Handler: guardResponses(node.LongRequests.limitHeadSize(adopter.AdoptConnections(handler, node.Router.ListFrequentPaths()))),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return addSocket(fastconn.AddRequestCounter(ctx, conn), conn)
		},
		ConnState:         unused.track,
		BaseContext:       func(net.Listener) context.Context { return serviceCtx },
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       5 * time.Minute,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    max(maxHeadBytes, node.LongRequests.MaxBytes),
		ErrorLog:          slog.NewLogLogger(node.Logger.Handler(), slog.LevelWarn),
	}
	var tasks sync.WaitGroup
	failures := make(chan error, 2)
	tasks.Go(func() { failures <- service.Run(serviceCtx) })
	tasks.Go(func() { failures <- server.Serve(listener) })

	var failure error
	select {
	case failure = <-failures:
		close(stopping)
	case <-ctx.Done():
		if drainer, ok := service.(Drainer); ok {
			drainCtx, cancel := activetime.WithTimeout(serviceCtx, drainTimeout)
			drainer.Drain(drainCtx)
			cancel()
		}
		if shutdownDelay > 0 {
			endKeepAlives(handler, listener, shutdownDelay)
		}
		close(stopping)
		shutdownCtx, cancel := activetime.WithTimeout(serviceCtx, shutdownTimeout)
		closer := time.AfterFunc(firstRequestTimeout, unused.closeAll)
		adopter.Drain(shutdownCtx)
		_ = server.Shutdown(shutdownCtx) // Requests that outlast the timeout are canceled below.
		closer.Stop()
		cancel()
	}
	cancelService()
	_ = server.Close()
	tasks.Wait()
	handler.closeAndWait()
	return failure
}

// endKeepAlives makes active clients close their connections before
// http.Server.Shutdown does. Shutdown drops a request that arrives on an open
// connection, and its client cannot know whether it took effect. A refused
// connection is safe to retry on another member.
func endKeepAlives(handler *joinedHandler, listener *countingListener, delay time.Duration) {
	handler.closesConnections.Store(true)
	time.Sleep(delay * 3 / 4)
	if refuseConnections(listener.Listener) != nil {
		_ = listener.Close()
	}
	// The last quarter is for the requests of the connections that were accepted last. A busy node needs more of them.
	for range maxShutdownQuarters {
		if time.Sleep(delay / 4); !listener.hasUnreadRequest() {
			return
		}
	}
}

// joinedHandler lets shutdown wait for handlers, including those of hijacked
// connections, which http.Server does not track.
type joinedHandler struct {
	next     http.Handler
	listener *countingListener
	mutex    sync.RWMutex // Held for reading by each running handler.
	closed   bool

	closesConnections atomic.Bool
}

func (h *joinedHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.closed {
		xrpc.AbortResponse()
	}
	conn, isAdopted := fastconn.GetSocket(w).(*countingConn)
	if !isAdopted {
		conn = findAcceptedConn(r)
	}
	if conn != nil {
		conn.activity.beginRequest()
		defer conn.activity.endRequest()
		// The bodies that began earlier hold at most half of the connections.
		if r.ContentLength != 0 && h.listener.isFullerThan(1, 2) {
			r = conn.activity.trackBody(r)
		}
	}
	if h.closesConnections.Load() || h.listener.mustCloseConnections() {
		w.Header().Set("Connection", "close")
	}
	body := r.Body
	h.next.ServeHTTP(w, r)
	// Closing a socket with unread data resets it, which can destroy the response. net/http discards a short
	// body only if the client keeps the connection open.
	if r.Close && r.ContentLength > 0 && r.ContentLength <= maxDiscardedBodyBytes && r.Header.Get("Expect") == "" {
		_, _ = io.Copy(io.Discard, body) // After an error the client cannot receive the response either.
	}
}

func (h *joinedHandler) closeAndWait() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.closed = true
}

// unusedConnections holds the connections that have not sent a request yet.
// Connection pools leave some, and http.Server.Shutdown waits 5 seconds for them.
type unusedConnections struct{ set sync.Map }

func (u *unusedConnections) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		u.set.Store(conn, nil)
	case http.StateActive, http.StateClosed:
		u.set.Delete(conn)
	}
}

func (u *unusedConnections) closeAll() {
	for conn := range u.set.Range {
		_ = conn.(net.Conn).Close()
	}
}
