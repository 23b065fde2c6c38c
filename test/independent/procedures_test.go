package independent

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

// operator runs the documented procedures on a network of real processes.
type operator struct {
	*Recorder
	t                *testing.T
	network          *clustertest.Network
	witnessDirectory string
}

func startOperatedNetwork(t *testing.T, topology cluster.Topology, config Config) *operator {
	o := &operator{t: t, witnessDirectory: filepath.Join(t.TempDir(), "witnesses")}
	o.network = clustertest.Start(t, topology, func(plan *cluster.Plan) {
		for index := range plan.Nodes {
			plan.Nodes[index].Args = append(plan.Nodes[index].Args, "--witness-dir", o.witnessDirectory)
		}
	})
	config.Manifest, config.Binary, config.WorkDirectory, config.ConvergenceTimeout = o.network.Manifest(), o.network.Binary, t.TempDir(), 2*time.Minute
	o.Recorder = NewRecorder(config)
	return o
}

func (o *operator) requireNoError(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

// restartNodes kills all nodes, calls whileDown, starts them and waits until they are ready.
func (o *operator) restartNodes(whileDown func(), nodes ...cluster.Node) {
	o.t.Helper()
	injector := Injector{Recorder: o.Recorder, Supervisor: o.network.Supervisor}
	o.requireNoError(injector.restart(o.network.Kill, func() error { whileDown(); return nil }, nodes...))
}

// saveBackup returns a function that empties the disks of the stopped members and restores the first one.
func (o *operator) saveBackup(members ...cluster.Node) (restoreBackup func()) {
	path := filepath.Join(o.t.TempDir(), "backup")
	o.requireNoError(o.network.RunCommand(o.t.Context(), "backup", path, "--node", members[0].URL, "--admin-token-file", o.network.Plan.AdminTokenFile))
	return func() {
		for _, member := range members {
			o.requireNoError(os.RemoveAll(member.DataDir))
		}
		o.requireNoError(o.network.RunCommand(o.t.Context(), "restore", path, "--data-dir", members[0].DataDir))
	}
}

func (o *operator) waitForValue(description, expected string, readValue func() string) {
	o.t.Helper()
	var actual string
	if !retryUntil(o.getDeadline(), func() bool { actual = readValue(); return actual == expected }) {
		o.t.Fatalf("%s = %s, expected %s", description, actual, expected)
	}
}

// waitForCommits waits until each account has a newly acknowledged commit.
func (o *operator) waitForCommits() {
	for _, subject := range o.accounts {
		previousRev := subject.getState().rev
		o.waitForValue(subject.did+" has a new commit", "true", func() string { return fmt.Sprint(subject.getState().rev > previousRev) })
	}
}

// Hosts and the directory wait for the relays after a reboot, and relays and views for the directory and the hosts.
func TestNetworkResumesAfterEveryMachineRebootsUnderLoad(t *testing.T) {
	topology := newUnreplicatedTopology(2)
	topology.Hosts, topology.HostReplicas, topology.DirectoryReplicas = 1, 3, 3
	o := startOperatedNetwork(t, topology, Config{Seed: 1, AccountCount: 3, WriteRate: 30})
	history, err := o.Run(func() {
		o.waitForCommits()
		o.restartNodes(func() { o.requireNoError(os.RemoveAll(o.witnessDirectory)) }, o.config.Manifest.Nodes...)
		o.waitForCommits()
	})
	o.requireNoError(err)
	if report := Check(history); len(report.Violations) > 0 || report.Counts["final view responses"] == 0 {
		t.Fatal(DescribeTiming(history), report)
	}
}

// The relay never receives the events of these changes on the disk that the restore reads.
func TestRestoreKeepsAccountChangesFromBeforeTheRelayWasEmptied(t *testing.T) {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 1, 1, 1
	changeMethods := []string{"com.atproto.server.deleteAccount", "com.atproto.server.deactivateAccount", "social.mumble.server.changePassword"}
	o := startOperatedNetwork(t, topology, Config{AccountCount: len(changeMethods)})
	o.requireNoError(o.createAccounts())
	host, relay := o.config.Manifest.SelectRole(cluster.RoleHost)[0], o.config.Manifest.SelectRole(cluster.RoleRelay)[0]
	describeAccounts := func() (descriptions []string) {
		for _, subject := range o.accounts {
			status := o.callMethod(host, &Entry{Method: "com.atproto.sync.getRepoStatus", Query: "did=" + subject.did}, "", nil)
			signIn := o.callMethod(host, &Entry{Method: "com.atproto.server.createSession"}, "", object{"identifier": subject.did, "password": password})
			descriptions = append(descriptions, fmt.Sprintf("status=%s signIn=%d", decodeObject(status.Body).getText("status"), signIn.Status))
		}
		return descriptions
	}

	restoreHost := o.saveBackup(host)
	for index, subject := range o.accounts {
		input := object{"did": subject.did, "password": password, "newPassword": "changed-" + password}
		if entry := o.callMethod(host, &Entry{Method: changeMethods[index]}, subject.getState().token, input); entry.Status != http.StatusOK {
			t.Fatalf("%s gives %d %s", entry.Method, entry.Status, entry.Body)
		}
	}
	o.restartNodes(func() { o.requireNoError(os.RemoveAll(relay.DataDir)) }, relay)
	o.restartNodes(restoreHost, host)

	expected := []string{"status=deleted signIn=401", "status=deactivated signIn=200", "status= signIn=401"}
	if actual := describeAccounts(); !slices.Equal(actual, expected) {
		t.Errorf("accounts after the restore = %q, expected %q", actual, expected)
	}
}
