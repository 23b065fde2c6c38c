package fault

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"mumble.social/mumble/internal/testing/fault/tcpproxy"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// links holds the degradations that are in force between nodes.
type links struct {
	mutex        sync.RWMutex // Protects degradations.
	degradations []*degradation
}

// degradation is a condition on every connection between a set of nodes and everything outside it.
type degradation struct {
	condition tcpproxy.Condition
	names     []string
	pids      []int
	affected  atomic.Int64 // Distinct connections.

	crosses   sync.Map // Whether each tcpproxy.Connection seen so far is affected.
	scan      atomic.Pointer[portScan]
	scanMutex sync.Mutex // Serializes scans.
}

// portScan holds the local ports of the sockets that some processes had.
type portScan struct {
	started time.Time
	ports   map[int]bool
}

func (l *links) getCondition(destination string, connection tcpproxy.Connection) (condition tcpproxy.Condition) {
	l.mutex.RLock()
	degradations := slices.Clone(l.degradations)
	l.mutex.RUnlock()
	for _, degradation := range degradations {
		if degradation.isCrossedBy(destination, connection) {
			condition.Suspended = condition.Suspended || degradation.condition.Suspended
			condition.Delay += degradation.condition.Delay
		}
	}
	return condition
}

func (l *links) add(added *degradation) (remove func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.degradations = append(l.degradations, added)
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.degradations = slices.DeleteFunc(l.degradations, func(other *degradation) bool { return other == added })
	}
}

// isCrossedBy reports whether exactly one end of a connection is in the set. All nodes connect from one address, so
// the source is identified by the process that owns its port.
func (d *degradation) isCrossedBy(destination string, connection tcpproxy.Connection) bool {
	if crosses, known := d.crosses.Load(connection); known {
		return crosses.(bool)
	}
	crosses := d.findPorts(connection.Accepted)[connection.ClientPort] != slices.Contains(d.names, destination)
	if _, known := d.crosses.LoadOrStore(connection, crosses); crosses && !known {
		d.affected.Add(1)
	}
	return crosses
}

// findPorts returns the nodes' local ports from a scan that began after since. Only connections that are newer than
// the last scan wait for the next one.
func (d *degradation) findPorts(since time.Time) map[int]bool {
	if d.scan.Load().started.Before(since) {
		d.scanMutex.Lock()
		defer d.scanMutex.Unlock()
		if d.scan.Load().started.Before(since) {
			_ = d.scanPorts() // The first scan has shown that /proc is readable.
		}
	}
	return d.scan.Load().ports
}

func (d *degradation) scanPorts() (err error) {
	scan := &portScan{started: time.Now()}
	scan.ports, err = listLocalPorts(d.pids)
	d.scan.Store(scan)
	return err
}

// listLocalPorts returns the local ports of the processes' IPv4 TCP sockets.
func listLocalPorts(pids []int) (map[int]bool, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	descriptors := map[string]bool{}
	for _, pid := range pids {
		process, err := system.Proc(pid)
		if err != nil {
			return nil, err
		}
		targets, err := process.FileDescriptorTargets()
		if err != nil {
			return nil, err
		}
		for _, target := range targets {
			descriptors[target] = true
		}
	}
	//lint:ignore SA1019 It is deprecated for being slower than netlink, and runs only when a fault meets a new connection.
	sockets, err := system.NetTCP()
	ports := map[int]bool{}
	for _, socket := range sockets {
		if descriptors[fmt.Sprintf("socket:[%d]", socket.Inode)] {
			ports[int(socket.LocalPort)] = true
		}
	}
	return ports, err
}

func (e *execution) degradeLinks(ctx context.Context) (string, error) {
	return e.withTargets(ctx, func() (string, error) {
		added := &degradation{
			condition: tcpproxy.Condition{Suspended: e.Kind == workload.FaultPartition, Delay: e.Delay},
		}
		for _, target := range e.targets {
			added.names, added.pids = append(added.names, target.Name), append(added.pids, e.getPID(target))
		}
		if err := added.scanPorts(); err != nil {
			return "", err
		}
		defer e.links.add(added)()
		e.started = time.Now()
		return e.waitForEffect(ctx, added.affected.Load, "connections had data held back")
	})
}
