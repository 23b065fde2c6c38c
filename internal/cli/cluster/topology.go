// Package cluster plans a whole network from a topology, and runs one
// machine's share of it as supervised processes.
//
// Planning is deterministic, so every machine derives the same plan from the
// same file. A Supervisor is safe for concurrent use.
package cluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"go.yaml.in/yaml/v3"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/textfile"
)

// Roles of nodes, as cluster.json names them.
const (
	RoleDirectory = "directory"
	RoleHost      = "host"
	RoleRelay     = "relay"
	RoleMirror    = "mirror"
	RoleIndexer   = "indexer"
	RoleView      = "view"
)

// RolePartialView is that of a view of selected collections. It has a role of its own, because it serves no timelines.
const RolePartialView = "partial"

// Roles of the test tools that a workload's faults need. They are subcommands of `mumble bench`.
const (
	RoleLyingRelay     = "lying-relay"
	RoleLyingDirectory = "lying-directory"
)

var testToolRoles = []string{RoleLyingRelay, RoleLyingDirectory}

// Roles lists the roles in the order in which data flows through them.
var Roles = []string{RoleDirectory, RoleHost, RoleRelay, RoleMirror, RoleIndexer, RoleView}

const maxServiceCount = 2000

// Topology describes a network. Start from DefaultTopology.
type Topology struct {
	DirectoryReplicas int `yaml:"directoryReplicas"`
	Hosts             int `yaml:"hosts"`
	HostReplicas      int `yaml:"hostReplicas"`
	Relays            int `yaml:"relays"`
	RelayReplicas     int `yaml:"relayReplicas"`
	RelayMirrors      int `yaml:"relayMirrors"` // Per relay.
	Views             int `yaml:"views"`
	ViewPartitions    int `yaml:"viewPartitions"`
	ViewReplicas      int `yaml:"viewReplicas"`
	// ViewQueryNodes of 0 runs both tiers in one process if the view has one
	// partition with one member, and otherwise means one query node.
	ViewQueryNodes int `yaml:"viewQueryNodes"`
	// PartialViews are further views of one process each, named partial-0 and so on.
	PartialViews []PartialView `yaml:"partialViews,omitempty"`
	// LyingRelays puts a test tool between each relay and its mirrors and views.
	LyingRelays bool `yaml:"lyingRelays,omitempty"`
	// BasePort is the directory's port. Hosts, relays and views start 100, 200
	// and 300 above it. Zero selects free ports.
	BasePort int `yaml:"basePort"`
	// Args holds further command-line arguments, by role.
	Args map[string][]string `yaml:"args,omitempty"`
	// Services overrides settings of single services, by name ("view-0").
	Services map[string]ServiceOverride `yaml:"services,omitempty"`
	// Placement divides a list of machines among the nodes. Without it, all
	// nodes are spread over all machines.
	Placement []MachinePool `yaml:"placement,omitempty"`
}

// PartialView has the values of the flags --collection and --app.
type PartialView struct {
	Collections []string `yaml:"collections"`
	Apps        []string `yaml:"apps,omitempty"`
}

// ServiceOverride replaces the topology's setting with each nonzero field.
type ServiceOverride struct {
	Replicas   int                 `yaml:"replicas,omitempty"`
	Partitions int                 `yaml:"partitions,omitempty"`
	QueryNodes int                 `yaml:"queryNodes,omitempty"`
	Args       map[string][]string `yaml:"args,omitempty"` // By role; appended to the topology's.
	// LyingDirectory makes a host read the directory through a test tool, which can conceal an account's move.
	LyingDirectory bool `yaml:"lyingDirectory,omitempty"`
}

// MachinePool takes the next Machines addresses of the list, and assigns to
// them in turn the nodes whose name matches a pattern and no earlier pool.
type MachinePool struct {
	Nodes    []string `yaml:"nodes"` // Patterns of path.Match, such as "host-*".
	Machines int      `yaml:"machines"`
	// Site names the location of the machines. A view reads the mirrors of its own site.
	Site string `yaml:"site,omitempty"`
}

// DefaultTopology returns the network that `mumble up` starts without flags.
func DefaultTopology() Topology {
	return Topology{DirectoryReplicas: 1, Hosts: 4, HostReplicas: 1, Relays: 3, RelayReplicas: 1, Views: 2, ViewPartitions: 1, ViewReplicas: 1, BasePort: 4000}
}

// ReadTopology reads a YAML or JSON file over the defaults.
func ReadTopology(path string) (Topology, error) {
	topology := DefaultTopology()
	content, err := textfile.Read(path)
	if err != nil {
		return topology, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(&topology); err != nil && !errors.Is(err, io.EOF) {
		return topology, fmt.Errorf("topology %s: %w", path, err)
	}
	return topology, nil
}

// Validate returns an error that names each setting that is out of range.
func (t Topology) Validate() error {
	problems := []error{
		checkReplicaCount("directoryReplicas", t.DirectoryReplicas),
		checkReplicaCount("hostReplicas", t.HostReplicas),
		checkReplicaCount("relayReplicas", t.RelayReplicas),
		checkReplicaCount("viewReplicas", t.ViewReplicas),
		checkRange("hosts", t.Hosts, 1, maxServiceCount),
		checkRange("relays", t.Relays, 1, 100),
		checkRange("relayMirrors", t.RelayMirrors, 0, 100),
		checkRange("views", t.Views, 0, maxServiceCount),
		checkRange("viewPartitions", t.ViewPartitions, 1, 256),
		checkRange("viewQueryNodes", t.ViewQueryNodes, 0, 1000),
		checkRange("basePort", t.BasePort, 0, 65000),
		checkRoles("args", t.Args),
	}
	for _, name := range slices.Sorted(maps.Keys(t.Services)) {
		override, prefix := t.Services[name], "services."+name+"."
		problems = append(problems,
			checkReplicaCount(prefix+"replicas", cmp.Or(override.Replicas, 1)),
			checkRange(prefix+"partitions", override.Partitions, 0, 256),
			checkRange(prefix+"queryNodes", override.QueryNodes, 0, 1000),
			checkRoles(prefix+"args", override.Args))
	}
	for index, view := range t.PartialViews {
		problems = append(problems, checkRange(fmt.Sprintf("the number of partialViews[%d].collections", index), len(view.Collections), 1, hostapi.MaxCollections))
	}
	for index, pool := range t.Placement {
		problems = append(problems, checkRange(fmt.Sprintf("placement[%d].machines", index), pool.Machines, 1, 100_000))
	}
	return errors.Join(problems...)
}

func checkReplicaCount(name string, count int) error {
	if count != 1 && count != 3 && count != 5 {
		return fmt.Errorf("%s is %d; expected 1, 3 or 5", name, count)
	}
	return nil
}

func checkRange(name string, value, minimum, maximum int) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d; expected %d to %d", name, value, minimum, maximum)
	}
	return nil
}

func checkRoles(name string, argsByRole map[string][]string) error {
	for role := range argsByRole {
		if !slices.Contains(Roles, role) && !slices.Contains(testToolRoles, role) && role != RolePartialView {
			return fmt.Errorf("%s names role %q; expected one of %v", name, role, Roles)
		}
	}
	return nil
}
