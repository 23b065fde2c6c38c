package daemon

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// peekTimeout is how long a new connection may take to show its request. After that it is not deferred.
	peekTimeout = 100 * time.Millisecond
	peekBytes   = 4 << 10
	// roomCheckInterval is how soon a deferred connection is accepted once there is room, and the least time between two without room.
	roomCheckInterval = 10 * time.Millisecond
)

// sortingListener takes connections from the kernel's queue, which has one order for all clients, and returns those of bulk
// requests last. Until then a connection has only its descriptor and a goroutine.
type sortingListener struct {
	net.Listener
	limits socketLimits
	ctx    context.Context // Ends when the listener is closed.

	permits        chan struct{} // One for each connection that is held.
	heldCount      atomic.Int64
	ordinary, bulk chan net.Conn // Unbuffered. Their senders are served in order.
	failures       chan error

	bulkAcceptedAt time.Time // Only the one goroutine that calls Accept uses it.
}

func newSortingListener(ctx context.Context, listener net.Listener, limits socketLimits) *sortingListener {
	l := &sortingListener{
		Listener: listener, limits: limits, ctx: ctx, permits: make(chan struct{}, limits.maxUnservedCount),
		ordinary: make(chan net.Conn), bulk: make(chan net.Conn), failures: make(chan error),
	}
	go l.acceptConnections()
	return l
}

func (l *sortingListener) acceptConnections() {
	for acquirePermits(l.ctx, l.permits, l.limits.all) {
		release := func() { _, _ = <-l.limits.all, <-l.permits }
		socket, err := l.Listener.Accept()
		if err == nil {
			l.heldCount.Add(1)
			go func() {
				l.holdConnection(socket)
				l.heldCount.Add(-1)
				release()
			}()
			continue
		}
		release()
		select {
		case l.failures <- err:
		case <-l.ctx.Done():
			return
		}
	}
}

// holdConnection returns once Accept has taken socket, or has ended.
func (l *sortingListener) holdConnection(socket net.Conn) {
	queue, bulk := l.ordinary, l.limits.bulk
	if len(l.limits.clients)+int(l.heldCount.Load()) > cap(l.limits.clients)*3/4 {
		if r := peekRequest(socket, "POST "+bulk.path); r != nil {
			sessionCount := bulk.findSessionCount(r)
			defer sessionCount.Add(-1)
			if sessionCount.Add(1) >= minBulkRequests {
				queue = l.bulk
				bulk.deferredCount.Add(1)
				defer bulk.deferredCount.Add(-1)
			}
		}
	}
	select {
	case queue <- socket:
	case <-l.ctx.Done():
		_ = socket.Close()
	}
}

// peekRequest returns the head of the first request if that starts with prefix, and otherwise nil. It consumes no input.
func peekRequest(socket net.Conn, prefix string) *http.Request {
	rawSocket, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return nil
	}
	raw, err := rawSocket.SyscallConn()
	if err != nil {
		return nil
	}
	input, buffer := []byte(nil), make([]byte, peekBytes)
	_ = raw.Read(func(descriptor uintptr) (isDone bool) { // The server meets any error again.
		byteCount, _, err := syscall.Recvfrom(int(descriptor), buffer, syscall.MSG_PEEK)
		input = buffer[:max(byteCount, 0)]
		return err != syscall.EAGAIN || socket.SetReadDeadline(time.Now().Add(peekTimeout)) != nil
	})
	_ = socket.SetReadDeadline(time.Time{}) // It fails only if the socket is closed.
	if !bytes.HasPrefix(input, []byte(prefix)) {
		return nil
	}
	r, _ := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(input), len(input)))
	return r
}

func (l *sortingListener) Accept() (net.Conn, error) {
	for {
		// Other clients can hold the room, or fill the queue, for any time.
		if l.limits.hasFewBulkRequests() && time.Since(l.bulkAcceptedAt) >= roomCheckInterval {
			select {
			case socket := <-l.bulk:
				l.bulkAcceptedAt = time.Now()
				return socket, nil
			default:
			}
		}
		select {
		case socket := <-l.ordinary:
			return socket, nil
		default:
		}
		bulk := l.bulk
		var recheck <-chan time.Time
		if !l.limits.hasRoomForBulk() {
			bulk, recheck = nil, time.After(roomCheckInterval)
		}
		select {
		case socket := <-l.ordinary:
			return socket, nil
		case socket := <-bulk:
			l.bulkAcceptedAt = time.Now()
			return socket, nil
		case err := <-l.failures:
			return nil, err
		case <-l.ctx.Done():
			return nil, net.ErrClosed
		case <-recheck:
		}
	}
}

// SyscallConn gives a shutdown the listening socket.
func (l *sortingListener) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := l.Listener.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
