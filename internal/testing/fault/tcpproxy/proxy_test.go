package tcpproxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestProxyHoldsDataWithoutLosingIt(t *testing.T) {
	const delay, suspendedPolls = 30 * time.Millisecond, 5
	var polls atomic.Int64
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if polls.Load() <= suspendedPolls {
			t.Errorf("the request arrived after %d polls, while the connection was suspended", polls.Load())
		}
		_, _ = io.WriteString(w, "response")
	}))
	defer backend.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	proxy := Proxy{Backend: backend.Listener.Addr().String(), GetCondition: func(Connection) Condition {
		return Condition{Suspended: polls.Add(1) <= suspendedPolls, Delay: delay}
	}}
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { proxy.Serve(ctx, listener) })
	defer server.Wait()
	defer cancel()

	started := time.Now()
	response, err := http.Get("http://" + listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if elapsed := time.Since(started); err != nil || string(body) != "response" || elapsed < 2*delay {
		t.Errorf("received %q and %v after %v, expected the response after at least %v", body, err, elapsed, 2*delay)
	}
}
