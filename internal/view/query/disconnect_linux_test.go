package query

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/readgate"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/querytest"
)

// The context of a request on a connection that fastconn has adopted does not end with the connection.
func TestQueuedReadOfADisconnectedClientIsNotAssembled(t *testing.T) {
	const adoptingReadCount = 10
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	var assemblyCount atomic.Int64
	view := daemontest.Start(t, "view", func(node *daemon.Node) (*Server, error) {
		server, err := Open(node, Config{Routing: network.Routing})
		if err != nil {
			return nil, err
		}
		server.limits.gate = readgate.New(&manualPoller{delay: time.Second}, 1000)
		handler := server.newHandler(endpoint.Endpoint{NSID: "com.example.read", Viewer: endpoint.ViewerUnused, Handle: func(*endpoint.Call) error {
			assemblyCount.Add(1)
			return nil
		}})
		node.Router.FrequentQuery("com.example.read", func(w http.ResponseWriter, r *http.Request) error {
			if assemblyCount.Load() == adoptingReadCount {
				for !daemon.HasClientDisconnected(r.Context()) {
					time.Sleep(time.Millisecond)
				}
			}
			handler(w, r)
			return nil
		})
		return server, nil
	})
	conn, err := net.Dial("tcp", strings.TrimPrefix(view.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	responses := bufio.NewReader(conn)
	for index := range adoptingReadCount + 1 {
		_, err := io.WriteString(conn, "GET /xrpc/com.example.read HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if err == nil && index == adoptingReadCount {
			err = conn.(*net.TCPConn).CloseWrite()
		}
		if err == nil {
			_, err = http.ReadResponse(responses, nil) // The bodies before the last are empty.
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if count := assemblyCount.Load(); count != adoptingReadCount {
		t.Errorf("%d reads were assembled, expected the %d whose client waited", count, adoptingReadCount)
	}
}
