package monitor

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
)

func TestNodeThatCannotReachAReadyHostIsStale(t *testing.T) {
	startNode := func(role, metrics string) cluster.Node {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/metrics" {
				_, _ = io.WriteString(w, metrics)
			} else {
				_, _ = io.WriteString(w, `{"ready": true, "did": "did:web:ready.test", "availableUserDomains": []}`)
			}
		}))
		t.Cleanup(server.Close)
		return cluster.Node{Role: role, URL: server.URL}
	}
	statuses := NewPoller(http.DefaultClient, []cluster.Node{
		startNode(cluster.RoleHost, ""),
		startNode(cluster.RoleRelay, "# TYPE sync_host_staleness_seconds gauge\nsync_host_staleness_seconds{host=\"https://ready.test\"} 20\n"),
		startNode(cluster.RoleRelay, "# TYPE sync_host_staleness_seconds gauge\nsync_host_staleness_seconds{host=\"https://down.test\"} 20\n"),
	}).Poll(t.Context())
	if stale := statuses[1]; stale.IsHealthy() || stale.StalenessCause != "hosts" || !statuses[2].IsHealthy() {
		t.Errorf("statuses = %+v, expected only the second to be stale", statuses)
	}
}
