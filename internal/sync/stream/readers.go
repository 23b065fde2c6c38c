package stream

import (
	"fmt"
	"net"
	"time"
)

const maxHandshakeBytes = 64 << 10

// idleReader fails a read during which nothing arrives for timeout.
type idleReader struct {
	conn      net.Conn
	timeout   time.Duration
	wasFilled bool // The last read filled its buffer.
}

func (r *idleReader) Read(buffer []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
		return 0, err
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
