package fault

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"mumble.social/mumble/internal/fault/tcpproxy"
	"mumble.social/mumble/internal/loadgen/workload"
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

	mutex   sync.Mutex // Protects the fields below.
	scanned time.Time
	ports   map[int]bool // The local ports of the sockets that the nodes had when they were scanned.
	crosses map[tcpproxy.Connection]bool
}

func (l *links) getCondition(destination string, connection tcpproxy.Connection) (condition tcpproxy.Condition) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, degradation := range l.degradations {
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
	d.mutex.Lock()
	defer d.mutex.Unlock()
	crosses, known := d.crosses[connection]
	if known {
		return crosses
	}
	if d.scanned.Before(connection.Accepted) {
		d.scanned = time.Now()
		d.ports, _ = listLocalPorts(d.pids) // The first scan has shown that /proc is readable.
	}
	crosses = d.ports[connection.ClientPort] != slices.Contains(d.names, destination)
	if d.crosses[connection] = crosses; crosses {
		d.affected.Add(1)
	}
	return crosses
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
	return e.withTargets(ctx, func() (_ string, err error) {
		added := &degradation{
			condition: tcpproxy.Condition{Suspended: e.Kind == workload.FaultPartition, Delay: e.Delay},
			crosses:   map[tcpproxy.Connection]bool{}, scanned: time.Now(),
		}
		for _, target := range e.targets {
			added.names, added.pids = append(added.names, target.Name), append(added.pids, e.getPID(target))
		}
		if added.ports, err = listLocalPorts(added.pids); err != nil {
			return "", err
		}
		defer e.links.add(added)()
		e.started = time.Now()
		e.waitOut(ctx)
		return confirmCount(added.affected.Load(), "connections had data held back")
	})
}
