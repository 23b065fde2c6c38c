package daemon

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

type idleService struct{}

func (idleService) Run(ctx context.Context) error { <-ctx.Done(); return nil }
func (idleService) Ready() error                  { return nil }
func (idleService) Close() error                  { return nil }

// The body progresses every minute, which must not extend the timeout.
func TestRequestBodyTimeout(t *testing.T) {
	const timeout = 5 * time.Minute
	for _, duration := range []time.Duration{timeout - time.Millisecond, timeout + time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			conn := dialWriteServer(t)
			defer conn.Close()
			sent := make(chan struct{})
			defer func() { <-sent }()
			go func() {
				defer close(sent)
				_, _ = io.WriteString(conn, "POST /xrpc/test.example.write HTTP/1.1\r\nHost: node.test\r\nContent-Length: 5\r\n\r\n")
				for range 5 {
					time.Sleep(duration / 5)
					_, _ = io.WriteString(conn, "x")
				}
			}()

			input := bufio.NewReader(conn)
			response, err := http.ReadResponse(input, nil)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = io.Copy(io.Discard, response.Body)
			_ = conn.SetReadDeadline(time.Now().Add(time.Second))
			_, err = input.ReadByte()
			expectedStatus, expectedClosed := http.StatusOK, duration > timeout
			if expectedClosed {
				expectedStatus = http.StatusBadRequest
			}
			if isClosed := err == io.EOF; response.StatusCode != expectedStatus || isClosed != expectedClosed {
				t.Errorf("body sent in %s: status=%d, closed=%t, expected %d, %t", duration, response.StatusCode, isClosed, expectedStatus, expectedClosed)
			}
		})
	}
}
