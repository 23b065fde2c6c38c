package command

import (
	"path/filepath"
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
