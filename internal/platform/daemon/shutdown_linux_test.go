package daemon

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// starvedListener accepts nothing until shutdown has refused new connections, and has then inspected or closed it.
type starvedListener struct {
	*net.TCPListener
	controlCount atomic.Int32
	resumed      chan struct{}
	resume       func()
}

func (l *starvedListener) Accept() (net.Conn, error) {
	<-l.resumed
	return l.TCPListener.Accept()
}

func (l *starvedListener) SyscallConn() (syscall.RawConn, error) {
	raw, err := l.TCPListener.SyscallConn()
	return starvedRawConn{raw, l}, err
}

type starvedRawConn struct {
	syscall.RawConn
	listener *starvedListener
}

func (c starvedRawConn) Control(use func(descriptor uintptr)) error {
	if c.listener.controlCount.Add(1) > 1 {
		defer c.listener.resume()
	}
	return c.RawConn.Control(use)
}

func (l *starvedListener) Close() error {
	defer l.resume()
	return l.TCPListener.Close()
}

func TestShutdownAnswersARequestThatIsNotAcceptedYet(t *testing.T) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	listener := &starvedListener{TCPListener: socket, resumed: make(chan struct{})}
	listener.resume = sync.OnceFunc(func() { close(listener.resumed) })
	conn, err := net.Dial("tcp", socket.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := io.WriteString(conn, "GET /xrpc/test.example.read HTTP/1.1\r\nHost: localhost\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	logger := slog.New(slog.DiscardHandler)
	node := &Node{Logger: logger, Router: xrpc.NewRouter(logger), Metrics: prometheus.NewRegistry()}
	node.Router.Query("test.example.read", func(http.ResponseWriter, *http.Request) error { return nil })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	limited := newCountingListener(listener, new(trafficCounters), newSocketLimits(100))
	if err := serve(ctx, node, idleService{}, limited, make(chan struct{}), 2*time.Second); err != nil {
		t.Fatal(err)
	}
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != http.StatusOK {
		t.Errorf("response = %v with the error %v, expected status 200", response, err)
	}
}
