package transport

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

// Network is the network under test.
type Network struct {
	descriptors *descriptorBudget

	Nodes     []cluster.Node
	Directory *Service
	Hosts     []*Service
	Relays    []*Service
	Views     []*Service // Their members are the nodes that answer reads.
	// PartialViews select collections. Only the writes to those, and the final checks, read them.
	PartialViews []*Service
	// NearbyViews are those that this load generator's readers use. Probes and checks use all.
	NearbyViews []*Service
}

// NewNetwork groups nodes into services, in their order. timeout bounds each request.
func NewNetwork(nodes []cluster.Node, timeout time.Duration) (*Network, error) {
	servicesByRole := map[string][]*Service{}
	services := map[[2]string]*Service{}
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return nil, fmt.Errorf("read the limit of open files: %w", err)
	}
	descriptors := newDescriptorBudget(fileLimit.Cur)
	for _, node := range nodes {
		member, err := newMember(node, timeout, descriptors)
		if err != nil {
			return nil, err
		}
		role := node.Role
		key := [2]string{role, node.Service}
		if services[key] == nil {
			services[key] = &Service{Name: node.Service, timeout: timeout}
			servicesByRole[role] = append(servicesByRole[role], services[key])
		}
		services[key].Members = append(services[key].Members, member)
	}
	for _, role := range []string{cluster.RoleDirectory, cluster.RoleHost} {
		if len(servicesByRole[role]) == 0 {
			return nil, fmt.Errorf("the cluster has no node with role %q", role)
		}
	}
	return &Network{
		descriptors: descriptors, Nodes: nodes, Directory: servicesByRole[cluster.RoleDirectory][0], Relays: servicesByRole[cluster.RoleRelay],
		Hosts: servicesByRole[cluster.RoleHost], Views: servicesByRole[cluster.RoleView], NearbyViews: servicesByRole[cluster.RoleView],
		PartialViews: servicesByRole[cluster.RolePartialView],
	}, nil
}

// SetShareCount divides the connections to each host among that many load generators. It precedes all requests.
func (n *Network) SetShareCount(shareCount int) { n.descriptors.shareCount = max(1, shareCount) }

// SetSite restricts NearbyViews to the query nodes in site.
func (n *Network) SetSite(site string) error {
	n.NearbyViews = nil
	for _, view := range n.Views {
		if nearby := view.SelectSite(site); nearby != nil {
			n.NearbyViews = append(n.NearbyViews, nearby)
		}
	}
	if len(n.NearbyViews) == 0 {
		return fmt.Errorf("no view of the cluster file has a node in site %q", site)
	}
	return nil
}

// RemoveView removes a view service. It fails if readers would have none left.
func (n *Network) RemoveView(name string) error {
	isRemoved := func(view *Service) bool { return view.Name == name }
	n.Views, n.NearbyViews = slices.DeleteFunc(slices.Clone(n.Views), isRemoved), slices.DeleteFunc(slices.Clone(n.NearbyViews), isRemoved)
	if len(n.NearbyViews) == 0 {
		return fmt.Errorf("%s, the last view that readers can use, is unreachable", name)
	}
	return nil
}

// PreferLeaders sends the requests to each host to its leader, which saves the other members from forwarding them.
func (n *Network) PreferLeaders() {
	for _, host := range n.Hosts {
		host.prefersLeader = true
	}
}
