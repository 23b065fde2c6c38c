package daemon

import (
	"hash/maphash"
	"net/http"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// A request that a node delays in favor of others holds a connection meanwhile, and its client opens more. Near the limit,
// every other client's new connection would wait behind those. See journal/decisions/purges-at-the-connection-limit.md.

const (
	// minBulkRequests is the number of a session's concurrent requests from which its further ones are bulk requests.
	minBulkRequests = 3
	// bulkResponsesPerClose paces the closing of their connections, which lets the deferred ones take turns. Their clients
	// dial again at once, so closing each would more than double a request's cost.
	bulkResponsesPerClose = 16
)

// bulkRequests counts the requests of the deferrable procedure while connections are scarce. It is safe for concurrent use.
type bulkRequests struct {
	// path is empty if the node has no such procedure. It and bySession are set before the node serves.
	path string
	// bySession is indexed by a hash of the Authorization header, and includes the requests of deferred connections. The header is
	// not verified, but only its owner knows it. A collision can delay a new connection, and refuses nothing.
	bySession *[1 << 16]atomic.Int32
	// runningCount is that of the requests in handlers, and deferredCount that of the connections which wait for them.
	runningCount, deferredCount, responseCount atomic.Int64
}

var sessionSeed = maphash.MakeSeed()

func (b *bulkRequests) findSessionCount(r *http.Request) *atomic.Int32 {
	return &b.bySession[uint16(maphash.String(sessionSeed, r.Header.Get("Authorization")))]
}

// DeferConnections wraps the handler of the node's one procedure that clients send in bulk. Near the limit of connections, a new
// one that starts with it waits for all others, if its session has several such requests in progress. It precedes serving.
func (n *Node) DeferConnections(nsid string, handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	limits, bulk := n.sockets, n.sockets.bulk
	bulk.path, bulk.bySession = xrpc.PathPrefix+nsid, new([1 << 16]atomic.Int32)
	return func(w http.ResponseWriter, r *http.Request) error {
		if !limits.isFullerThan(1, 4) || findAcceptedConn(r) == nil { // A forwarded request has no connection of its own.
			return handler(w, r)
		}
		sessionCount := bulk.findSessionCount(r)
		isBulk := sessionCount.Add(1) >= minBulkRequests
		defer sessionCount.Add(-1)
		bulk.runningCount.Add(1)
		defer bulk.runningCount.Add(-1)
		if isBulk && (bulk.deferredCount.Load() > 0 || !limits.hasRoomForBulk()) && bulk.responseCount.Add(1)%bulkResponsesPerClose == 0 {
			w.Header().Set("Connection", "close")
		}
		return handler(w, r)
	}
}

// hasRoomForBulk leaves an eighth of the connections to other clients.
func (l socketLimits) hasRoomForBulk() bool { return len(l.clients) <= cap(l.clients)*7/8 }

// hasFewBulkRequests reports whether they hold less than their guaranteed share of the connections, and so are not the cause of a shortage.
func (l socketLimits) hasFewBulkRequests() bool {
	return l.bulk.runningCount.Load() < int64(cap(l.clients)/32)
}

// mustCloseConnections reports whether every response should close its connection. While bulk requests hold a quarter of the
// connections, closing theirs makes the room, and other clients keep their own.
func (l socketLimits) mustCloseConnections() bool {
	return l.isNearlyFull() && l.bulk.runningCount.Load() < int64(cap(l.clients)/4)
}
