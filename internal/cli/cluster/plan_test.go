package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"mumble.social/mumble/internal/cli/cluster"
)

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func planText(t *testing.T, text string, options cluster.Options) (*cluster.Plan, error) {
	topology, err := cluster.ReadTopology(writeFile(t, text))
	if err != nil {
		return nil, err
	}
	plan, err := cluster.NewPlan(topology, options)
	if err == nil {
		plan.Release()
	}
	return plan, err
}

func listFlagValues(node *cluster.NodeSpec, flag string) (values []string) {
	for index, argument := range node.Args {
		if argument == flag {
			values = append(values, node.Args[index+1])
		}
	}
	return values
}

func TestPlanSpansMachines(t *testing.T) {
	const text = "\ufeffhosts: 1\r\nhostReplicas: 3\r\nrelays: 2\r\nrelayMirrors: 1\r\nviews: 1\r\n" + `
services:
  view-0: {partitions: 2, queryNodes: 2}
placement:
  - {nodes: ["host-*"], machines: 3}
  - {nodes: ["*"], machines: 1}
`
	plan, err := planText(t, text, cluster.Options{DataDir: t.TempDir(), Machines: []string{"a", "b", "c", "d"}, Archive: sharedArchive, SecretFile: writeFile(t, "0123456789abcdef")})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		node, flag string
		expected   []string
	}{
		{"host-0-c", "--member", []string{"http://a:4100", "http://b:4101", "http://c:4102"}},
		{"host-0-c", "--public-url", []string{"http://a:4100"}},
		{"relay-1", "--host", []string{"http://a:4100"}},
		{"view-0-indexer-1-a", "--slots", []string{"512-1023"}},
		{"view-0-indexer-1-a", "--relay", []string{"http://d:4250", "http://d:4251"}},
		{"view-0-query-1", "--indexer", []string{"http://d:4400", "http://d:4401"}},
		{"view-0-query-1", "--public-url", []string{"http://d:4300"}},
	} {
		if diff := cmp.Diff(test.expected, listFlagValues(plan.FindNode(test.node), test.flag)); diff != "" {
			t.Errorf("%s %s: %s", test.node, test.flag, diff)
		}
	}
}

func TestPlanKeepsAddressesAcrossStarts(t *testing.T) {
	options := cluster.Options{DataDir: t.TempDir()}
	first, err := planText(t, "basePort: 0", options)
	if err != nil {
		t.Fatal(err)
	}
	second, err := planText(t, "{basePort: 0, hosts: 6}", options)
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range first.Nodes {
		if actual := second.FindNode(node.Name).URL; actual != node.URL {
			t.Errorf("%s moved from %s to %s", node.Name, node.URL, actual)
		}
		if !slices.Contains(node.Args, "--loopback-only") {
			t.Errorf("%s may connect to other machines: %v", node.Name, node.Args)
		}
	}
	if _, err := planText(t, "{basePort: 0, hostReplicas: 3}", options); err == nil || !strings.Contains(err.Error(), "keep its replicas") {
		t.Errorf("changing the replica count: error = %v, expected a refusal", err)
	}
	if saved, err := cluster.ReadSavedTopology(options.DataDir); saved.Hosts != 6 || saved.HostReplicas != 1 {
		t.Errorf("saved topology = %+v, %v; expected the last accepted one", saved, err)
	}
}

func TestDataDirectoryHoldsOneRunningNetwork(t *testing.T) {
	options := cluster.Options{DataDir: t.TempDir()}
	topology := cluster.DefaultTopology()
	topology.BasePort = 0
	running, err := cluster.NewPlan(topology, options)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := planText(t, "basePort: 0", options); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("while the first plan is held: error = %v, expected a refusal", err)
	}
	running.Release()
	if _, err := planText(t, "basePort: 0", options); err != nil {
		t.Errorf("after the release of the first plan: %v", err)
	}
}

func TestBadTopologyNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"hostz: 3":                            "hostz not found",
		"hostReplicas: 2":                     "hostReplicas is 2; expected 1, 3 or 5",
		"hosts: 0":                            "hosts is 0",
		"args: {pds: [x]}":                    `role "pds"`,
		"services: {view-9: {partitions: 2}}": `"view-9"`,
		"placement: [{nodes: ['*'], machines: 3}]":      "needs 3 machines",
		"placement: [{nodes: ['host-*'], machines: 1}]": "matches node directory-a",
		"basePort: 0": "basePort must not be 0",
	} {
		_, err := planText(t, text, cluster.Options{DataDir: t.TempDir(), Machines: []string{"a", "b"}, Archive: sharedArchive, SecretFile: writeFile(t, "0123456789abcdef")})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("topology %q: error = %v, expected %q", text, err, expected)
		}
	}
}

func TestOverloadTopologyGivesEachHostMemberItsOwnMachine(t *testing.T) {
	planOnMachines(t, "overload-topology.yaml", 24)
}

// TestThousandMachines checks the properties of the largest committed topology that its workload relies on.
func TestThousandMachines(t *testing.T) {
	plan, sitesByURL := planOnMachines(t, "network-topology.yaml", 968)
	for _, node := range plan.Nodes {
		for _, relayURL := range listFlagValues(node, "--relay") {
			if (node.Role == cluster.RoleView || node.Role == cluster.RoleIndexer) && sitesByURL[relayURL] != node.Site {
				t.Errorf("%s in site %s reads %s in site %s", node.Name, node.Site, relayURL, sitesByURL[relayURL])
			}
		}
	}
}

// planOnMachines plans a committed topology, and checks that it uses every machine and separates each host's members.
func planOnMachines(t *testing.T, fileName string, machineCount int) (*cluster.Plan, map[string]string) {
	t.Helper()
	topology, err := cluster.ReadTopology("../../../workloads/many-machines/" + fileName)
	if err != nil {
		t.Fatal(err)
	}
	options := cluster.Options{DataDir: t.TempDir(), SecretFile: writeFile(t, "0123456789abcdef"), Archive: sharedArchive}
	for index := range machineCount {
		options.Machines = append(options.Machines, fmt.Sprint("m", index))
	}
	plan, err := cluster.NewPlan(topology, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(plan.Release)
	sitesByURL, usedMachines, hostMachines := map[string]string{}, map[string]bool{}, map[[2]string]bool{}
	for _, node := range plan.Nodes {
		sitesByURL[node.URL], usedMachines[node.Machine] = node.Site, true
		key := [2]string{node.Service, node.Machine}
		if node.Role == cluster.RoleHost && hostMachines[key] {
			t.Errorf("%s shares %s with another member", node.Name, node.Machine)
		}
		hostMachines[key] = true
	}
	if len(usedMachines) != len(options.Machines) {
		t.Errorf("%d of %d machines have a node", len(usedMachines), len(options.Machines))
	}
	return plan, sitesByURL
}

func TestPlanKeepsStatefulNodesOnTheirMachines(t *testing.T) {
	options := cluster.Options{DataDir: t.TempDir(), SecretFile: writeFile(t, "0123456789abcdef"), Archive: sharedArchive}
	for _, test := range []struct {
		topology, machines string
		isRefused          bool
	}{{"hosts: 2", "a b", false}, {"hosts: 2", "a b c", true}, {"hosts: 3", "a b", true}, {"hosts: 2", "b a", true}, {"hosts: 2\nviews: 3", "a b", false}} {
		options.Machines = strings.Fields(test.machines)
		plan, err := planText(t, test.topology, options)
		if err == nil {
			plan.Release()
		}
		if err != nil != test.isRefused || err != nil && !strings.Contains(err.Error(), "has its data on") {
			t.Errorf("topology %q on %s: error = %v, expected a refusal: %t", test.topology, test.machines, err, test.isRefused)
		}
	}
}

func TestPlanWithoutRecordedMachinesMustAgreeWithTheLocalData(t *testing.T) {
	for _, machine := range []string{"a", "b"} {
		options := cluster.Options{DataDir: t.TempDir(), SecretFile: writeFile(t, "0123456789abcdef"), Machines: []string{"a", "b"}, Archive: sharedArchive, Machine: machine}
		plan, err := planText(t, "hosts: 2", options)
		if err != nil {
			t.Fatal(err)
		}
		plan.Release()
		path := filepath.Join(options.DataDir, "network.yaml")
		content, err := os.ReadFile(path)
		earlierContent, _, _ := strings.Cut(string(content), "\nmachines:")
		for _, node := range plan.Nodes {
			if node.Machine == machine {
				err = errors.Join(err, os.Mkdir(node.DataDir, 0o700))
			}
		}
		if err := errors.Join(err, os.WriteFile(path, []byte(earlierContent), 0o600)); err != nil {
			t.Fatal(err)
		}
		options.Machines = []string{"b", "a"}
		if _, err := planText(t, "hosts: 2", options); err == nil || !strings.Contains(err.Error(), "keep --machines") {
			t.Fatalf("machine %s: error = %v, expected a refusal", machine, err)
		}
		options.Machines = []string{"a", "b"}
		if plan, err = planText(t, "hosts: 2\nviews: 3", options); err != nil {
			t.Fatal(err)
		}
		plan.Release()
	}
}
