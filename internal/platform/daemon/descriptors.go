package daemon

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

const (
	// connectionBytes is about the resident memory of an accepted connection whose request waits, garbage included.
	connectionBytes = 64 << 10
	// minClientCount is twice the limit of a relay's subscribers.
	minClientCount = 4096
	// unservedPerClient lets the connections that are not served yet, at about 8 KiB each, take half as much memory again.
	unservedPerClient = 4
)

// socketLimits leaves an eighth of the process's file descriptors to its files, because a store that cannot open a
// file stops the node. Each channel has one element per descriptor in use.
type socketLimits struct {
	// clients counts accepted connections, and those that ReserveConnection has reserved: at most three quarters.
	clients chan struct{}
	all     chan struct{} // Accepted and dialed connections.
	// maxUnservedCount bounds the further connections that a sortingListener holds. They count toward the three quarters too.
	maxUnservedCount int
	bulk             *bulkRequests
}

func newSocketLimits(maxClientCount int) socketLimits {
	return socketLimits{clients: make(chan struct{}, maxClientCount), all: make(chan struct{}, maxClientCount+maxClientCount/6), bulk: new(bulkRequests)}
}

// computeSocketLimits lets the accepted connections take bufferBytes. That is in addition to Node.Memory, so that neither
// can exclude the other.
func computeSocketLimits(fileLimit uint64, bufferBytes int64) socketLimits {
	limits := newSocketLimits(int(min(fileLimit, 1<<30)) / 4 * 3)
	maxAcceptedCount := cap(limits.clients)
	limits.clients = make(chan struct{}, min(int64(maxAcceptedCount), max(bufferBytes/connectionBytes, minClientCount)))
	limits.maxUnservedCount = min(maxAcceptedCount-cap(limits.clients), unservedPerClient*cap(limits.clients))
	return limits
}

func readSocketLimits(bufferBytes int64) (socketLimits, error) {
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return socketLimits{}, fmt.Errorf("read the limit of open files: %w", err)
	}
	return computeSocketLimits(fileLimit.Cur, bufferBytes), nil
}

// acquirePermits waits for one permit of each channel. It fails only once ctx has ended, when no permit matters any more.
func acquirePermits(ctx context.Context, channels ...chan struct{}) bool {
	for _, permits := range channels {
		select {
		case permits <- struct{}{}:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func tryAcquirePermit(permits chan struct{}) bool {
	select {
	case permits <- struct{}{}:
		return true
	default:
		return false
	}
}

// isNearlyFull tells the server to close connections after their responses, so that a peer's new one is accepted soon.
func (l socketLimits) isNearlyFull() bool {
	return l.isFullerThan(15, 16)
}

func (l socketLimits) isFullerThan(numerator, denominator int) bool {
	return len(l.clients) > cap(l.clients)*numerator/denominator || len(l.all) > cap(l.all)*numerator/denominator
}

// LacksConnections reports whether a request that waits may keep a peer from connecting.
func (n *Node) LacksConnections() bool { return n.sockets.isNearlyFull() }

// limitDial returns a function that counts the traffic of dial, and fails instead of exceeding the limit.
func (l socketLimits) limitDial(dial netclient.DialFunc, traffic *trafficCounters) netclient.DialFunc {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if !tryAcquirePermit(l.all) {
			return nil, fmt.Errorf("%s is not dialed, because the node has %d connections; raise its limit of open files", address, cap(l.all))
		}
		socket, err := dial(ctx, network, address)
		if err != nil {
			<-l.all
			return nil, err
		}
		conn := traffic.wrapConn(socket)
		conn.onClose = sync.OnceFunc(func() { <-l.all })
		return conn, nil
	}
}

// ReserveConnection counts a request that the node sends on behalf of a client against the clients' connections, so that
// a slow service cannot take those that the node needs for its peers. The caller releases it once, after the response.
func (n *Node) ReserveConnection() (release func(), err error) {
	if n.sockets.isNearlyFull() || !tryAcquirePermit(n.sockets.clients) {
		return nil, xrpc.Unavailable("too many requests are waiting for other services")
	}
	return func() { <-n.sockets.clients }, nil
}
