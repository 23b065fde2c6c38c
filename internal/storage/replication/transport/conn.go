package transport

import (
	"bufio"
	"cmp"
	"net"
	"sync"
)

const (
	maxRecordBytes    = 16 << 10
	maxCoalescedBytes = 256 << 10
)

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxCoalescedBytes) }}

// securedConn is a TLS connection that sends the records of one Write together, instead of with a system call each.
type securedConn struct {
	net.Conn
	transport  *coalescingConn
	writeMutex sync.Mutex
}

func (c *securedConn) Write(buffer []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(buffer) <= maxRecordBytes {
		return c.Conn.Write(buffer)
	}
	c.transport.startBuffering()
	count, err := c.Conn.Write(buffer)
	return count, cmp.Or(err, c.transport.flush())
}

// Close omits TLS's closing alert, whose write would block for seconds on a stalled peer.
func (c *securedConn) Close() error {
	return c.transport.Close()
}

// coalescingConn buffers the writes between startBuffering and flush.
type coalescingConn struct {
	net.Conn
	mutex  sync.Mutex // TLS also writes alerts from Read.
	writer *bufio.Writer
}

func (c *coalescingConn) startBuffering() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writer = writerPool.Get().(*bufio.Writer)
	c.writer.Reset(c.Conn)
}

func (c *coalescingConn) Write(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer != nil {
		return c.writer.Write(buffer)
	}
	return c.Conn.Write(buffer)
}

func (c *coalescingConn) flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.writer.Flush()
	c.writer.Reset(nil)
	writerPool.Put(c.writer)
	c.writer = nil
	return err
}
