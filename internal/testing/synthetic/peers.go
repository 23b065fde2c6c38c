package synthetic

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
)

// peerPortOffset is the first generator's port relative to the topology's base port, below that of any node but the directory.
const peerPortOffset = 10

// The events that a generator announces, each at most once.
const (
	eventTable    = "table"    // Its shard of the DID table.
	eventServing  = "serving"  // Its hosts answer requests.
	eventStart    = "start"    // The start of the measured window; only the first generator.
	eventFinished = "finished" // It needs the other generators no longer.
)

type announcement struct {
	isMade chan struct{}
	body   []byte // Immutable once isMade is closed.
}

// peers lets generators wait for each other's announcements, by GET requests that block until the event.
type peers struct {
	addresses     []string
	share         population.Share
	announcements map[string]*announcement
	client        *http.Client
}

func newPeers(machines []string, share population.Share, basePort int) *peers {
	p := &peers{share: share, announcements: map[string]*announcement{}, client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	for index, machine := range machines {
		p.addresses = append(p.addresses, net.JoinHostPort(machine, strconv.Itoa(basePort+peerPortOffset+index)))
	}
	for _, event := range []string{eventTable, eventServing, eventStart, eventFinished} {
		p.announcements[event] = &announcement{isMade: make(chan struct{})}
	}
	return p
}

// serve answers the other generators until ctx is canceled.
func (p *peers) serve(ctx context.Context) error {
	if p.share.Count == 1 {
		return nil
	}
	_, port, _ := net.SplitHostPort(p.addresses[p.share.Index])
	router := http.NewServeMux()
	for event := range p.announcements {
		router.HandleFunc("GET /"+event, func(w http.ResponseWriter, r *http.Request) {
			body, _ := p.waitFor(r.Context(), p.share.Index, event) // An error means that the client has gone.
			_, _ = w.Write(body)
		})
	}
	server := &http.Server{Addr: ":" + port, Handler: router, ReadHeaderTimeout: requestTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	return server.ListenAndServe()
}

func (p *peers) announce(event string, body []byte) {
	p.announcements[event].body = body
	close(p.announcements[event].isMade)
}

// waitFor returns the body of a generator's announcement. That generator need not have started yet.
func (p *peers) waitFor(ctx context.Context, index int, event string) (body []byte, err error) {
	if index == p.share.Index {
		select {
		case <-p.announcements[event].isMade:
			return p.announcements[event].body, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	err = session.Poll(ctx, func() (err error) {
		body, err = p.fetch(ctx, index, event)
		return err
	})
	return body, err
}

func (p *peers) fetch(ctx context.Context, index int, event string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.addresses[index]+"/"+event, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, xrpc.ReadError(response)
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// finish waits until every other generator has finished or exited, for at most timeout.
func (p *peers) finish(ctx context.Context, timeout time.Duration) {
	p.announce(eventFinished, nil)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for index := range p.addresses {
		if index != p.share.Index {
			_, _ = p.fetch(ctx, index, eventFinished) // An error means that it has exited.
		}
	}
}
