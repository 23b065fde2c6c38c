package daemon

import (
	"context"
	"net"
	"sync"
	"syscall"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/scheduler"
)

// countingListener counts traffic, and limits the open connections. Further ones wait in the kernel's queue.
type countingListener struct {
	net.Listener
	socketLimits
	traffic   *trafficCounters
	responses *scheduler.StallPool
	idle      idleCloser
	ctx       context.Context
	cancel    context.CancelFunc
}

func newCountingListener(listener net.Listener, traffic *trafficCounters, limits socketLimits) *countingListener {
	ctx, cancel := context.WithCancel(context.Background())
	if limits.bulk.path != "" && limits.maxUnservedCount > 0 {
		listener = newSortingListener(ctx, listener, limits)
	}
	return &countingListener{
		Listener: listener, socketLimits: limits, traffic: traffic, responses: scheduler.NewStallPool(maxUnsentResponseBytes), ctx: ctx, cancel: cancel,
	}
}

func (l *countingListener) Accept() (net.Conn, error) {
	l.scheduleIdleScan()
	if !acquirePermits(l.ctx, l.clients, l.all) {
		return nil, net.ErrClosed
	}
	release := func() { _, _ = <-l.all, <-l.clients }
	socket, err := l.Listener.Accept()
	if err != nil {
		release()
		return nil, err
	}
	conn := l.traffic.wrapConn(socket)
	conn.onClose = sync.OnceFunc(func() {
		l.idle.connections.Delete(conn)
		release()
	})
	conn.guard.pool, conn.guard.timer = l.responses, activetime.NewTimer(conn.abortWrite)
	l.idle.connections.Store(conn, nil)
	return conn, nil
}

// hasUnreadRequest reports whether a connection waits to be accepted, or an idle one has input.
func (l *countingListener) hasUnreadRequest() bool {
	if socket, isSocket := l.Listener.(syscall.Conn); isSocket && l.ctx.Err() == nil && hasUnreadInput(socket) {
		return true
	}
	if sorting, isSorting := l.Listener.(*sortingListener); isSorting && sorting.heldCount.Load() > 0 {
		return true
	}
	for key := range l.idle.connections.Range {
		if conn := key.(*countingConn); conn.activity.runningCount.Load() == 0 && hasUnreadInput(conn) {
			return true
		}
	}
	return false
}

func (l *countingListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
