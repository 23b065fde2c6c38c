package command

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

func TestUserCommandsSurviveTheMemberAtThePublicURL(t *testing.T) {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.HostReplicas, topology.Relays, topology.Views = 1, 3, 1, 0
	network := clustertest.Start(t, topology)
	manifest := network.Manifest()
	host, directory := manifest.SelectRole(cluster.RoleHost)[0], manifest.SelectRole(cluster.RoleDirectory)[0]

	shell := userShell{t, filepath.Join(t.TempDir(), "absent")}
	shell.expect(0, "did:plc:", "account", "create", "alice", "--host", host.URL, "--directory", directory.URL)
	if err := network.Stop(host.Name); err != nil {
		t.Fatal(err)
	}
	shell.expect(0, "at://", "post", "sent to another member")
}

// hookedWriter calls itself before each write, which it discards.
type hookedWriter func()

func (w hookedWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestPurgeSurvivesTheMemberThatItNames(t *testing.T) {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.HostReplicas, topology.Relays, topology.Views = 1, 3, 1, 0
	network := clustertest.Start(t, topology)
	manifest := network.Manifest()
	host, directory := manifest.SelectRole(cluster.RoleHost)[0], manifest.SelectRole(cluster.RoleDirectory)[0]
	userShell{t, t.TempDir()}.expect(0, "did:plc:", "account", "create", "alice", "--host", host.URL, "--directory", directory.URL)

	var output strings.Builder
	root := newRootCommand()
	// The first progress report follows the selection, and precedes the first batch.
	root.Writer, root.ErrWriter = &output, hookedWriter(sync.OnceFunc(func() { requireNoError(t, network.Kill(host.Name)) }))
	arguments := []string{"mumble", "admin", "--url", host.URL, "--admin-token-file", manifest.AdminTokenFile, "takedown", "--handle-pattern", "alice*"}
	if err := root.Run(t.Context(), arguments); err != nil || !strings.Contains(output.String(), "1 accounts were taken down") {
		t.Errorf("the purge printed %q, with error %v; expected one takedown", output.String(), err)
	}
}
