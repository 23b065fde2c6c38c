package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"mumble.social/mumble/internal/platform/daemon"
)

const savedNetworkFileName = "network.yaml"

// savedNetwork is what a data directory remembers between starts.
type savedNetwork struct {
	FormatVersion int            `yaml:"formatVersion"`
	Topology      Topology       `yaml:"topology"`
	Ports         map[string]int `yaml:"ports"` // By node name.
	// Machines has the machine of each stateful node of a network that spans machines.
	Machines map[string]string `yaml:"machines,omitempty"`
}

// ReadSavedTopology returns the topology that last ran in dataDir, or
// DefaultTopology if none did.
func ReadSavedTopology(dataDir string) (Topology, error) {
	saved, err := readSavedNetwork(dataDir)
	return saved.Topology, err
}

func readSavedNetwork(dataDir string) (savedNetwork, error) {
	saved := savedNetwork{FormatVersion: daemon.FormatVersion, Topology: DefaultTopology(), Ports: make(map[string]int)}
	path := filepath.Join(dataDir, savedNetworkFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	}
	if err == nil {
		err = yaml.Unmarshal(content, &saved)
	}
	if err == nil && saved.FormatVersion != daemon.FormatVersion {
		err = fmt.Errorf("format version %d is unknown; this release reads version %d", saved.FormatVersion, daemon.FormatVersion)
	}
	if err != nil {
		return saved, fmt.Errorf("reading %s: %w", path, err)
	}
	return saved, nil
}

func (s savedNetwork) write(dataDir string) error {
	content, err := yaml.Marshal(s)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dataDir, 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dataDir, savedNetworkFileName), content, 0o600)
}

// checkGroups refuses a plan that gives a service other members or partitions
// than it has on disk. Whole services, mirrors and query nodes may change.
func (s savedNetwork) checkGroups(plan *Plan) error {
	if len(s.Ports) == 0 {
		return nil
	}
	previous := &Plan{topology: s.Topology, services: make(map[string][]*NodeSpec)}
	previous.addNodes()
	for service, nodes := range plan.services {
		before, after := listStatefulNodes(previous.services[service]), listStatefulNodes(nodes)
		if len(before) > 0 && !slices.Equal(before, after) {
			return fmt.Errorf("%s holds %s as %v, but this topology runs it as %v; keep its replicas and partitions, or use another --data-dir",
				plan.DataDir, service, before, after)
		}
	}
	return nil
}

// recordMachines refuses a plan that starts a stateful node on a machine that lacks its data.
func (s *savedNetwork) recordMachines(plan *Plan) error {
	if s.Machines == nil {
		s.Machines = make(map[string]string)
	}
	for _, name := range listStatefulNodes(plan.Nodes) {
		previous, machine := s.Machines[name], plan.FindNode(name).Machine
		// An earlier release has recorded no machine, so only the node's data directory shows where it ran.
		if local := plan.options.Machine; previous == "" && s.Ports[name] != 0 && slices.Contains(plan.options.Machines, local) {
			if _, err := os.Stat(plan.FindNode(name).DataDir); err == nil {
				previous = local
			} else if machine == local {
				return fmt.Errorf("%s has run before, but has no data on machine %s: %w; keep --machines and the topology, or create that directory to start the node empty",
					name, local, err)
			}
		}
		if previous != "" && previous != machine {
			return fmt.Errorf("%s has its data on machine %s, but this plan runs it on %s; keep --machines and the topology, or give new nodes a pool of their own in placement",
				name, previous, machine)
		}
		if len(plan.options.Machines) > 0 {
			s.Machines[name] = machine
		}
	}
	return nil
}

func listStatefulNodes(nodes []*NodeSpec) (names []string) {
	for _, node := range nodes {
		isQueryNode := node.Role == RoleView && node.Name != node.Service
		if node.Role != RoleMirror && !isQueryNode && !slices.Contains(testToolRoles, node.Role) {
			names = append(names, node.Name)
		}
	}
	return names
}
