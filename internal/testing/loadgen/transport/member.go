package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/activetime"
)

const (
	maxResponseBytes = 1 << 30
	// maxIdleTime is just under that of a node, so that a small host's rare requests need no new connection.
	maxIdleTime = 100 * time.Second
	// A member that has answered no request for silencePeriod is asked for its health. If that takes longer than
	// healthTimeout, and it has still answered nothing, its requests move to other members.
	silencePeriod = 250 * time.Millisecond
	healthTimeout = 600 * time.Millisecond
	// abortPeriod lets the requests that wait for a connection to a silent member fail too.
	abortPeriod = 100 * time.Millisecond
)

// errNotSent marks a failure before any byte of the request was sent.
var errNotSent = errors.New("not sent")

// Member is one node of a service.
type Member struct {
	cluster.Node
	host                        string
	scheme                      string
	descriptors                 *descriptorBudget
	poolLimit, waitingPoolLimit atomic.Int64 // The last ones that the clients were given.
	// poolLimitMutex keeps a client from retaining an older limit than poolLimit, which no later request would correct.
	poolLimitMutex sync.Mutex
	client         *fasthttp.HostClient
	// waitingClient sends the reads with a minimum revision, and bulk requests. While a node is saturated they hold
	// their connections for seconds, and would otherwise leave none for the requests that it can answer.
	waitingClient *fasthttp.HostClient
	healthClient  *fasthttp.HostClient

	suspendedUntil   atomic.Int64 // Unix nanoseconds; zero while the member responds.
	lastResponse     atomic.Int64 // Unix nanoseconds.
	isCheckingHealth atomic.Bool
	connections      atomic.Pointer[connectionGroup]
}

// connectionGroup holds the dials and connections that are aborted together.
type connectionGroup struct {
	ctx   context.Context
	abort context.CancelFunc
}

func newConnectionGroup() *connectionGroup {
	ctx, abort := context.WithCancel(context.Background())
	return &connectionGroup{ctx, abort}
}

type groupedConnection struct {
	net.Conn
	leaveGroup func() bool
	closeOnce  func() error
}

func (c *groupedConnection) Close() error {
	c.leaveGroup()
	return c.closeOnce()
}

func newMember(node cluster.Node, timeout time.Duration, descriptors *descriptorBudget) (*Member, error) {
	parsed, err := url.Parse(node.URL)
	if err != nil || parsed.Host == "" {
		return nil, fmt.Errorf("node %s has the invalid url %q", node.Name, node.URL)
	}
	m := &Member{Node: node, host: parsed.Host, scheme: parsed.Scheme, descriptors: descriptors}
	m.client, m.waitingClient, m.healthClient = m.newHostClient(timeout), m.newHostClient(timeout), m.newHostClient(healthTimeout)
	descriptors.pools = append(descriptors.pools, m.client, m.waitingClient)
	m.connections.Store(newConnectionGroup())
	return m, nil
}

func (m *Member) newHostClient(timeout time.Duration) *fasthttp.HostClient {
	return &fasthttp.HostClient{
		Addr:                      m.host,
		IsTLS:                     m.scheme == "https",
		Name:                      "mumble-bench",
		Dial:                      func(address string) (net.Conn, error) { return m.dial(address, timeout) },
		MaxConns:                  m.descriptors.getPoolLimit(maxConnectionsPerClient),
		MaxConnWaitTimeout:        timeout,
		MaxIdleConnDuration:       maxIdleTime,
		ReadTimeout:               timeout,
		WriteTimeout:              timeout,
		ReadBufferSize:            16 << 10,
		MaxResponseBodySize:       maxResponseBytes,
		MaxIdemponentCallAttempts: 1,
		DisablePathNormalizing:    true,
	}
}

func (m *Member) dial(address string, timeout time.Duration) (net.Conn, error) {
	if err := m.descriptors.acquire(); err != nil {
		return nil, fmt.Errorf("%w: %w", errNotSent, err)
	}
	group := m.connections.Load()
	ctx, cancel := activetime.WithTimeout(group.ctx, timeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		m.descriptors.release()
		return nil, fmt.Errorf("%w: %w", errNotSent, err)
	}
	connection := activetime.WrapConn(socket)
	closeOnce := sync.OnceValue(func() error {
		defer m.descriptors.release()
		return connection.Close()
	})
	return &groupedConnection{connection, context.AfterFunc(group.ctx, func() { _ = closeOnce() }), closeOnce}, nil
}

// updatePoolLimits precedes each request.
func (m *Member) updatePoolLimits() {
	m.descriptors.reclaimIdleConnections()
	limit := m.descriptors.getPoolLimit(maxConnectionsPerClient)
	waitingLimit := limit
	if m.Role == cluster.RoleHost {
		waitingLimit = m.descriptors.getBulkPoolLimit()
	}
	if m.poolLimit.Load() != int64(limit) || m.waitingPoolLimit.Load() != int64(waitingLimit) {
		m.poolLimitMutex.Lock()
		defer m.poolLimitMutex.Unlock()
		m.poolLimit.Store(int64(limit))
		m.waitingPoolLimit.Store(int64(waitingLimit))
		m.client.SetMaxConns(limit)
		m.waitingClient.SetMaxConns(waitingLimit)
	}
}

func (m *Member) countPendingRequests() int {
	return m.client.PendingRequests() + m.waitingClient.PendingRequests()
}

func (m *Member) closeIdleConnections() {
	m.client.CloseIdleConnections()
	m.waitingClient.CloseIdleConnections()
	m.healthClient.CloseIdleConnections()
}

// recordAttempt suspends the member after a transport error, and ends its suspension after a response.
func (m *Member) recordAttempt(ended time.Time, err error) {
	if err != nil {
		m.suspendedUntil.Store(ended.Add(suspensionPeriod).UnixNano())
		return
	}
	m.lastResponse.Store(ended.UnixNano())
	if m.suspendedUntil.Load() != 0 {
		m.suspendedUntil.Store(0)
	}
}

// abortIfSilent fails every request to the member if it has stopped answering, as a destroyed or paused machine
// does. A member that is slow, but answers anything, keeps its requests.
func (m *Member) abortIfSilent() {
	silentSince := time.Now().Add(-silencePeriod).UnixNano()
	if m.lastResponse.Load() > silentSince || !m.isCheckingHealth.CompareAndSwap(false, true) {
		return
	}
	defer m.isCheckingHealth.Store(false)
	started := time.Now()
	_, _, err := m.healthClient.Get(nil, m.scheme+"://"+m.host+"/healthz")
	if err == nil {
		m.lastResponse.Store(time.Now().UnixNano())
	}
	// A failure before the timeout is a refused or closed connection, which the requests notice themselves.
	if m.lastResponse.Load() > silentSince || time.Since(started) < healthTimeout {
		return
	}
	m.recordAttempt(time.Now(), err)
	m.connections.Load().abort()
	time.Sleep(abortPeriod)
	m.closeIdleConnections()
	m.connections.Store(newConnectionGroup())
}
