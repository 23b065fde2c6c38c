package daemon_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueConnectionsAreOutsideTheMemoryBudget(t *testing.T) {
	const connectionCount = 200
	var node *daemon.Node
	entered := make(chan struct{})
	daemontest.Start(t, "host", func(opened *daemon.Node) (*testService, error) {
		node = opened
		node.Router.Query("test.wait", func(http.ResponseWriter, *http.Request) error {
			entered <- struct{}{}
			<-node.Stopping
			return nil
		})
		return openTestService(node)
	})
	for range connectionCount {
		conn, err := net.Dial("tcp", strings.TrimPrefix(node.PublicURL, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := io.WriteString(conn, "GET /xrpc/test.wait HTTP/1.1\r\nHost: localhost\r\n\r\n"); err != nil {
			t.Fatal(err)
		}
		<-entered
	}
	var violation error
	if node.Memory.Used() == 0 {
		violation = fmt.Errorf("%d connections with a waiting request use 0 bytes of the memory budget", connectionCount)
	}
	knownissue.ExpectFailure(t, violation)
}
