// Package changestream serves social.mumble.view.subscribeChanges: the verified changes of a view
// as JSON over WebSocket, with a backfill, filters and a cursor that spans partitions. It also serves
// them to clients of Jetstream.
//
// A consumer that applies every message converges to the repositories. Each subscription has one
// goroutine per partition (package scan), which write to the connection in turn, and one that
// reads it. A slow consumer only delays its own goroutines, and holds one fill and one batch of each feed.
package changestream

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// NSID is the method that Register serves.
	NSID = "social.mumble.view.subscribeChanges"
	// MaxSubscribers is the number of simultaneous subscriptions to one node from other machines, of which one
	// client can have half. As many may come from loopback.
	MaxSubscribers = 64
	// snapshotRecordsPerSecond is shared by a node's subscribers, so that backfills use about one core.
	snapshotRecordsPerSecond = 200_000
	// maxIncomingBytes bounds one message of a subscriber, with the control frames before it.
	maxIncomingBytes = 1 << 20
)

type server struct {
	node                          *daemon.Node
	routing                       *viewstate.Routing
	collections                   viewstate.Collections
	barrier                       CacheBarrier
	subscribers, localSubscribers *scheduler.Budget
	recordRate                    *rate.Limiter
}

// Register serves the partitions of routing on node.Router.
func Register(node *daemon.Node, routing *viewstate.Routing, collections viewstate.Collections, barrier CacheBarrier) {
	s := &server{
		node: node, routing: routing, collections: collections, barrier: barrier, subscribers: scheduler.NewBudget(MaxSubscribers), localSubscribers: scheduler.NewBudget(MaxSubscribers),
		recordRate: rate.NewLimiter(snapshotRecordsPerSecond, snapshotRecordsPerSecond),
	}
	promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "view_change_subscribers", Help: "Open subscriptions to " + NSID + " and " + JetstreamPath + "."},
		func() float64 { return float64(s.subscribers.Used() + s.localSubscribers.Used()) })
	node.Router.Query(NSID, s.serve)
	node.Router.HandleFunc("GET "+JetstreamPath, s.serveJetstream)
	node.LongRequests = daemon.LongRequests{Path: JetstreamPath, MaxBytes: maxJetstreamHeadBytes}
}

func (s *server) serve(w http.ResponseWriter, r *http.Request) error {
	filter, err := parseFilter(r.URL.Query(), s.collections)
	if err != nil {
		return err
	}
	cursors, err := parseCursor(r.URL.Query().Get("cursor"), filter)
	if err != nil {
		return err
	}
	return s.serveWebSocket(w, r, func() error { return nil }, rejectMessage, func(ctx context.Context, connection *connection) error {
		subscription := &subscription{connection: connection, filter: filter, barrier: s.barrier, recordRate: s.recordRate, cursors: cursors, pendingRevs: make(map[ids.DID]ids.TID)}
		return readPartitions(ctx, s.routing, subscription.readPartition)
	})
}

func rejectMessage([]byte) error { return errors.New(NSID + " accepts no messages") }

// serveWebSocket calls prepare before the handshake, and then send with a context that ends when the subscriber disconnects, receive fails or the node stops.
func (s *server) serveWebSocket(w http.ResponseWriter, r *http.Request, prepare func() error, receive func([]byte) error, send func(context.Context, *connection) error) error {
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return xrpc.NewError(http.StatusUpgradeRequired, "UpgradeRequired", "%s is a WebSocket endpoint", r.URL.Path)
	}
	if err := s.routing.Table().CheckComplete(); err != nil {
		return xrpc.Unavailable("%v", err)
	}
	client, subscribers := ratelimit.GetClientKey(r), s.subscribers
	if address, err := netip.ParseAddr(client); err == nil && address.IsLoopback() {
		client, subscribers = r.RemoteAddr, s.localSubscribers // The operator's own programs do not share one limit.
	}
	if !subscribers.TryAcquire(client, 1) {
		return xrpc.Unavailable("this node has %d of %d subscribers, and a client may have no more than remain", subscribers.Used(), MaxSubscribers)
	}
	defer subscribers.Release(client, 1)
	if err := prepare(); err != nil {
		return err
	}
	conn, _, _, err := ws.UpgradeHTTP(r, w)
	if conn != nil {
		defer conn.Close()
	}
	if err == nil {
		ctx := s.node.Scheduler.WithClient(r.Context(), ratelimit.GetClientKey(r))
		s.node.Logger.Debug("change subscription ended", "address", conn.RemoteAddr(), "error", runConnection(ctx, conn, receive, send))
	}
	return nil // The upgrader has answered a malformed handshake itself.
}

// runConnection returns when the subscriber disconnects or stalls, or the node stops.
func runConnection(ctx context.Context, conn net.Conn, receive func([]byte) error, send func(context.Context, *connection) error) error {
	connection := newConnection(conn)
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection.ctx, connection.turns = ctx, scheduler.NewContextTurns(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	reader.Go(func() {
		defer cancel()
		turns := scheduler.NewContextTurns(ctx)
		for {
			// This answers pings, and fails at a close frame.
			message, _, err := wsutil.ReadClientData(struct {
				io.Reader
				io.Writer
			}{io.LimitReader(conn, maxIncomingBytes), connection})
			if err != nil || turns.Take(ctx, scheduler.Bulk) != nil { // Options with thousands of DIDs take milliseconds.
				return
			}
			err = receive(message)
			if turns.Release(); err != nil {
				connection.sendClose(err)
				return
			}
		}
	})
	return send(ctx, connection)
}
