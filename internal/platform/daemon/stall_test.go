package daemon

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/pipetest"
)

// startCountingServer serves handler at /, and counts the calls that are running.
func startCountingServer(t *testing.T, handler xrpc.HandlerFunc) (dial func() net.Conn, runningCount *atomic.Int64) {
	listener, runningCount := pipetest.NewListener(), new(atomic.Int64)
	node, err := newNode(Config{}, &net.TCPAddr{Port: 1}, slog.New(slog.DiscardHandler), new(trafficCounters), newSocketLimits(1000))
	if err != nil {
		t.Fatal(err)
	}
	node.Router.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) error {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		return handler(w, r)
	})
	startServer(t, node, listener, 1000)
	return func() net.Conn {
		conn := listener.Dial()
		t.Cleanup(func() { conn.Close() })
		return conn
	}, runningCount
}

func readResponse(conn net.Conn) (status int, bodyBytes int64) {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0, 0
	}
	bodyBytes, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode, bodyBytes
}

func TestUnreadResponsesAreBoundedAndTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, maxUnsentResponseBytes/8)
		dial, runningCount := startCountingServer(t, func(w http.ResponseWriter, _ *http.Request) error {
			xrpc.WriteEncodedJSON(w, body)
			return nil
		})
		var conn net.Conn
		for range 21 {
			conn = dial()
			io.WriteString(conn, "GET / HTTP/1.1\r\nHost: node.test\r\n\r\n")
			synctest.Wait()
		}
		if _, bodyBytes := readResponse(conn); bodyBytes != int64(len(body)) || runningCount.Load() > 8 {
			t.Errorf("a reading client got %d bytes beside %d unread responses, expected %d and at most 8", bodyBytes, runningCount.Load(), len(body))
		}
		time.Sleep(sendTimeout + time.Second)
		if runningCount.Load() != 0 {
			t.Errorf("%d responses are unread after the timeout", runningCount.Load())
		}
	})
}

func TestIncompleteBodiesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, maxArrivingBodyBytes/16)
		dial, runningCount := startCountingServer(t, func(_ http.ResponseWriter, r *http.Request) error {
			_, err := xrpc.ReadBody(r, int64(len(body)))
			return err
		})
		var conn net.Conn
		for range 40 {
			conn = dial()
			fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: node.test\r\nContent-Length: %d\r\n\r\n", len(body))
			conn.Write(body[1:])
			synctest.Wait()
		}
		heldCount := runningCount.Load()
		conn.Write(body[:1])
		if status, _ := readResponse(conn); status != http.StatusOK || heldCount > 16 {
			t.Errorf("the latest client got status %d beside %d incomplete bodies, expected 200 and at most 16", status, heldCount)
		}
	})
}

func TestDialsAndReservationsLeaveDescriptorsForFiles(t *testing.T) {
	const fileLimit = 256
	node := &Node{sockets: newSocketLimits(fileLimit / 4 * 3)}
	dial := node.sockets.limitDial(func(context.Context, string, string) (net.Conn, error) {
		conn, _ := net.Pipe()
		return conn, nil
	}, new(trafficCounters))
	var conns []net.Conn
	openConnections := func(mayOpen func() error) int {
		for len(conns) < fileLimit && mayOpen() == nil {
			conn, err := dial(t.Context(), "tcp", "peer.test:1")
			if err != nil {
				break
			}
			conns = append(conns, conn)
		}
		return len(conns)
	}
	forClients := openConnections(func() error {
		_, err := node.ReserveConnection()
		return err
	})
	if total := openConnections(func() error { return nil }); forClients > fileLimit/4*3 || total != fileLimit/8*7 {
		t.Errorf("opened %d connections for clients and %d in all, with a limit of %d files", forClients, total, fileLimit)
	}
	conns[0].Close()
	if _, err := dial(t.Context(), "tcp", "peer.test:1"); err != nil {
		t.Errorf("after a close: %v", err)
	}
}

func TestSlowResponseSurvivesABurstOfUnreadOnes(t *testing.T) {
	for pause, isKept := range map[time.Duration]bool{2 * time.Second: true, 30 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			body := make([]byte, maxUnsentResponseBytes/8)
			dial, runningCount := startCountingServer(t, func(w http.ResponseWriter, _ *http.Request) error {
				xrpc.WriteEncodedJSON(w, body)
				return nil
			})
			// A socket's buffers take the first steps of any response.
			readSteps := func(conn net.Conn) {
				io.CopyN(io.Discard, conn, 2*responseStepBytes)
				synctest.Wait()
			}
			startResponse := func() net.Conn {
				conn := dial()
				io.WriteString(conn, "GET / HTTP/1.1\r\nHost: node.test\r\n\r\n")
				readSteps(conn)
				return conn
			}
			slow := startResponse()
			time.Sleep(2 * time.Second)
			readSteps(slow)
			time.Sleep(pause)
			for range 20 {
				startResponse()
			}
			heldCount := runningCount.Load()
			if _, err := io.CopyN(io.Discard, slow, int64(len(body)-4*responseStepBytes)); (err == nil) != isKept || heldCount > 8 {
				t.Errorf("pause=%s: error = %v with %d responses in memory, expected isKept=%t and at most 8", pause, err, heldCount, isKept)
			}
		})
	}
}
