package daemon

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
)

func TestRefusalReachesAClientWithoutKeepAliveThatIsStillSending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := dialWriteServer(t)
		defer conn.Close()
		sent := make(chan error, 1)
		go func() {
			_, _ = io.WriteString(conn, "POST /xrpc/test.example.write HTTP/1.1\r\nHost: node.test\r\nConnection: close\r\nContent-Length: 70000\r\n\r\n")
			_, err := conn.Write(make([]byte, 70_000))
			sent <- err
		}()
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || response.StatusCode != http.StatusRequestEntityTooLarge {
			t.Fatalf("response = %v and error = %v, expected status 413", response, err)
		}
		if err := <-sent; err != nil {
			t.Errorf("sending the body: %v", err)
		}
	})
}
