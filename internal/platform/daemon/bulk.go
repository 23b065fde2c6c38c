package daemon

import (
	"net/http"
	"sync/atomic"
)

// bulkResponsesPerClose paces the closing of bulk requests' connections at the limit. Their clients dial again at once, so
// closing each would more than double a request's cost. Closing none would leave the kernel's queue unserved.
const bulkResponsesPerClose = 16

// BulkRequests counts the requests that a node defers in favor of others, each of which holds a connection meanwhile. It keeps
// them below the limit of connections, where every client's new connection would wait behind theirs.
// See journal/decisions/purges-at-the-connection-limit.md. It is safe for concurrent use.
type BulkRequests struct {
	// Limit is the count from which TryBegin fails.
	Limit int

	waitingCount, responseCount atomic.Int64
}

// GetBulkRequests returns the node's count.
func (n *Node) GetBulkRequests() *BulkRequests { return n.sockets.bulk }

// TryBegin counts a request, unless it is refusable and the limit is reached. End must follow a success.
func (b *BulkRequests) TryBegin(isRefusable bool) bool {
	if b.waitingCount.Add(1) > int64(b.Limit) && isRefusable {
		b.End()
		return false
	}
	return true
}

// IsNearLimit reports whether requests should finish soon: a longer wait would no longer slow their clients, but refuse them.
func (b *BulkRequests) IsNearLimit() bool { return b.waitingCount.Load() > int64(b.Limit*2/3) }

// End undoes TryBegin.
func (b *BulkRequests) End() { b.waitingCount.Add(-1) }

// PrepareBulkResponse must precede the response to a refusable one of BulkRequests. It may have the connection closed.
func (n *Node) PrepareBulkResponse(w http.ResponseWriter, r *http.Request) {
	// A forwarded request has no connection of its own.
	if n.sockets.isNearlyFull() && findAcceptedConn(r) != nil && n.sockets.bulk.responseCount.Add(1)%bulkResponsesPerClose == 0 {
		w.Header().Set("Connection", "close")
	}
}

// mustCloseConnections reports whether every response should close its connection. While bulk requests hold a quarter of the
// connections, closing theirs makes the room, and other clients keep their own.
func (l socketLimits) mustCloseConnections() bool {
	return l.isNearlyFull() && l.bulk.waitingCount.Load() < int64(cap(l.clients)/4)
}
