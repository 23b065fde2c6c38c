package daemon

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
)

// getConnectionLimit leaves a quarter of the process's file descriptors to its files and outgoing connections. A store
// that cannot open a file stops the node.
func getConnectionLimit() (int, error) {
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return 0, fmt.Errorf("read the limit of open files: %w", err)
	}
	return int(min(fileLimit.Cur, 1<<30)) / 4 * 3, nil
}

// countingListener counts traffic, and limits the open connections. Further ones wait in the kernel's queue.
type countingListener struct {
	net.Listener
	traffic *trafficCounters
	permits chan struct{} // One element per open connection.
	ctx     context.Context
	cancel  context.CancelFunc
}

func newCountingListener(listener net.Listener, traffic *trafficCounters, maxConnections int) *countingListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &countingListener{Listener: listener, traffic: traffic, permits: make(chan struct{}, maxConnections), ctx: ctx, cancel: cancel}
}

func (l *countingListener) Accept() (net.Conn, error) {
	select {
	case l.permits <- struct{}{}:
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
	socket, err := l.Listener.Accept()
	if err != nil {
		<-l.permits
		return nil, err
	}
	conn := l.traffic.wrapConn(socket)
	conn.onClose = sync.OnceFunc(func() { <-l.permits })
	return conn, nil
}

func (l *countingListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// isNearlyFull tells the server to close connections after their responses, so that a peer's new one is accepted soon.
func (l *countingListener) isNearlyFull() bool {
	return len(l.permits) > cap(l.permits)*15/16
}
