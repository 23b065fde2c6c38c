package daemon

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// idleScanInterval is how long a connection must be idle before a node that lacks connections closes it.
	idleScanInterval = time.Second
	// minBodyBytesPerScan is what a request that waits for its body must receive in that time, or it is idle too.
	minBodyBytesPerScan = 1 << 10
)

// requestActivity records the requests of one accepted connection.
type requestActivity struct {
	runningCount atomic.Int32
	// wasIdleAtScan is cleared by the start and the end of each request, and by the progress of its body.
	wasIdleAtScan atomic.Bool
}

func (a *requestActivity) beginRequest() {
	a.wasIdleAtScan.Store(false)
	a.runningCount.Add(1)
}

func (a *requestActivity) endRequest() {
	a.wasIdleAtScan.Store(false)
	a.runningCount.Add(-1)
}

// trackBody returns a copy of r that does not count as running while it waits for its body.
func (a *requestActivity) trackBody(r *http.Request) *http.Request {
	tracked := r.WithContext(r.Context())
	tracked.Body = &trackedBody{ReadCloser: r.Body, activity: a}
	return tracked
}

type trackedBody struct {
	io.ReadCloser
	activity      *requestActivity
	receivedBytes int // Since the last progress.
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	b.activity.runningCount.Add(-1)
	defer b.activity.runningCount.Add(1)
	byteCount, err := b.ReadCloser.Read(buffer)
	if b.receivedBytes += byteCount; b.receivedBytes >= minBodyBytesPerScan {
		b.receivedBytes = 0
		b.activity.wasIdleAtScan.Store(false)
	}
	return byteCount, err
}

// idleCloser keeps idle connections from excluding new ones at the limit of connections.
type idleCloser struct {
	connections sync.Map // The keys are the open *countingConn.
	isScheduled atomic.Bool
}

// scheduleIdleScan scans the connections at every idleScanInterval while three quarters of them are in use. That is
// before the node is nearly full, and refuses to proxy requests.
func (l *countingListener) scheduleIdleScan() {
	if !l.isFullerThan(3, 4) || l.ctx.Err() != nil || l.idle.isScheduled.Swap(true) {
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
