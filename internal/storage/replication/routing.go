package replication

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/forward"
)

const (
	// formerLeaderTimeout is how long a forwarded request waits for a former leader that has become silent since it led.
	formerLeaderTimeout = 2 * time.Second
	minForwardDelay     = time.Millisecond
	maxForwardDelay     = 50 * time.Millisecond
	// maxStandaloneReplayBytes is above the body of any request that can be overtaken. A standalone member has no other
	// reason to repeat one, and so does not copy a larger body to its disk.
	maxStandaloneReplayBytes = 8 << 20
)

// routing is the state with which requests find the leader.
type routing struct {
	forwarder  *forward.Forwarder          // Nil for a standalone member.
	current    atomic.Pointer[leaderRoute] // Nil unless another member is known to lead.
	advertised atomic.Pointer[responseHeaders]
	// silent leads to a leader that was lost by its silence, until the next one is known. Group.mutex protects it.
	silent *leaderRoute
}

// responseHeaders holds the values of Mumble-Members, Mumble-Leader and Mumble-Service, which responses share.
type responseHeaders struct {
	members, leader, service []string
}

// ForwardToLeader returns a handler that runs handler on the leader, whichever member received the request. It waits
// through an election. If handler returns ErrNotLeader, the request runs again on the next leader, so handler must
// return that error only if it has had no effect and has written no response. A request other than GET is never
// repeated otherwise: if the leader fails during it, the response is ErrOutcomeUnknown.
// The returned handler must be registered on the node's router, under the same route on every member.
func (g *Group) ForwardToLeader(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return g.forwardToLeader(handler, func(err error) error { return err })
}

// ForwardRepeatable is ForwardToLeader for a request that may take effect twice. It also repeats one whose outcome is unknown.
func (g *Group) ForwardRepeatable(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	allowRepetition := func(err error) error {
		if errors.Is(err, ErrOutcomeUnknown) {
			return ErrNotLeader
		}
		return err
	}
	return g.forwardToLeader(func(w http.ResponseWriter, r *http.Request) error { return allowRepetition(handler(w, r)) }, allowRepetition)
}

// forwardToLeader applies convertError to the result of each attempt.
func (g *Group) forwardToLeader(handler xrpc.HandlerFunc, convertError func(error) error) xrpc.HandlerFunc {
	window := new(leaderWindow)
	return g.guardResponse(func(w http.ResponseWriter, r *http.Request) error {
		if forward.IsForwarded(r) {
			return g.serveForwarded(handler, w, r)
		}
		if g.routing.forwarder == nil && r.ContentLength > maxStandaloneReplayBytes {
			return g.runOnLeader(handler, window, w, r, "")
		}
		body := forward.RecordBody(r.Body, g.node.FS, g.node.DataDir)
		defer body.Close()
		var retryCtx context.Context // Starts at the first refusal.
		ticket, overtakenCount, delay := "", 0, minForwardDelay
		for {
			if !g.IsLeader() {
				if err := body.Prefetch(r.ContentLength); err != nil {
					return err
				}
			}
			attempt := r.WithContext(r.Context())
			attempt.Body = body.NewReader()
			err := convertError(g.runOnLeader(handler, window, w, attempt, ticket))
			if !errors.Is(err, ErrNotLeader) || !body.CanReplay() {
				return err
			}
			if overtaken, isOvertaken := errors.AsType[*OvertakenError](err); isOvertaken {
				if overtakenCount++; overtakenCount == maxOvertakenAttempts || r.Context().Err() != nil {
					return err
				}
				ticket = overtaken.Ticket
				continue // A delay would let further requests overtake this one.
			}
			if retryCtx == nil {
				var cancel context.CancelFunc
				retryCtx, cancel = g.withLeaderTimeout(r.Context())
				defer cancel()
			}
			_ = syncutil.Sleep(retryCtx, delay, nil)
			delay = min(2*delay, maxForwardDelay)
			if err := context.Cause(retryCtx); err != nil {
				return err
			}
		}
	})
}

// runOnLeader makes one attempt. It returns ErrNotLeader if the request may be repeated.
func (g *Group) runOnLeader(handler xrpc.HandlerFunc, window *leaderWindow, w http.ResponseWriter, r *http.Request, ticket string) error {
	var route *leaderRoute
	isRoutable := func() bool {
		route = g.routing.current.Load()
		return route != nil || g.IsLeader()
	}
	if !isRoutable() {
		if err := g.waitForLeader(r.Context(), isRoutable); err != nil {
			return err
		}
	}
	if err := g.confirmClient(r, ticket); err != nil {
		return err
	}
	if route == nil {
		return handler(w, r)
	}
	route.requestCount.Add(1)
	defer route.requestCount.Add(-1)
	route.forwardedCount.Add(1)
	defer route.forwardedCount.Add(-1)
	if g.routing.current.Load() != route { // The former leader may have been told that no request is in progress.
		return ErrNotLeader
	}
	if g.quiescence.isActive.Load() {
		g.signals.driver.Notify() // Starts to watch the leader.
	}
	g.metrics.forwardedRequests.Inc()
	return g.routing.forwarder.Forward(route.ctx, w, r, route.url, window.getForRoute(route))
}

// leaderWindow starts a forward.Window for each leader. The requests that a failed one has delayed say nothing about its successor.
type leaderWindow struct{ current atomic.Pointer[routeWindow] }

type routeWindow struct {
	forward.Window
	route *leaderRoute
}

func (w *leaderWindow) getForRoute(route *leaderRoute) *forward.Window {
	current := w.current.Load()
	if current == nil || current.route != route {
		current = &routeWindow{route: route}
		w.current.Store(current)
	}
	return &current.Window
}

// serveForwarded never forwards again, so requests cannot loop. The member that received the request retries it.
func (g *Group) serveForwarded(handler xrpc.HandlerFunc, w http.ResponseWriter, r *http.Request) error {
	err := ErrNotLeader
	if !g.IsLeader() { // A newly elected leader first applies its log. A failure to wait leaves IsLeader false.
		_ = g.waitForLeader(r.Context(), func() bool { return g.IsLeader() || g.status.RaftState != raft.StateLeader })
	}
	if err := r.Context().Err(); err != nil { // The client left while the request was in transit.
		return err
	}
	if g.IsLeader() {
		err = handler(w, r)
	}
	if errors.Is(err, ErrNotLeader) {
		w.Header().Set(forward.NotLeaderHeader, "true")
	}
	if overtaken, isOvertaken := errors.AsType[*OvertakenError](err); isOvertaken {
		w.Header().Set(forward.TicketHeader, overtaken.Ticket)
	}
	return err
}

// waitForLeader is waitUntil with the leader timeout.
func (g *Group) waitForLeader(ctx context.Context, condition func() bool) error {
	ctx, cancel := g.withLeaderTimeout(ctx)
	defer cancel()
	return g.waitUntil(ctx, condition)
}

// leaderRoute is the way to one leader. Its context ends once that member neither leads nor responds, so that
// forwarded requests do not wait for a paused or unreachable member.
type leaderRoute struct {
	*peer
	ctx          context.Context
	cancel       context.CancelFunc
	requestCount atomic.Int64 // The part of peer.forwardedCount that uses this route.
}

// updateRoute follows a change of leader. It requires mutex.
func (g *Group) updateRoute() {
	if former := g.routing.current.Swap(nil); former != nil {
		g.tasks.Go(func() { g.watchFormerLeader(former) })
		if g.clock.silentTicks >= ticksPerElection/2 { // Unlike the time, the ticks exclude a pause of this process.
			g.routing.silent = former
		}
	}
	g.clock.silentTicks = 0
	// The election has waited for that member already, and its clients can now repeat their requests.
	if former := g.routing.silent; former != nil && g.status.Lead != raft.None {
		if g.routing.silent = nil; time.Since(former.heardAt) > g.config.LeaderTimeout/20 {
			former.cancel()
		}
	}
	leader := g.peers.byID[g.status.Lead]
	if leader == nil {
		return
	}
	ctx, cancel := context.WithCancel(g.lifetime)
	g.routing.current.Store(&leaderRoute{peer: leader, ctx: ctx, cancel: cancel})
}

// watchFormerLeader ends a route once its requests are complete, or its member has been silent for formerLeaderTimeout.
func (g *Group) watchFormerLeader(route *leaderRoute) {
	defer route.cancel()
	silence := activetime.NewTimer(route.cancel)
	silence.Reset(formerLeaderTimeout)
	defer silence.Stop()
	for keepaliveCount := route.keepaliveCount.Load(); route.requestCount.Load() > 0 && route.ctx.Err() == nil; {
		g.updateRaft(g.broadcastAnnouncement) // A member answers any message with a keepalive.
		_ = syncutil.Sleep(route.ctx, formerLeaderTimeout/8, nil)
		if count := route.keepaliveCount.Load(); count != keepaliveCount {
			keepaliveCount = count
			silence.Reset(formerLeaderTimeout)
		}
	}
}
