package forward

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/storage/replication/forward/multiplex"
)

// The small requests of frequent procedures, whose responses may be buffered, have a tunnel of their own. Until that is
// open, and for a leader that lacks it, they take the general one.

const (
	// SmallWritesPath is the route of that tunnel.
	SmallWritesPath = "/_group/forward-small"
	// smallWritesDialInterval spaces the attempts to open it to one member.
	smallWritesDialInterval = time.Second
)

// smallWriteTunnels holds the outbound tunnels.
type smallWriteTunnels struct {
	tasks sync.WaitGroup

	mutex sync.Mutex
	// clients has an entry for each member URL that must not be dialed now. It is nil unless the tunnel is open.
	clients  map[string]*multiplex.Client
	isClosed bool
}

// ServeSmallWrites returns when conn has ended, and its requests have.
func (f *Forwarder) ServeSmallWrites(_ context.Context, conn net.Conn) error {
	f.tunnelCount.Add(1)
	defer f.tunnelCount.Add(-1)
	// The sender's pings end this timeout unless it is gone, or paused for longer than any request lasts.
	return f.smallWriteServer.Serve(context.WithValue(f.lifetime, forwardedKey{}, true), pingedConn{Conn: conn, readTimeout: readTimeout})
}

// findSmallWriteClient returns nil if r must take the general tunnel.
func (f *Forwarder) findSmallWriteClient(r *http.Request, leaderURL string) *multiplex.Client {
	if r.Method != http.MethodPost || r.ContentLength < 0 || r.ContentLength > minPooledBodyBytes || !slices.Contains(f.router.ListFrequentPaths(), r.URL.Path) {
		return nil
	}
	tunnels := &f.smallWrites
	tunnels.mutex.Lock()
	defer tunnels.mutex.Unlock()
	client, isDialed := tunnels.clients[leaderURL]
	if !isDialed && !tunnels.isClosed {
		tunnels.clients[leaderURL] = nil
		tunnels.tasks.Go(func() { f.runSmallWriteClient(leaderURL) })
	}
	if client == nil || client.CountPending() >= maxSmallWrites {
		return nil
	}
	return client
}

// maxSmallWrites bounds the requests in one tunnel. It exceeds what a service admits at once, as maxForwardedStreams does.
const maxSmallWrites = 2 * maxForwardedStreams

func (f *Forwarder) runSmallWriteClient(leaderURL string) {
	tunnels := &f.smallWrites
	setClient := func(client *multiplex.Client) {
		tunnels.mutex.Lock()
		defer tunnels.mutex.Unlock()
		tunnels.clients[leaderURL] = client
	}
	conn, err := f.dial(f.lifetime, leaderURL, SmallWritesPath)
	if err == nil {
		client := multiplex.NewClient(conn)
		setClient(client)
		err = client.Run(f.lifetime, f.peerTimeout)
		setClient(nil)
	}
	f.logger.Debug("the tunnel for small writes has ended", "member", leaderURL, "error", err)
	select {
	case <-time.After(smallWritesDialInterval):
	case <-f.lifetime.Done():
	}
	tunnels.mutex.Lock()
	defer tunnels.mutex.Unlock()
	delete(tunnels.clients, leaderURL)
}

// close requires that Forwarder.lifetime has ended.
func (t *smallWriteTunnels) close() {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	t.tasks.Wait()
}

// forwardSmallWrite is Forward for a request that the window has admitted. status is that of the leader's response, or 0.
func forwardSmallWrite(routeCtx context.Context, client *multiplex.Client, w http.ResponseWriter, r *http.Request) (status int, _ error) {
	body, err := io.ReadAll(r.Body) // The end of the body checks that the client still waits.
	if err != nil {
		return 0, err
	}
	response, err := client.Post(routeCtx, r, body)
	if errors.Is(err, multiplex.ErrNotHandled) {
		return 0, ErrNotLeader
	} else if err != nil {
		return 0, ErrOutcomeUnknown
	}
	if err := checkRefusal(response.Header); err != nil {
		return 0, err
	}
	maps.Copy(w.Header(), response.Header)
	w.WriteHeader(response.Status)
	_, _ = w.Write(response.Body) // A failure means that the client has disconnected.
	return response.Status, nil
}
