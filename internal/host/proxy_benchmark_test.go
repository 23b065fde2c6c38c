package host_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// skipHead reads the lines of a request or response up to the empty one.
func skipHead(reader *bufio.Reader) error {
	for {
		if line, err := reader.ReadSlice('\n'); err != nil || len(line) == len("\r\n") {
			return err
		}
	}
}

// BenchmarkProxiedRead sends one account's timeline reads through a host. The client and the view only move bytes, in
// the same process. With -cpu 1, the time is that of all three.
func BenchmarkProxiedRead(b *testing.B) {
	const bodyBytes = 9000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	response := fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nMumble-Identity-Age-Ms: 1\r\nMumble-Position: AAAAAAAAAAAAAAAA\r\nAtproto-Repo-Rev: 3333333333333\r\n"+
		"Content-Type: application/json\r\nContent-Encoding: gzip\r\nVary: Accept-Encoding\r\nContent-Length: %d\r\n\r\n%s", bodyBytes, make([]byte, bodyBytes))
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer socket.Close()
				for reader := bufio.NewReader(socket); skipHead(reader) == nil; {
					_, _ = socket.Write(response) // The next read fails too.
				}
			}()
		}
	}()
	host := hosttest.Start(b, identitytest.Start(b).URL, func(h *hosttest.Host) { h.HostConfig.ViewURL = "http://" + listener.Addr().String() })
	address := strings.TrimPrefix(host.URL, "http://")
	request := fmt.Appendf(nil, "GET /xrpc/app.bsky.feed.getTimeline?limit=30 HTTP/1.1\r\nHost: %s\r\nAccept-Encoding: gzip\r\nAuthorization: Bearer %s\r\n\r\n",
		address, host.CreateAccount("alice").AccessToken)
	b.SetParallelism(32)
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		socket, err := net.Dial("tcp", address)
		if err != nil {
			b.Error(err)
			return
		}
		defer socket.Close()
		for reader := bufio.NewReaderSize(socket, 2*bodyBytes); iterations.Next(); {
			_, _ = socket.Write(request) // The read fails too.
			if status, _ := reader.Peek(len("HTTP/1.1 200")); string(status) != fmt.Sprint("HTTP/1.1 ", http.StatusOK) || skipHead(reader) != nil {
				b.Errorf("the response starts with %q, expected status 200", status)
				return
			}
			_, _ = reader.Discard(bodyBytes)
		}
	})
}
