package cluster

import (
	"errors"
	"fmt"
	"net"
	"path"
	"slices"
	"strconv"

	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/platform/netclient"
)

// LocalMachine is the machine of every node in a network that does not span machines.
const LocalMachine = "localhost"

// portOffsets gives the first port of each role, relative to the base port.
var portOffsets = map[string]int{
	RoleDirectory: 0, RoleLyingDirectory: 50, RoleHost: 100, RoleRelay: 200, RoleMirror: 250, RoleLyingRelay: 270, RoleView: 300, RolePartialView: 350, RoleIndexer: 400,
}

const dashboardPortOffset = 80

// SelectDashboardPort returns the port of the launcher's own page, or 0 for any free port.
func (p *Plan) SelectDashboardPort() int {
	if p.topology.BasePort == 0 || len(p.options.Machines) > 0 {
		return 0
	}
	return p.topology.BasePort + dashboardPortOffset
}

func (p *Plan) assignMachines() error {
	machines, pools := p.options.Machines, p.topology.Placement
	if len(machines) == 0 {
		machines, pools = []string{LocalMachine}, nil
	}
	if len(pools) == 0 {
		pools = []MachinePool{{Nodes: []string{"*"}, Machines: len(machines)}}
	}
	for poolIndex, pool := range pools {
		if pool.Machines > len(machines) {
			return fmt.Errorf("placement[%d] needs %d machines, but only %d of the %d listed are left",
				poolIndex, pool.Machines, len(machines), len(p.options.Machines))
		}
		assignedCount := 0
		for _, node := range p.Nodes {
			if node.Machine == "" && matchesAnyPattern(node.Name, pool.Nodes) {
				node.Machine, node.Site = machines[assignedCount%pool.Machines], pool.Site
				assignedCount++
			}
		}
		if assignedCount == 0 {
			return fmt.Errorf("placement[%d] with patterns %q matches no remaining node", poolIndex, pool.Nodes)
		}
		machines = machines[pool.Machines:]
	}
	for _, node := range p.Nodes {
		if node.Machine == "" {
			return fmt.Errorf("no pattern in placement matches node %s", node.Name)
		}
	}
	return nil
}

func matchesAnyPattern(name string, patterns []string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matched, _ := path.Match(pattern, name) // A malformed pattern matches nothing, which the caller reports.
		return matched
	})
}

// assignAddresses keeps the port of every node that ran before, because DID
// documents and group memberships name it.
func (p *Plan) assignAddresses() error {
	if p.topology.BasePort == 0 && len(p.options.Machines) > 0 {
		return errors.New("basePort must not be 0 in a network that spans machines, because each machine would select different ports")
	}
	saved, err := readSavedNetwork(p.DataDir)
	if err != nil {
		return err
	}
	if err := saved.checkGroups(p); err != nil {
		return err
	}
	if err := saved.recordMachines(p); err != nil {
		return err
	}
	usedPorts := make(map[int]bool)
	for _, port := range saved.Ports {
		usedPorts[port] = true
	}
	for _, node := range p.Nodes {
		if node.port = saved.Ports[node.Name]; node.port == 0 {
			if node.port, err = p.selectPort(node.Role, usedPorts); err != nil {
				return err
			}
		}
		usedPorts[node.port], saved.Ports[node.Name] = true, node.port
		node.URL = "http://" + net.JoinHostPort(node.Machine, strconv.Itoa(node.port))
	}
	for _, node := range p.Nodes {
		node.DID = netclient.WebDID(p.selectGroup(node)[0].URL)
	}
	if err := p.checkPortsAreFree(); err != nil {
		return err
	}
	saved.Topology = p.topology
	return saved.write(p.DataDir)
}

func (p *Plan) selectPort(role string, usedPorts map[int]bool) (int, error) {
	if p.topology.BasePort == 0 {
		for {
			reservation, err := freeport.Reserve()
			if err != nil {
				return 0, err
			}
			p.reservations = append(p.reservations, reservation)
			if !usedPorts[reservation.Port] {
				return reservation.Port, nil
			}
		}
	}
	port := p.topology.BasePort + portOffsets[role]
	for usedPorts[port] {
		port++
	}
	return port, checkRange("the port of a "+role, port, 1, 65535)
}

// checkPortsAreFree keeps another program's /readyz from being mistaken for a node's.
func (p *Plan) checkPortsAreFree() error {
	if len(p.options.Machines) > 0 {
		return nil
	}
	for _, node := range p.Nodes {
		if slices.ContainsFunc(p.reservations, func(r freeport.Reservation) bool { return r.Port == node.port }) {
			continue
		}
		reservation, err := freeport.ReservePort(node.port)
		if err != nil {
			return fmt.Errorf("port %d of %s is in use; stop the program that holds it, or start a new network with another --base-port (0 selects free ports): %w",
				node.port, node.Name, err)
		}
		p.reservations = append(p.reservations, reservation)
	}
	return nil
}
