package query

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/readgate"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	processorCount = 4
	budgetBytes    = 3 * 128 << 20 // One client can hold a third.
)

// startBubbleServer opens a server inside a synctest bubble.
func startBubbleServer(t *testing.T, config Config) *Server {
	logger := slog.New(slog.DiscardHandler)
	node := &daemon.Node{Logger: logger, Metrics: prometheus.NewRegistry(), DID: "did:web:view.test", Now: time.Now, Router: xrpc.NewRouter(logger), Scheduler: scheduler.New(processorCount), Memory: scheduler.NewBudget(budgetBytes), FS: vfs.NewMem()}
	server, err := Open(node, config)
	if err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { server.cache.Run(t.Context()) })
	t.Cleanup(tasks.Wait)
	synctest.Wait()
	return server
}

// recordedResponse implements http.ResponseWriter.
type recordedResponse struct {
	status int
	body   string
	// If received is not nil, Write blocks until it is closed, as it does for a slow client.
	received <-chan struct{}
	done     chan struct{} // Closed after the handler has returned.
}

func (*recordedResponse) Header() http.Header { return http.Header{} }

func (r *recordedResponse) WriteHeader(status int) { r.status = status }

func (r *recordedResponse) Write(body []byte) (int, error) {
	r.body = string(body)
	if r.received != nil {
		<-r.received
	}
	return len(body), nil
}

func (r *recordedResponse) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func (r *recordedResponse) expectResult(t *testing.T, status int, bodyPart string) {
	t.Helper()
	<-r.done
	if r.status != status || !strings.Contains(r.body, bodyPart) {
		t.Fatalf("response = %d %.300q, expected %d with %q", r.status, r.body, status, bodyPart)
	}
}

func newRequest(rawQuery string) http.Request {
	return http.Request{URL: &url.URL{RawQuery: rawQuery}, Header: http.Header{}, RemoteAddr: "192.0.2.1:1"}
}

func startRead(t *testing.T, handler http.HandlerFunc, request http.Request, received <-chan struct{}) *recordedResponse {
	response := &recordedResponse{received: received, done: make(chan struct{})}
	go func() {
		defer close(response.done)
		handler(response, request.WithContext(t.Context()))
	}()
	return response
}

func newStandardHandler(t *testing.T, server *Server, nsid string) http.HandlerFunc {
	for _, method := range endpoint.ListStandard() {
		if method.NSID == nsid {
			return server.newHandler(method)
		}
	}
	t.Fatalf("no standard endpoint has the NSID %s", nsid)
	return nil
}

func TestWaitingReadLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 8192
		network := querytest.NewNetwork(t, 1, bsky.Indexes())
		alice := network.CreateAccount("alice")
		server := startBubbleServer(t, Config{Routing: network.Routing})
		handler := newStandardHandler(t, server, "app.bsky.actor.getProfile")
		immediate := newRequest("actor=" + string(alice.DID))
		startRead(t, handler, immediate, nil).expectResult(t, http.StatusOK, alice.Handle)

		// The second round shows that the first one released every permit.
		for range 2 {
			alice.Partition.SetFeedPaused(true)
			alice.Commit()
			waiting := immediate
			waiting.Header = http.Header{headerMinRev: {string(alice.DID) + "=" + alice.Rev.String()}}
			received, receiveAll := context.WithCancel(t.Context())
			var responses []*recordedResponse
			for range limit {
				responses = append(responses, startRead(t, handler, waiting, received.Done()))
			}
			synctest.Wait()
			for index, response := range responses {
				if response.isDone() {
					t.Fatalf("read %d ended with %d %s, expected it to wait", index, response.status, response.body)
				}
			}
			startRead(t, handler, waiting, nil).expectResult(t, http.StatusServiceUnavailable, "8192 reads are already waiting")
			startRead(t, handler, immediate, nil).expectResult(t, http.StatusOK, alice.Handle)

			// Every response is unsent at once, which must not reach the limit of unsent bytes.
			alice.Partition.SetFeedPaused(false)
			time.Sleep(time.Second)
			receiveAll()
			for _, response := range responses {
				response.expectResult(t, http.StatusOK, alice.Rev.String())
			}
		}
	})
}

func TestUnsentResponseLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes, bufferBytes = 128 << 20, 8 << 20
		server := startBubbleServer(t, Config{Routing: querytest.NewNetwork(t, 1, bsky.Indexes()).Routing})
		// A response counts as the capacity of its buffer. The responses share one read-only buffer,
		// which the server does not reuse because bufferBytes exceeds maxPooledBodyBytes.
		buffer := make([]byte, 0, bufferBytes)
		newSizedHandler := func(body []byte) http.HandlerFunc {
			return server.newHandler(endpoint.Endpoint{NSID: "com.example.sized", Viewer: endpoint.ViewerUnused, Handle: func(call *endpoint.Call) error {
				call.Body = body
				return nil
			}})
		}
		startSizedRead := func(body []byte, received <-chan struct{}) *recordedResponse {
			response := startRead(t, newSizedHandler(body), newRequest(""), received)
			synctest.Wait()
			return response
		}

		// The second round shows that the first one released every byte.
		for range 2 {
			received, receiveAll := context.WithCancel(t.Context())
			responses := []*recordedResponse{startSizedRead(buffer[:0:bufferBytes-1], received.Done())}
			for range limitBytes/bufferBytes - 1 {
				responses = append(responses, startSizedRead(buffer[:0:bufferBytes], received.Done()))
			}
			// The unsent responses now hold limitBytes-1, and the client gets more while thrice that, plus the addition, fits the budget.
			startSizedRead(make([]byte, 4), nil).expectResult(t, http.StatusServiceUnavailable, "its share of the buffers")
			responses = append(responses, startSizedRead(make([]byte, 3), received.Done()))
			startSizedRead(make([]byte, 1), nil).expectResult(t, http.StatusServiceUnavailable, "its share of the buffers")
			other := newRequest("")
			other.RemoteAddr = "192.0.2.2:1"
			startRead(t, newSizedHandler(make([]byte, 2)), other, nil).expectResult(t, http.StatusOK, "")
			receiveAll()
			for _, response := range responses {
				response.expectResult(t, http.StatusOK, "")
			}
		}
	})
}

// manualPoller reports a constant delay, and completes a poll when the test closes polled.
type manualPoller struct {
	delay  time.Duration
	polled chan struct{}
	load   scheduler.IndexerLoad
}

func (p *manualPoller) MeasureReadDelay() time.Duration { return p.delay }

func (*manualPoller) PrioritizeCommits() {}

func (p *manualPoller) GetIndexerLoad() scheduler.IndexerLoad { return p.load }

func (p *manualPoller) AfterPoll(resume func()) {
	go func() {
		<-p.polled
		resume()
	}()
}

func TestProcessorWaitLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = time.Second
		server := startBubbleServer(t, Config{Routing: querytest.NewNetwork(t, 1, bsky.Indexes()).Routing})
		poller := &manualPoller{delay: 20 * time.Millisecond, polled: make(chan struct{})}
		server.limits.gate = readgate.New(poller, 1)
		handler := server.newHandler(endpoint.Endpoint{NSID: "com.example.expensive", Viewer: endpoint.ViewerUnused, Handle: func(*endpoint.Call) error {
			time.Sleep(limit / 20)
			return nil
		}})
		request, other := newRequest(""), newRequest("")
		other.RemoteAddr = "192.0.2.2:1"
		startRead(t, handler, request, nil).expectResult(t, http.StatusOK, "")

		// The client is now heavy, and no processor becomes free for it within the limit.
		start, refused := time.Now(), startRead(t, handler, request, nil)
		startRead(t, handler, other, nil).expectResult(t, http.StatusOK, "")
		if elapsed := time.Since(start); elapsed > limit/10 || refused.isDone() {
			t.Fatalf("the read of another client took %v, expected at most %v and before that of the heavy one", elapsed, limit/10)
		}
		time.Sleep(time.Until(start.Add(limit)))
		close(poller.polled)
		refused.expectResult(t, http.StatusServiceUnavailable, "this node is overloaded")
		startRead(t, handler, request, nil).expectResult(t, http.StatusOK, "")
	})
}

func TestReadDoesNotQueueBehindNewReadsAfterAFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 500 * time.Millisecond
		network := querytest.NewNetwork(t, 1, bsky.Indexes())
		alice := network.CreateAccount("alice")
		server := startBubbleServer(t, Config{Routing: network.Routing})
		filled := make(chan struct{})
		alice.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { <-filled }})
		read := startRead(t, newStandardHandler(t, server, "app.bsky.actor.getProfile"), newRequest("actor="+string(alice.DID)), nil)
		synctest.Wait()
		var tickets sync.WaitGroup
		defer tickets.Wait()
		for client := range int(processorCount * backlog / scheduler.Slice) {
			tickets.Go(func() {
				ticket, _ := server.node.Scheduler.Acquire(t.Context(), scheduler.Key{Class: scheduler.Read, Tenant: strconv.Itoa(client)})
				time.Sleep(scheduler.Slice)
				ticket.Release()
			})
		}
		synctest.Wait()

		start := time.Now()
		close(filled)
		read.expectResult(t, http.StatusOK, alice.Handle)
		if elapsed := time.Since(start); elapsed > backlog/10 {
			t.Errorf("the read ended %v after its fill, expected at most %v", elapsed, backlog/10)
		}
	})
}

func TestReadsThatWaitForLateFillsCountAsAQueue(t *testing.T) {
	for _, hasLateFills := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := querytest.NewNetwork(t, 1, bsky.Indexes())
			alice := network.CreateAccount("alice")
			server := startBubbleServer(t, Config{Routing: network.Routing})
			server.limits.gate = readgate.New(&manualPoller{delay: 2 * time.Millisecond, load: scheduler.IndexerLoad{HasLateFills: hasLateFills}}, 1000)
			filled := make(chan struct{})
			alice.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { <-filled }})
			var waiting []*recordedResponse
			for range 200 {
				waiting = append(waiting, startRead(t, newStandardHandler(t, server, "app.bsky.actor.getProfile"), newRequest("actor="+string(alice.DID)), nil))
			}
			isAnyRefused := func(duration time.Duration) (isRefused bool) {
				var responses []*recordedResponse
				handler := server.newHandler(endpoint.Endpoint{NSID: "com.example.read", Viewer: endpoint.ViewerUnused, Handle: func(*endpoint.Call) error { return nil }})
				for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
					responses = append(responses, startRead(t, handler, newRequest(""), nil))
				}
				for _, response := range responses {
					<-response.done
					isRefused = isRefused || response.status != http.StatusOK
				}
				return isRefused
			}
			if isRefused := isAnyRefused(3 * time.Second); isRefused != hasLateFills {
				t.Errorf("hasLateFills=%t: isRefused = %t while reads wait", hasLateFills, isRefused)
			}
			close(filled)
			for _, response := range waiting {
				response.expectResult(t, http.StatusOK, alice.Handle)
			}
			if isAnyRefused(time.Second); isAnyRefused(3 * time.Second) {
				t.Errorf("hasLateFills=%t: a read was refused after the fills had ended", hasLateFills)
			}
		})
	}
}
