package stream

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
)

// serializedConn makes concurrent writes wait on a channel. Those of net.Pipe wait on a mutex, which stops synctest's clock.
type serializedConn struct {
	net.Conn
	semaphore chan struct{}
}

func (c serializedConn) Write(data []byte) (int, error) {
	c.semaphore <- struct{}{}
	defer func() { <-c.semaphore }()
	return c.Conn.Write(data)
}

func TestSubscriptionStallTimeout(t *testing.T) {
	const timeout = 5 * time.Minute
	for _, pause := range []time.Duration{timeout - time.Millisecond, timeout + time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			log, err := eventlog.Open(eventlog.Options{FS: vfs.NewMem(), Dir: "log", TailBytes: 64 << 10})
			if err != nil {
				t.Fatal(err)
			}
			defer log.Close()
			payload := []byte("event")
			if err := log.Append(eventlog.Event{Seq: 1, Payload: payload}); err != nil {
				t.Fatal(err)
			}
			if err := log.Commit(); err != nil {
				t.Fatal(err)
			}
			subscription := &session{server: NewServer(&daemon.Node{Metrics: prometheus.NewRegistry(), Memory: scheduler.NewBudget(0)}, Config{Log: log}), slots: ids.AllSlots}
			client, server := net.Pipe()
			exited := make(chan struct{})
			defer func() { _ = client.Close(); <-exited }()
			go func() {
				defer close(exited)
				subscription.run(t.Context(), serializedConn{server, make(chan struct{}, 1)}, Window{LastSeq: 1})
			}()

			time.Sleep(pause)
			expected := ws.MustCompileFrame(ws.NewBinaryFrame(payload))
			frame := make([]byte, len(expected))
			_, err = io.ReadFull(client, frame)
			if pause > timeout && err != io.EOF {
				t.Errorf("pause=%s: error = %v, expected a closed connection", pause, err)
			}
			if pause < timeout && (err != nil || !bytes.Equal(frame, expected)) {
				t.Errorf("pause=%s: frame=%q, error = %v, expected %q", pause, frame, err, expected)
			}
		})
	}
}
