package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"mumble.social/mumble/internal/platform/freeport"
)

// NodeSpec describes one process. Callers may edit Args and Env before they
// start a Supervisor, for example to put a proxy between two nodes.
type NodeSpec struct {
	Node
	Machine string   // Host name in the node's URL.
	Args    []string // Arguments of the mumble binary, starting with the command.
	Env     []string // Further environment variables, as NAME=VALUE.

	port int
}

// Options places a topology on machines.
type Options struct {
	DataDir string
	// Machines lists the addresses of a network that spans machines. If it is
	// empty, every node runs here and listens on loopback.
	Machines []string
	// Machine, if set, is this machine among Machines.
	Machine string
	// SecretFile holds the secret from which the administration token and the
	// groups' secrets are derived. It must have the same content on every
	// machine. Default: a random secret in DataDir.
	SecretFile string
	Archive    ArchiveOptions
}

// Plan is a topology resolved to processes.
type Plan struct {
	DataDir string // Absolute.
	Nodes   []*NodeSpec
	// AdminTokenFile holds the administration token of every node.
	AdminTokenFile string
	// Archive is that of Options, with its defaults.
	Archive ArchiveOptions

	topology     Topology
	options      Options
	services     map[string][]*NodeSpec
	reservations []freeport.Reservation
	lock         *os.File // Of the data directory.
}

// NewPlan resolves topology. It records the result in the data directory, so
// that a later plan gives each node the same address. Call Release when the
// nodes have stopped.
func NewPlan(topology Topology, options Options) (*Plan, error) {
	if err := topology.Validate(); err != nil {
		return nil, err
	}
	dataDir, err := filepath.Abs(options.DataDir)
	if err != nil {
		return nil, err
	}
	plan := &Plan{DataDir: dataDir, topology: topology, options: options, services: make(map[string][]*NodeSpec)}
	plan.addNodes()
	for _, step := range []func() error{plan.checkOverrides, plan.assignMachines, plan.selectArchive, plan.lockDataDirectory, plan.assignAddresses, plan.writeSecrets} {
		if err := step(); err != nil {
			plan.Release()
			return nil, err
		}
	}
	for _, node := range plan.Nodes {
		node.Args, node.Env = plan.buildArgs(node), append(plan.buildEnvironment(node), plan.Archive.ListVariables()...)
	}
	return plan, nil
}

// lockDataDirectory keeps a second launcher from changing the files of a network that is running.
func (p *Plan) lockDataDirectory() (err error) {
	if err := os.MkdirAll(p.DataDir, 0o700); err != nil {
		return err
	}
	if p.lock, err = os.Open(p.DataDir); err != nil {
		return err
	}
	err = syscall.Flock(int(p.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("a network is already running in %s; stop it first, or use another --data-dir", p.DataDir)
	}
	return err
}

// Release frees the data directory and the ports that the plan reserved.
func (p *Plan) Release() {
	_ = p.lock.Close() // It may be nil or closed already.
	for _, reservation := range p.reservations {
		reservation.Release()
	}
}

// ListNodes returns the manifest's entries, without process IDs.
func (p *Plan) ListNodes() []Node {
	nodes := make([]Node, len(p.Nodes))
	for index, spec := range p.Nodes {
		nodes[index] = spec.Node
	}
	return nodes
}

// FindNode returns the node with the name, or nil.
func (p *Plan) FindNode(name string) *NodeSpec {
	index := slices.IndexFunc(p.Nodes, func(node *NodeSpec) bool { return node.Name == name })
	if index < 0 {
		return nil
	}
	return p.Nodes[index]
}

func formatServiceName(role string, index int) string { return fmt.Sprintf("%s-%d", role, index) }

func (p *Plan) addNodes() {
	t := p.topology
	p.addGroup(RoleDirectory, RoleDirectory, RoleDirectory, t.DirectoryReplicas)
	for index := range t.Hosts {
		service := formatServiceName(RoleHost, index)
		p.addGroup(service, service, RoleHost, t.HostReplicas)
	}
	for index := range t.Relays {
		service := formatServiceName(RoleRelay, index)
		if cmp.Or(t.Services[service].Replicas, t.RelayReplicas) == 1 {
			p.addNode(service, service, RoleRelay)
		} else {
			p.addGroup(service, service, RoleRelay, t.RelayReplicas)
		}
	}
	for index := range t.Relays {
		service := formatServiceName(RoleRelay, index)
		for mirrorIndex := range t.RelayMirrors {
			p.addNode(fmt.Sprintf("%s-mirror-%d", service, mirrorIndex), service, RoleMirror)
		}
	}
	for index := range t.Views {
		p.addView(formatServiceName(RoleView, index))
	}
	for index, view := range t.PartialViews {
		service := formatServiceName(RolePartialView, index)
		p.addNode(service, service, RolePartialView).Collections = strings.Join(view.Collections, " ")
	}
	p.addTestTools()
}

func (p *Plan) addTestTools() {
	for index := range p.topology.Relays {
		if p.topology.LyingRelays {
			p.addNode(formatServiceName(RoleLyingRelay, index), formatServiceName(RoleRelay, index), RoleLyingRelay)
		}
	}
	for index := range p.topology.Hosts {
		if service := formatServiceName(RoleHost, index); p.topology.Services[service].LyingDirectory {
			p.addNode(formatServiceName(RoleLyingDirectory, index), service, RoleLyingDirectory)
		}
	}
}

func (p *Plan) addView(service string) {
	override := p.topology.Services[service]
	partitionCount := cmp.Or(override.Partitions, p.topology.ViewPartitions)
	queryNodeCount := cmp.Or(override.QueryNodes, p.topology.ViewQueryNodes)
	if partitionCount == 1 && queryNodeCount == 0 && cmp.Or(override.Replicas, p.topology.ViewReplicas) == 1 {
		p.addNode(service, service, RoleView)
		return
	}
	for index := range max(queryNodeCount, 1) {
		p.addNode(fmt.Sprintf("%s-query-%d", service, index), service, RoleView)
	}
	for partition := range partitionCount {
		for _, member := range p.addGroup(fmt.Sprintf("%s-indexer-%d", service, partition), service, RoleIndexer, p.topology.ViewReplicas) {
			member.Partition = &partition
		}
	}
}

// addGroup adds the members name-a, name-b and so on.
func (p *Plan) addGroup(name, service, role string, defaultReplicas int) (members []*NodeSpec) {
	for index := range cmp.Or(p.topology.Services[service].Replicas, defaultReplicas) {
		members = append(members, p.addNode(fmt.Sprintf("%s-%c", name, 'a'+index), service, role))
	}
	return members
}

func (p *Plan) addNode(name, service, role string) *NodeSpec {
	node := &NodeSpec{Node: Node{Name: name, Service: service, Role: role, DataDir: filepath.Join(p.DataDir, name)}}
	p.Nodes = append(p.Nodes, node)
	p.services[service] = append(p.services[service], node)
	return node
}

func (p *Plan) checkOverrides() error {
	for name := range p.topology.Services {
		if p.services[name] == nil {
			return fmt.Errorf("services names %q, which the topology lacks; names have the form directory, host-0, relay-0 or view-0", name)
		}
	}
	return nil
}

// selectNodes returns the nodes of a service that have the role.
func (p *Plan) selectNodes(service, role string) []*NodeSpec {
	return slices.DeleteFunc(slices.Clone(p.services[service]), func(node *NodeSpec) bool { return node.Role != role })
}

// selectGroup returns the nodes that share node's public URL: the members of
// its replicated group, or the query nodes of its view.
func (p *Plan) selectGroup(node *NodeSpec) []*NodeSpec {
	if node.Role == RoleMirror {
		return []*NodeSpec{node}
	}
	return slices.DeleteFunc(p.selectNodes(node.Service, node.Role), func(other *NodeSpec) bool {
		return node.Partition != nil && *other.Partition != *node.Partition
	})
}
