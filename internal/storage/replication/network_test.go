package replication_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"mumble.social/mumble/internal/platform/netclient"
)

// link is one direction between two nodes, each named by its port.
type link struct {
	from, to string
}

// faultyNetwork carries loopback connections, and can stall a link or disconnect a node.
type faultyNetwork struct {
	mutex        sync.Mutex
	stalled      map[link]bool
	disconnected map[string]bool
	conns        map[*faultyConn]bool
	writtenBytes atomic.Int64 // Total of the dialing ends.
}

func newFaultyNetwork() *faultyNetwork {
	return &faultyNetwork{stalled: map[link]bool{}, disconnected: map[string]bool{}, conns: map[*faultyConn]bool{}}
}

func (n *faultyNetwork) newDialer(from string) netclient.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		_, to, _ := net.SplitHostPort(address)
		conn, err := netclient.LoopbackNetwork{}.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.disconnected[from] || n.disconnected[to] {
			conn.Close()
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		wrapped := &faultyConn{Conn: conn, network: n, link: link{from, to}}
		n.conns[wrapped] = true
		return wrapped, nil
	}
}

func (n *faultyNetwork) setStalled(stalled link, isStalled bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.stalled[stalled] = isStalled
}

// setDisconnected closes a node's connections and refuses new ones, or accepts them again.
func (n *faultyNetwork) setDisconnected(node string, isDisconnected bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.disconnected[node] = isDisconnected
	for conn := range n.conns {
		if isDisconnected && (conn.link.from == node || conn.link.to == node) {
			conn.Close()
			delete(n.conns, conn)
		}
	}
}

// faultyConn is the dialing end of a connection.
type faultyConn struct {
	net.Conn
	network  *faultyNetwork
	link     link
	isClosed atomic.Bool
}

func (c *faultyConn) waitForLink(direction link) {
	for !c.isClosed.Load() {
		c.network.mutex.Lock()
		isStalled := c.network.stalled[direction]
		c.network.mutex.Unlock()
		if !isStalled {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *faultyConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.waitForLink(link{c.link.to, c.link.from})
	}
	return count, err
}

func (c *faultyConn) Write(buffer []byte) (int, error) {
	c.waitForLink(c.link)
	c.network.writtenBytes.Add(int64(len(buffer)))
	return c.Conn.Write(buffer)
}

func (c *faultyConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}
