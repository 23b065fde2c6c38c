package replication

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	// maxReplayedBodyBytes bounds the part of a request body that is kept so that the request can be repeated.
	maxReplayedBodyBytes = 8 << 20
	minForwardDelay      = time.Millisecond
	maxForwardDelay      = 50 * time.Millisecond
)

// ForwardToLeader returns a handler that runs handler on the leader, whichever member received the request. It waits
// through an election. If handler returns ErrNotLeader, the request runs again on the next leader, so handler must
// return that error only if it has had no effect and has written no response. A request other than GET is never
// repeated otherwise: if the leader fails during it, the response is ErrOutcomeUnknown.
// The returned handler must be registered on the node's router, under the same route on every member.
func (g *Group) ForwardToLeader(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if isForwarded(r) {
			return g.serveForwarded(handler, w, r)
		}
		body := &recordedBody{source: r.Body}
		var deadline time.Time
		for delay := minForwardDelay; ; delay = min(2*delay, maxForwardDelay) {
			attempt := r.WithContext(r.Context())
			attempt.Body = &bodyReader{body: body}
			err := g.runOnLeader(handler, w, attempt)
			if !errors.Is(err, ErrNotLeader) || !body.canReplay() {
				return err
			}
			if deadline.IsZero() {
				deadline = time.Now().Add(g.getLeaderTimeout())
			} else if time.Now().After(deadline) {
				return ErrNoLeader
			}
			sleep(r.Context(), delay)
			if err := r.Context().Err(); err != nil {
				return err
			}
		}
	}
}

// runOnLeader makes one attempt. It returns ErrNotLeader if the request may be repeated.
func (g *Group) runOnLeader(handler xrpc.HandlerFunc, w http.ResponseWriter, r *http.Request) error {
	var route *leaderRoute
	isRoutable := func() bool {
		route = g.route.Load()
		return route != nil || g.IsLeader()
	}
	if !isRoutable() {
		if err := g.waitForLeader(r.Context(), isRoutable); err != nil {
			return err
		}
	}
	if route == nil {
		return handler(w, r)
	}
	route.forwardedCount.Add(1)
	defer route.forwardedCount.Add(-1)
	if g.route.Load() != route { // The former leader may have been told that no request is in progress.
		return ErrNotLeader
	}
	if g.isQuiescent.Load() {
		g.driverSignal.notify() // Starts to watch the leader.
	}
	return g.forwarder.forward(w, r, route)
}

// serveForwarded never forwards again, so requests cannot loop. The member that received the request retries it.
func (g *Group) serveForwarded(handler xrpc.HandlerFunc, w http.ResponseWriter, r *http.Request) error {
	err := ErrNotLeader
	if !g.IsLeader() { // A newly elected leader first applies its log. A failure to wait leaves IsLeader false.
		_ = g.waitForLeader(r.Context(), func() bool { return g.IsLeader() || g.status.RaftState != raft.StateLeader })
	}
	if g.IsLeader() {
		err = handler(w, r)
	}
	if errors.Is(err, ErrNotLeader) {
		w.Header().Set(notLeaderHeader, "true")
	}
	return err
}

// waitForLeader is waitUntil with the leader timeout.
func (g *Group) waitForLeader(ctx context.Context, condition func() bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, g.getLeaderTimeout(), ErrNoLeader)
	defer cancel()
	return g.waitUntil(ctx, condition)
}

// recordedBody keeps what has been read of a request body, up to maxReplayedBodyBytes.
type recordedBody struct {
	mutex     sync.Mutex // An HTTP transport may still read an attempt's body after the attempt has failed.
	source    io.Reader
	recorded  []byte
	readBytes int
}

func (b *recordedBody) canReplay() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.readBytes == len(b.recorded)
}

// bodyReader reads a recordedBody from its start.
type bodyReader struct {
	body   *recordedBody
	offset int
}

func (r *bodyReader) Read(buffer []byte) (count int, err error) {
	body := r.body
	body.mutex.Lock()
	defer body.mutex.Unlock()
	switch {
	case r.offset < len(body.recorded):
		count = copy(buffer, body.recorded[r.offset:])
	case r.offset < body.readBytes:
		return 0, ErrNoLeader
	default:
		count, err = body.source.Read(buffer)
		if body.readBytes += count; body.readBytes <= maxReplayedBodyBytes {
			body.recorded = append(body.recorded, buffer[:count]...)
		}
	}
	r.offset += count
	return count, err
}

// Close does nothing, because the server closes the source.
func (r *bodyReader) Close() error {
	return nil
}
