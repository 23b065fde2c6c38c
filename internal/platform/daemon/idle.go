package daemon

import (
	"sync"
	"sync/atomic"
	"time"
)

// idleScanInterval is how long a connection must be without a request before a node that is nearly full closes it.
const idleScanInterval = time.Second

// requestActivity records the requests of one accepted connection.
type requestActivity struct {
	runningCount atomic.Int32
	// wasIdleAtScan is cleared by the end of each request.
	wasIdleAtScan atomic.Bool
}

func (a *requestActivity) beginRequest() { a.runningCount.Add(1) }

func (a *requestActivity) endRequest() {
	a.wasIdleAtScan.Store(false)
	a.runningCount.Add(-1)
}

// idleCloser keeps idle connections from excluding new ones at the limit of connections.
type idleCloser struct {
	connections sync.Map // The keys are the open *countingConn.
	isScheduled atomic.Bool
}

// scheduleIdleScan scans the connections at every idleScanInterval for as long as the node is nearly full.
func (l *countingListener) scheduleIdleScan() {
	if !l.isNearlyFull() || l.ctx.Err() != nil || l.idle.isScheduled.Swap(true) {
		return
	}
	time.AfterFunc(idleScanInterval, func() {
		l.idle.closeIdleConnections()
		l.idle.isScheduled.Store(false)
		l.scheduleIdleScan()
	})
}

// closeIdleConnections closes those that have had no request since the previous call. One that has unread input is not
// idle: the node is late.
func (c *idleCloser) closeIdleConnections() {
	for key := range c.connections.Range {
		conn := key.(*countingConn)
		if conn.activity.runningCount.Load() == 0 && conn.activity.wasIdleAtScan.Swap(true) && !hasUnreadInput(conn) {
			_ = conn.Close() // Its goroutine ends at the failed read.
		}
	}
}
