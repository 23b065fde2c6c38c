package forward

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/pipetest"
	"mumble.social/mumble/internal/platform/scheduler"
)

func TestUploadMayTakeAnyTimeWhileItProgresses(t *testing.T) {
	const chunkBytes, chunkCount = 128 << 10, 20
	for pause, isComplete := range map[time.Duration]bool{stallTimeout - time.Second: true, stallTimeout + time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			server := &http.Server{ReadTimeout: readTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body := &upload{ReadCloser: r.Body, transfer: scheduler.NewStallPool(maxUploadMemoryBytes).Begin(nil), controller: http.NewResponseController(w)}
				_, err := io.Copy(io.Discard, body)
				time.Sleep(2 * stallTimeout) // The leader's work after the body.
				if waited := body.finish(); (err == nil && r.Context().Err() == nil) != isComplete || waited > 2*stallTimeout {
					t.Errorf("pause=%s: error = %v, context error = %v, and %s counts as the leader's", pause, err, r.Context().Err(), waited)
				}
			})}
			listener := pipetest.NewListener()
			go server.Serve(listener)
			defer server.Close()
			conn := listener.Dial()
			defer conn.Close()
			go func() {
				fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: member.test\r\nContent-Length: %d\r\n\r\n", chunkBytes*chunkCount)
				for range chunkCount {
					conn.Write(make([]byte, chunkBytes))
					time.Sleep(pause)
				}
			}()
			http.ReadResponse(bufio.NewReader(conn), nil)
			conn.Close()
			time.Sleep(chunkCount * pause)
		})
	}
}
