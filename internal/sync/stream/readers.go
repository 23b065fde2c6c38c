package stream

import (
	"fmt"
	"net"
	"time"
)

const maxHandshakeBytes = 64 << 10

// deadlineSteps is how often, within one timeout, an idleReader moves its deadline. That costs a fifth of a read.
const deadlineSteps = 32

// idleReader fails a read during which nothing arrives for timeout, or at most one step less.
type idleReader struct {
	conn      net.Conn
	timeout   time.Duration
	movedAt   time.Time // When the deadline was set.
	wasFilled bool      // The last read filled its buffer.
}

func (r *idleReader) Read(buffer []byte) (int, error) {
	if time.Since(r.movedAt) >= r.timeout/deadlineSteps {
		r.movedAt = time.Now()
		if err := r.conn.SetReadDeadline(r.movedAt.Add(r.timeout)); err != nil {
			return 0, err
		}
	}
	byteCount, err := r.conn.Read(buffer)
	r.wasFilled = byteCount == len(buffer)
	return byteCount, err
}

// handshakeLimiter bounds the handshake response, whose lines the WebSocket
// library would otherwise buffer without limit.
type handshakeLimiter struct {
	net.Conn
	byteCount int
	lifted    bool
}

func (l *handshakeLimiter) wrap(conn net.Conn) net.Conn {
	l.Conn = conn
	return l
}

func (l *handshakeLimiter) lift() { l.lifted = true }

func (l *handshakeLimiter) Read(buffer []byte) (int, error) {
	if !l.lifted && l.byteCount > maxHandshakeBytes {
		return 0, fmt.Errorf("handshake response exceeds %d bytes", maxHandshakeBytes)
	}
	byteCount, err := l.Conn.Read(buffer)
	l.byteCount += byteCount
	return byteCount, err
}
