package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

// packet is the data of one Write or, without data, the end of the stream.
type packet struct {
	data  []byte
	dueAt time.Time
}

// conn is one end of a connection. Its buffer is unlimited, so Write never blocks. One goroutine at a time may read.
type conn struct {
	network *Network
	process *Process
	peer    *conn
	port    int
	timer   *time.Timer // Wakes the reader.

	packets               []packet
	readDeadline, resetAt time.Time
	isClosed              bool
	isOrphan              bool // The peer has lost power.
	hasUnacknowledgedData bool
}

func (p *Process) addConn(port int) *conn {
	c := &conn{network: p.machine.network, process: p, port: port, timer: time.NewTimer(0)}
	p.conns = append(p.conns, c)
	return c
}

// findNextEvent returns the earliest time at which Read has a result, or the zero time.
func (c *conn) findNextEvent() time.Time {
	next := c.readDeadline
	consider := func(at time.Time) {
		if !at.IsZero() && (next.IsZero() || at.Before(next)) {
			next = at
		}
	}
	if c.isClosed {
		return time.Now()
	}
	if c.canReceive() {
		if len(c.packets) > 0 {
			consider(c.packets[0].dueAt)
		} else {
			consider(c.resetAt)
		}
	}
	return next
}

func (c *conn) canReceive() bool {
	return !c.network.isBlocked(c.peer.process.machine, c.process.machine)
}

func (c *conn) wakeReader() {
	if next := c.findNextEvent(); !next.IsZero() {
		c.timer.Reset(time.Until(next))
	}
}

func (c *conn) scheduleReset(delay time.Duration) {
	if at := time.Now().Add(delay); c.resetAt.IsZero() || at.Before(c.resetAt) {
		c.resetAt = at
		c.wakeReader()
	}
}

func hasPassed(at time.Time) bool { return !at.IsZero() && !time.Now().Before(at) }

func (c *conn) Read(buffer []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for !hasPassed(c.findNextEvent()) {
		c.wakeReader()
		c.network.mutex.Unlock()
		<-c.timer.C
		c.network.mutex.Lock()
	}
	switch {
	case c.isClosed:
		return 0, net.ErrClosed
	case hasPassed(c.readDeadline):
		return 0, os.ErrDeadlineExceeded
	case len(c.packets) == 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: syscall.ECONNRESET}
	case c.packets[0].data == nil:
		return 0, io.EOF
	}
	byteCount := copy(buffer, c.packets[0].data)
	if c.packets[0].data = c.packets[0].data[byteCount:]; len(c.packets[0].data) == 0 {
		c.packets = c.packets[1:]
	}
	return byteCount, nil
}

func (c *conn) Write(data []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	switch {
	case c.isClosed:
		return 0, net.ErrClosed
	case hasPassed(c.resetAt) && c.canReceive():
		return 0, &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
	case c.isOrphan && c.peer.process.machine.isOff:
		c.hasUnacknowledgedData = true
	case c.peer.isClosed:
		c.scheduleReset(2 * c.network.config.MaxLatency)
	case len(data) > 0:
		c.send(bytes.Clone(data))
	}
	return len(data), nil
}

func (c *conn) send(data []byte) {
	c.peer.packets = append(c.peer.packets, packet{data, time.Now().Add(c.network.drawDuration(c.network.config.MaxLatency))})
	c.peer.wakeReader()
}

func (c *conn) close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.process.conns = slices.DeleteFunc(c.process.conns, func(other *conn) bool { return other == c })
	c.wakeReader()
	c.send(nil)
}

func (c *conn) Close() error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.close()
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.readDeadline = deadline
	c.wakeReader()
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *conn) SetWriteDeadline(time.Time) error     { return nil }
func (c *conn) LocalAddr() net.Addr                  { return newAddress(c.port) }
func (c *conn) RemoteAddr() net.Addr                 { return newAddress(c.peer.port) }
