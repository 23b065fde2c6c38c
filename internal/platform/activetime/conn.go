package activetime

import (
	"errors"
	"net"
	"sync"
	"time"
)

// Conn is a connection whose deadlines are postponed by pauses of this process.
type Conn struct {
	net.Conn
	read, write deadline
}

// WrapConn takes over the deadlines of conn.
func WrapConn(conn net.Conn) *Conn {
	return &Conn{Conn: conn, read: newDeadline(conn.SetReadDeadline), write: newDeadline(conn.SetWriteDeadline)}
}

func (c *Conn) SetReadDeadline(at time.Time) error  { return c.read.set(at) }
func (c *Conn) SetWriteDeadline(at time.Time) error { return c.write.set(at) }
func (c *Conn) SetDeadline(at time.Time) error      { return errors.Join(c.read.set(at), c.write.set(at)) }

// Close also stops the timers, which would retain the connection.
func (c *Conn) Close() error {
	err := c.Conn.Close()
	_ = c.SetDeadline(time.Time{}) // It fails, because the connection is closed.
	return err
}

// deadline belongs to one direction of a connection.
type deadline struct {
	mutex       sync.Mutex // Keeps timer and the socket consistent.
	timer       *Timer
	setOnSocket func(time.Time) error
}

func newDeadline(setOnSocket func(time.Time) error) deadline {
	return deadline{setOnSocket: setOnSocket, timer: NewTimer(func() { _ = setOnSocket(time.Now()) })} // It fails only if the socket is closed.
}

func (d *deadline) set(at time.Time) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer.Stop()
	timeout := time.Until(at) // Negative for the zero time.
	if timeout <= 0 {
		return d.setOnSocket(at)
	}
	err := d.setOnSocket(time.Time{})
	if err == nil {
		d.timer.Reset(timeout)
	}
	return err
}
