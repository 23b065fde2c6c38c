package fastconn

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

var testConfig = Config{SendTimeout: time.Minute}

// dialHandler starts a server of handler, and returns a connection to it.
func dialHandler(t *testing.T, handler http.Handler) net.Conn {
	listener := httptest.NewUnstartedServer(handler)
	listener.Config.ConnContext = AddRequestCounter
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
