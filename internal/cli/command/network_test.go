package command

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
)

func TestTraceAndAuditCheckEveryQueryNode(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell, manifestPath := userShell{t, t.TempDir()}, filepath.Join(t.TempDir(), cluster.ManifestFileName)
	shell.expect(0, "", "account", "create", "alice", "--host", host.URL)
	shell.waitForOutput("matches", "audit", "alice")
	failingNode := httptest.NewServer(http.NotFoundHandler())
	defer failingNode.Close()
	content, err := json.Marshal(cluster.Manifest{Nodes: []cluster.Node{
		{Name: "view-0-query-0", Service: "view-0", Role: cluster.RoleView, URL: strings.TrimSuffix(os.Getenv("MUMBLE_VIEW"), "/")},
		{Name: "view-0-query-1", Service: "view-0", Role: cluster.RoleView, URL: failingNode.URL},
	}})
	requireNoError(t, errors.Join(err, os.WriteFile(manifestPath, content, 0o600), os.Unsetenv("MUMBLE_VIEW")))
	shell.expect(exitFailure, "behind is view-0-query-1", "trace", "alice", "--cluster", manifestPath)
	shell.expect(exitFailure, failingNode.URL, "audit", "alice", "--cluster", manifestPath)
}

func TestManifestClientKnowsTheListedMembers(t *testing.T) {
	for _, role := range []string{cluster.RoleDirectory, cluster.RoleHost} {
		const firstURL, secondURL = "http://first.test", "http://second.test"
		network := newManifestClient(cluster.Manifest{Nodes: []cluster.Node{{Role: role, URL: firstURL}, {Role: role, URL: secondURL}}})
		if actual := network.GetMembersHeader(firstURL); actual != firstURL+","+secondURL {
			t.Errorf("role %s: members = %q, expected both", role, actual)
		}
	}
}
