package replication

import (
	"context"
	"net"
	"sync"
	"time"
)

// The receiver of a stream of messages answers its bytes with keepalives, by which the sender notices a dead connection.

// idleKeepaliveInterval keeps proxies from closing an idle stream.
const idleKeepaliveInterval = 10 * time.Second

// monitoredConn is the sending end.
type monitoredConn struct {
	net.Conn
	timeout time.Duration // From a write to the next keepalive.

	mutex      sync.Mutex
	isAwaiting bool
}

func (c *monitoredConn) Write(buffer []byte) (int, error) {
	if err := c.setAwaiting(true); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

// awaitKeepalive fails if one is overdue.
func (c *monitoredConn) awaitKeepalive() error {
	if _, err := c.Read(make([]byte, 1)); err != nil {
		return err
	}
	return c.setAwaiting(false)
}

func (c *monitoredConn) setAwaiting(isAwaiting bool) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isAwaiting {
		err = c.SetReadDeadline(time.Now().Add(idleKeepaliveInterval + c.timeout))
	} else if !c.isAwaiting {
		err = c.SetReadDeadline(time.Now().Add(c.timeout))
	}
	c.isAwaiting = isAwaiting
	return err
}

// acknowledgingConn is the receiving end.
type acknowledgingConn struct {
	net.Conn
	received signal
}

func (c *acknowledgingConn) Read(buffer []byte) (int, error) {
	defer c.received.notify()
	return c.Conn.Read(buffer)
}

// sendKeepalives sends one at once, one after each Read but at most every minInterval, and one every idleInterval.
func (c *acknowledgingConn) sendKeepalives(ctx context.Context, minInterval, idleInterval time.Duration) error {
	for ctx.Err() == nil {
		if _, err := c.Write([]byte{0}); err != nil {
			return err
		}
		sentAt := time.Now()
		select {
		case <-ctx.Done():
		case <-time.After(idleInterval):
		case <-c.received:
			sleep(ctx, minInterval-time.Since(sentAt))
		}
	}
	return nil
}
