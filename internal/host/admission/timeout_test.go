package admission

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/pipetest"
)

// chunkCount pauses of about a minute make a transfer outlast the server's ReadTimeout.
const chunkCount = 10

var transferPauses = []time.Duration{time.Minute - time.Millisecond, time.Minute + time.Millisecond}

// connectToHandler serves handler at /transfer and returns a client connection.
func connectToHandler(t *testing.T, handler xrpc.HandlerFunc) net.Conn {
	router, listener := xrpc.NewRouter(slog.New(slog.DiscardHandler)), pipetest.NewListener()
	router.HandleFunc("/transfer", handler)
	server := &http.Server{Handler: router, ReadTimeout: 5 * time.Minute}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return listener.Dial()
}

func TestUploadStallTimeout(t *testing.T) {
	for _, pause := range transferPauses {
		synctest.Test(t, func(t *testing.T) {
			conn := connectToHandler(t, func(w http.ResponseWriter, r *http.Request) error {
				body, err := OpenUpload(w, r, chunkCount)
				if err == nil {
					_, err = io.Copy(io.Discard, body)
				}
				return err
			})
			sent := make(chan struct{})
			defer func() { <-sent }()
			go func() {
				defer close(sent)
				_, _ = fmt.Fprintf(conn, "POST /transfer HTTP/1.1\r\nHost: host.test\r\nContent-Length: %d\r\n\r\n", chunkCount)
				for range chunkCount {
					time.Sleep(pause)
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
			expectedStatus, expectedClosed := http.StatusOK, pause > time.Minute
			if expectedClosed {
				expectedStatus = http.StatusBadRequest
			}
			if isClosed := err == io.EOF; response.StatusCode != expectedStatus || isClosed != expectedClosed {
				t.Errorf("pause=%s: status=%d, closed=%t, expected %d, %t", pause, response.StatusCode, isClosed, expectedStatus, expectedClosed)
			}
		})
	}
}

func TestDownloadStallTimeout(t *testing.T) {
	const chunkBytes = 64 << 10 // Larger than the server's buffers, so that each write blocks.
	for _, pause := range transferPauses {
		synctest.Test(t, func(t *testing.T) {
			conn := connectToHandler(t, func(w http.ResponseWriter, _ *http.Request) error {
				w.Header().Set("Content-Length", fmt.Sprint(chunkCount*chunkBytes))
				return StreamResponse(w, slog.New(slog.DiscardHandler), "application/octet-stream", func(output io.Writer) (err error) {
					for index := 0; index < chunkCount && err == nil; index++ {
						_, err = output.Write(make([]byte, chunkBytes))
					}
					return err
				})
			})
			_, _ = io.WriteString(conn, "GET /transfer HTTP/1.1\r\nHost: host.test\r\n\r\n")
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				t.Fatal(err)
			}
			for index := 0; index < chunkCount && err == nil; index++ {
				time.Sleep(pause)
				_, err = io.ReadFull(response.Body, make([]byte, chunkBytes))
			}
			var expected error
			if pause > time.Minute {
				expected = io.ErrUnexpectedEOF
			}
			if err != expected {
				t.Errorf("pause=%s: error = %v, expected %v", pause, err, expected)
			}
		})
	}
}
