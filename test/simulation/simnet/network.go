// Package simnet is an in-memory TCP network with latency, partitions, process crashes and power losses.
//
// It fails as TCP does. A partition delays data without an error, and delivers it when it ends. A killed process closes
// its connections. A machine without power is silent, and resets its former connections once it is up again.
// All types are safe for concurrent use.
package simnet

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	retransmissionTimeout = time.Second
	keepAliveInterval     = 15 * time.Second
	listenBacklog         = 1024
	firstEphemeralPort    = 20000
)

// Config configures a Network.
type Config struct {
	Seed uint64
	// MaxLatency bounds the time of one direction. The minimum is a quarter of it.
	MaxLatency time.Duration
	// Route returns the machine that a port leads to from source, or nil. It must not call the Network.
	Route func(source *Machine, port int) *Machine
}

// Network connects machines.
type Network struct {
	config Config

	mutex           sync.Mutex // Protects the fields below, and those of every Machine, Process and connection.
	random          *rand.Rand
	partitions      []*partition
	machines        []*Machine
	connectionCount int
}

type partition struct{ isBlocked func(from, to *Machine) bool }

// Machine runs at most one Process at a time.
type Machine struct {
	network *Network
	isOff   bool
	process *Process
	orphans []*conn // The remote ends of the connections that it had when it lost power.
}

// New returns a network without machines.
func New(config Config) *Network {
	return &Network{config: config, random: rand.New(rand.NewPCG(config.Seed, 0))}
}

// AddMachine returns a machine that has power, and refuses connections.
func (n *Network) AddMachine() *Machine {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	machine := &Machine{network: n}
	n.machines = append(n.machines, machine)
	return machine
}

// Partition delays the data for which isBlocked is true, until heal is called. isBlocked must not call the Network.
func (n *Network) Partition(isBlocked func(from, to *Machine) bool) (heal func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	added := &partition{isBlocked}
	n.partitions = append(n.partitions, added)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.partitions = slices.DeleteFunc(n.partitions, func(other *partition) bool { return other == added })
		for _, machine := range n.machines {
			if machine.process != nil {
				for _, c := range machine.process.conns {
					c.wakeReader()
				}
			}
		}
	}
}

func (n *Network) isBlocked(from, to *Machine) bool {
	return slices.ContainsFunc(n.partitions, func(p *partition) bool { return p.isBlocked(from, to) })
}

func (n *Network) drawDuration(limit time.Duration) time.Duration {
	return limit/4 + time.Duration(n.random.Int64N(int64(limit-limit/4)))
}

// Process is the sockets of one process. It is also its net.Listener.
type Process struct {
	machine     *Machine
	port        int
	conns       []*conn
	accepted    chan net.Conn
	isListening bool
	closed      chan struct{} // Closed when isListening ends.
}

// StartProcess powers the machine on, and listens. The previous process must have been killed.
func (m *Machine) StartProcess(port int) *Process {
	n := m.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, orphan := range m.orphans {
		timeout := keepAliveInterval
		if orphan.hasUnacknowledgedData {
			timeout = retransmissionTimeout
		}
		orphan.scheduleReset(n.drawDuration(timeout))
	}
	m.isOff, m.orphans = false, nil
	m.process = &Process{machine: m, port: port, accepted: make(chan net.Conn, listenBacklog), isListening: true, closed: make(chan struct{})}
	return m.process
}

// KillProcess closes the sockets of the machine's process, if it has one.
func (m *Machine) KillProcess() {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.endProcess(func(c *conn) { c.close() })
}

// CutPower ends the machine's process without telling its peers.
func (m *Machine) CutPower() {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.isOff = true
	m.endProcess(func(c *conn) {
		c.isClosed, c.peer.isOrphan, m.orphans = true, true, append(m.orphans, c.peer)
		if m.network.isBlocked(m, c.peer.process.machine) {
			c.peer.packets = nil
		}
		c.wakeReader()
	})
}

// ResetConnections closes the connections of the machine's process with other.
func (m *Machine) ResetConnections(other *Machine) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	for _, c := range slices.Clone(m.process.conns) {
		if c.peer.process.machine == other {
			c.close()
		}
	}
}

func (m *Machine) endProcess(endConn func(*conn)) {
	if m.process == nil {
		return
	}
	for _, c := range slices.Clone(m.process.conns) {
		endConn(c)
	}
	m.process.stopListening()
	m.process = nil
}

func newAddress(port int) net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port} }

// Addr implements net.Listener.
func (p *Process) Addr() net.Addr { return newAddress(p.port) }

// Accept implements net.Listener.
func (p *Process) Accept() (net.Conn, error) {
	select {
	case accepted := <-p.accepted:
		return accepted, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (p *Process) Close() error {
	p.machine.network.mutex.Lock()
	defer p.machine.network.mutex.Unlock()
	p.stopListening()
	return nil
}

func (p *Process) stopListening() {
	if p.isListening {
		p.isListening = false
		close(p.closed)
	}
	for {
		select {
		case pending := <-p.accepted:
			pending.(*conn).close()
		default:
			return
		}
	}
}

// Dial connects to the port of address, whatever its host name.
func (p *Process) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	_, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText) // No route leads to port 0.
	n := p.machine.network
	for delay := n.config.MaxLatency; ; delay = retransmissionTimeout {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
		if c, err := p.connect(n.config.Route(p.machine, port), port); c != nil || err != nil {
			return c, err
		}
	}
}

// connect returns neither a connection nor an error if target does not answer.
func (p *Process) connect(target *Machine, port int) (net.Conn, error) {
	n := p.machine.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if target != nil && (target.isOff || n.isBlocked(p.machine, target) || n.isBlocked(target, p.machine)) {
		return nil, nil
	}
	if p.machine.process != p || target == nil || target.process == nil || !target.process.isListening || len(target.process.accepted) == listenBacklog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	n.connectionCount++
	near, far := p.addConn(firstEphemeralPort+n.connectionCount%firstEphemeralPort), target.process.addConn(port)
	near.peer, far.peer = far, near
	target.process.accepted <- far
	return near, nil
}
