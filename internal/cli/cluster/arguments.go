package cluster

import (
	"slices"
	"strconv"
	"strings"

	"mumble.social/mumble/apps"
	"mumble.social/mumble/internal/atproto/ids"
)

const (
	relaysPerView = 2
	// maxWebHosts bounds the hosts that a view's web client offers at sign-up.
	maxWebHosts = 8
)

func (p *Plan) buildArgs(node *NodeSpec) []string {
	args := []string{
		node.Role, "--data-dir", node.DataDir, "--public-url", p.selectGroup(node)[0].URL,
		"--admin-token-file", p.AdminTokenFile, "--allow-private-network",
	}
	if slices.Contains(testToolRoles, node.Role) {
		args = slices.Insert(args, 0, "bench")
	} else if node.Role == RolePartialView {
		args[0] = RoleView
		for _, collection := range strings.Fields(node.Collections) {
			args = append(args, "--collection", collection)
		}
		for _, specification := range p.topology.PartialViews[parseServiceIndex(node.Service)].Apps {
			args = append(args, "--app", specification)
		}
	}
	if node.Machine == LocalMachine {
		args = append(args, "--listen", "127.0.0.1:"+strconv.Itoa(node.port), "--loopback-only")
	} else {
		args = append(args, "--listen", "0.0.0.0:"+strconv.Itoa(node.port))
	}
	extraArgs := slices.Concat(p.topology.Args[node.Role], p.topology.Services[node.Service].Args[node.Role])
	return slices.Concat(args, p.buildRoleArgs(node), buildAppArgs(node, extraArgs), extraArgs)
}

// buildEnvironment tells a directory its relays, a host the query nodes of its view, and other nodes the members of a
// replicated directory. Unlike flags, variables are ignored by the earlier versions that do not have the setting.
func (p *Plan) buildEnvironment(node *NodeSpec) (variables []string) {
	if node.Role == RoleDirectory {
		return defineURLList("MUMBLE_RELAY", p.selectFirstNodes(RoleRelay, p.topology.Relays))
	}
	if members := p.services[RoleDirectory]; len(members) > 1 && node.Role != RoleHost {
		variables = defineURLList("MUMBLE_DIRECTORY_MEMBER", members)
	}
	if node.Role == RoleHost && p.topology.Views > 0 {
		if queryNodes := p.selectNodes(p.selectHostView(node), RoleView); len(queryNodes) > 1 {
			variables = append(variables, defineURLList("MUMBLE_VIEW_NODE", queryNodes)...)
		}
	}
	return variables
}

func (p *Plan) selectHostView(host *NodeSpec) (service string) {
	return formatServiceName(RoleView, parseServiceIndex(host.Service)%p.topology.Views)
}

func defineURLList(variable string, nodes []*NodeSpec) []string {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.URL)
	}
	if len(urls) == 0 {
		return nil
	}
	return []string{variable + "=" + strings.Join(urls, ",")}
}

// buildAppArgs gives each view different apps, unless the topology selects them.
func buildAppArgs(node *NodeSpec, extraArgs []string) (args []string) {
	isAppFlag := func(arg string) bool { return arg == "--app" || strings.HasPrefix(arg, "--app=") }
	if (node.Role != RoleView && node.Role != RoleIndexer) || slices.ContainsFunc(extraArgs, isAppFlag) {
		return nil
	}
	for _, specification := range apps.SelectForView(parseServiceIndex(node.Service)) {
		args = append(args, "--app", specification)
	}
	return args
}

func (p *Plan) buildRoleArgs(node *NodeSpec) []string {
	directory := []string{"--directory", p.services[RoleDirectory][0].URL}
	switch node.Role {
	case RoleDirectory:
		return append(p.buildMemberArgs(node), "--no-rate-limits")
	case RoleLyingDirectory:
		return directory
	case RoleLyingRelay:
		return repeatFlag("--relay", p.selectNodes(node.Service, RoleRelay)[:1])
	case RoleHost:
		if liars := p.selectNodes(node.Service, RoleLyingDirectory); len(liars) > 0 {
			directory = repeatFlag("--directory", liars)
		}
		return slices.Concat(directory, p.buildMemberArgs(node), p.buildHostArgs(node))
	case RoleRelay:
		return slices.Concat(directory, p.buildMemberArgs(node), repeatFlag("--host", p.selectFirstNodes(RoleHost, p.topology.Hosts)))
	case RoleMirror:
		return append([]string{"--relay", p.selectStreamOrigin(node.Service).URL}, repeatFlag("--peer", p.selectNodes(node.Service, RoleMirror))...)
	case RoleIndexer:
		return slices.Concat(directory, p.buildMemberArgs(node), repeatFlag("--relay", p.selectStreamSources(node)), p.buildIndexerArgs(node))
	}
	webHosts := repeatFlag("--web-host", p.selectFirstNodes(RoleHost, min(p.topology.Hosts, maxWebHosts)))
	if indexers := p.selectNodes(node.Service, RoleIndexer); len(indexers) > 0 {
		return slices.Concat(repeatFlag("--indexer", indexers), webHosts,
			[]string{"--group-secret-file", p.locateServiceSecret(node.Service), "--web-directory", p.services[RoleDirectory][0].URL})
	}
	return slices.Concat(directory, repeatFlag("--relay", p.selectStreamSources(node)), webHosts)
}

func (p *Plan) buildMemberArgs(node *NodeSpec) []string {
	members := p.selectGroup(node)
	if len(members) == 1 && node.Role != RoleIndexer {
		return nil
	}
	return append(repeatFlag("--member", members), "--member-url", node.URL, "--group-secret-file", p.locateServiceSecret(node.Service))
}

func (p *Plan) buildHostArgs(node *NodeSpec) []string {
	args := append(repeatFlag("--relay", p.selectFirstNodes(RoleRelay, p.topology.Relays)), "--open-signup", "--no-rate-limits")
	if p.topology.Views > 0 {
		args = append(args, "--view", p.services[p.selectHostView(node)][0].URL)
	}
	return args
}

func (p *Plan) buildIndexerArgs(node *NodeSpec) []string {
	indexers := p.selectNodes(node.Service, RoleIndexer)
	partition, partitionCount := *node.Partition, *indexers[len(indexers)-1].Partition+1
	slots := ids.SlotRange{First: partition * ids.SlotCount / partitionCount, Last: (partition+1)*ids.SlotCount/partitionCount - 1}
	if partition == 0 {
		return []string{"--slots", slots.String()}
	}
	return []string{"--slots", slots.String(), "--barrier-gateway", indexers[0].URL}
}

// selectStreamOrigin returns the node whose sequence numbers the subscribers of a relay get.
func (p *Plan) selectStreamOrigin(relayService string) *NodeSpec {
	if liars := p.selectNodes(relayService, RoleLyingRelay); len(liars) > 0 {
		return liars[0]
	}
	return p.services[relayService][0]
}

// selectStreamSources returns the two relays that a view reads or, if they have mirrors, one mirror of each, in the
// node's site if there is one. Views and partitions are spread evenly.
func (p *Plan) selectStreamSources(node *NodeSpec) (sources []*NodeSpec) {
	viewIndex := parseServiceIndex(node.Service)
	for offset := range min(relaysPerView, p.topology.Relays) {
		service := formatServiceName(RoleRelay, (viewIndex+offset)%p.topology.Relays)
		mirrors := p.selectNodes(service, RoleMirror)
		if len(mirrors) == 0 {
			sources = append(sources, p.selectStreamOrigin(service))
			continue
		}
		if nearby := slices.DeleteFunc(slices.Clone(mirrors), func(mirror *NodeSpec) bool { return mirror.Site != node.Site }); len(nearby) > 0 {
			mirrors = nearby
		}
		mirrorIndex := viewIndex/p.topology.Relays*relaysPerView + offset
		if node.Partition != nil {
			mirrorIndex += *node.Partition
		}
		sources = append(sources, mirrors[mirrorIndex%len(mirrors)])
	}
	return sources
}

// selectFirstNodes returns the node at the public URL of each service with the role.
func (p *Plan) selectFirstNodes(role string, serviceCount int) (nodes []*NodeSpec) {
	for index := range serviceCount {
		nodes = append(nodes, p.services[formatServiceName(role, index)][0])
	}
	return nodes
}

func parseServiceIndex(service string) int {
	_, digits, _ := strings.Cut(service, "-")
	index, _ := strconv.Atoi(digits) // The name comes from formatServiceName.
	return index
}

func repeatFlag(flag string, nodes []*NodeSpec) (args []string) {
	for _, node := range nodes {
		args = append(args, flag, node.URL)
	}
	return args
}
