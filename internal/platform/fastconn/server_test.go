package fastconn

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

var testConfig = Config{SendTimeout: time.Minute}

// countingListener accepts sockets whose descriptors fastconn may read.
type countingListener struct{ net.Listener }

type countingTCPConn struct{ *net.TCPConn }

func (countingTCPConn) CountReceivedBytes(int) {}

func (l countingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countingTCPConn{socket.(*net.TCPConn)}, nil
}

const plainSocketsTestName = "TestSocketsWithoutADescriptorAreServed"

func TestSocketsWithoutADescriptorAreServed(t *testing.T) {
	TestPipelinedAndPartialPostsAreAnswered(t)
	TestOtherRequestsReturnThePostConnection(t)
	TestDrainClosesIdleConnections(t)
}

func TestRequestThatArrivesDuringAnotherIsAnswered(t *testing.T) {
	client := make(chan net.Conn, 1)
	sendNext := sync.OnceFunc(func() {
		_, _ = io.WriteString(<-client, formatPost("second"))
		time.Sleep(10 * time.Millisecond) // The poller reports it meanwhile.
	})
	c := newPostClient(t, func(*Server, http.ResponseWriter) { sendNext() })
	client <- c.socket
	c.exchange(formatPost("first"), "first")
	c.exchange("", "second")
	_ = c.socket.(*net.TCPConn).CloseWrite()
	if _, err := c.responses.ReadByte(); err != io.EOF {
		t.Errorf("error after the client's end of file = %v, expected %v", err, io.EOF)
	}
}

// dialHandler starts a server of handler, and returns a connection to it.
func dialHandler(t *testing.T, handler http.Handler) net.Conn {
	listener := httptest.NewUnstartedServer(handler)
	listener.Config.ConnContext = AddRequestCounter
	if t.Name() != plainSocketsTestName {
		listener.Listener = countingListener{listener.Listener}
	}
	listener.Start()
	t.Cleanup(listener.Close)
	socket, err := net.Dial("tcp", listener.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestDrainClosesIdleConnections(t *testing.T) {
	c := newPostClient(t, nil)
	c.server.Drain(t.Context())
	if _, err := c.responses.ReadByte(); err != io.EOF {
		t.Errorf("error after draining = %v, expected %v", err, io.EOF)
	}
}

func TestLargeResponseIsSentWhole(t *testing.T) {
	large := strings.Repeat("x", maxCopiedBodyBytes)
	c := newPostClient(t, func(_ *Server, w http.ResponseWriter) {
		w.WriteHeader(http.StatusCreated)
		_, _ = io.WriteString(w, large)
	})
	c.exchange(formatPost("end"), large+"end")
}

// readStandardRequest parses an accepted input with net/http. The reader is positioned at the request's body.
func readStandardRequest(t *testing.T, input string) (*http.Request, *bufio.Reader) {
	t.Helper()
	reader := bufio.NewReader(strings.NewReader(input))
	request, err := http.ReadRequest(reader)
	if err != nil {
		t.Fatalf("net/http rejects an accepted request: %v", err)
	}
	return request, reader
}
