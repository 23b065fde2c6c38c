package monitor

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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
	if state := statuses[1].FormatState(); !strings.Contains(state, "https://ready.test") {
		t.Errorf("state = %q, expected it to name the host", state)
	}
}

func TestOutageOfAHostDoesNotCountAsStalenessOnceItReturns(t *testing.T) {
	const outageSeconds = 86400
	startTime := time.Now().Truncate(time.Second)
	for name, hostStartTime := range map[string]time.Time{"restarted": startTime, "paused": startTime.Add(-2 * outageSeconds * time.Second)} {
		var isDown atomic.Bool
		host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case isDown.Load():
				w.WriteHeader(http.StatusServiceUnavailable)
			case r.URL.Path == "/metrics":
				fmt.Fprintf(w, "# TYPE %[1]s gauge\n%[1]s %[2]d\n", startTimeMetric, hostStartTime.Unix())
			default:
				_, _ = io.WriteString(w, `{"ready": true, "did": "did:web:ready.test", "availableUserDomains": []}`)
			}
		}))
		defer host.Close()
		view := startNode(t, "view-0", false, fmt.Sprintf(`sync_host_staleness_seconds{host="https://ready.test"} %d`, outageSeconds))
		poller := NewPoller(http.DefaultClient, []cluster.Node{{Role: cluster.RoleHost, URL: host.URL}, view})
		if name == "paused" {
			isDown.Store(true)
			poller.Poll(t.Context())
			isDown.Store(false)
		}
		if status := poller.Poll(t.Context())[1]; status.StalenessMs > 1000*time.Since(startTime).Seconds() {
			t.Errorf("state = %q after the host was %s, expected no more than the time since its return", status.FormatState(), name)
		}
	}
}
