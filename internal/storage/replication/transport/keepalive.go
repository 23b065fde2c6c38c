package transport

import (
	"context"
	"net"
	"sync"
	"time"
)

// The receiver of a stream of messages answers its bytes with keepalives, by which the sender notices a dead connection.

// IdleKeepaliveInterval keeps proxies from closing an idle stream.
const IdleKeepaliveInterval = 10 * time.Second

// MonitoredConn is the sending end.
type MonitoredConn struct {
	net.Conn
	Timeout time.Duration // From a write to the next keepalive.

	mutex      sync.Mutex
	isAwaiting bool
}

func (c *MonitoredConn) Write(buffer []byte) (int, error) {
	if err := c.setAwaiting(true); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

// AwaitKeepalive fails if one is overdue.
func (c *MonitoredConn) AwaitKeepalive() error {
	if _, err := c.Read(make([]byte, 1)); err != nil {
		return err
	}
	return c.setAwaiting(false)
}

func (c *MonitoredConn) setAwaiting(isAwaiting bool) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isAwaiting {
		err = c.SetReadDeadline(time.Now().Add(IdleKeepaliveInterval + c.Timeout))
	} else if !c.isAwaiting {
		err = c.SetReadDeadline(time.Now().Add(c.Timeout))
	}
	c.isAwaiting = isAwaiting
	return err
}

// AcknowledgingConn is the receiving end.
type AcknowledgingConn struct {
	net.Conn
	received chan struct{}
}

// NewAcknowledgingConn wraps conn. The caller runs SendKeepalives.
func NewAcknowledgingConn(conn net.Conn) *AcknowledgingConn {
	return &AcknowledgingConn{Conn: conn, received: make(chan struct{}, 1)}
}

func (c *AcknowledgingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	select {
	case c.received <- struct{}{}:
	default:
	}
	return count, err
}

// SendKeepalives sends one at once, one after each Read but at most every minInterval, and one every idleInterval.
func (c *AcknowledgingConn) SendKeepalives(ctx context.Context, minInterval, idleInterval time.Duration) error {
	for ctx.Err() == nil {
		if _, err := c.Write([]byte{0}); err != nil {
			return err
		}
		sentAt := time.Now()
		select {
		case <-ctx.Done():
		case <-time.After(idleInterval):
		case <-c.received:
			select {
			case <-ctx.Done():
			case <-time.After(minInterval - time.Since(sentAt)):
			}
		}
	}
	return nil
}
