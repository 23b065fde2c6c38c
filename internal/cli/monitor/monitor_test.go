package monitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

// startNode serves a ready node that has the given metrics, or none if they are empty.
func startNode(t *testing.T, name string, isLeader bool, metrics string) cluster.Node {
	mux := http.NewServeMux()
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"ready":true,"leader":%t}`, isLeader) })
	if metrics != "" {
		mux.HandleFunc("/metrics", func(w http.ResponseWriter, _ *http.Request) {
			name := metrics[:strings.IndexAny(metrics, "{ ")]
			fmt.Fprintf(w, "# TYPE %s gauge\n%s\n", name, metrics)
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return cluster.Node{Name: name, Service: "view-0", Role: cluster.RoleView, URL: server.URL}
}

// Each node is named after its expected state.
func TestStateNamesItsCause(t *testing.T) {
	nodes := []cluster.Node{
		startNode(t, "stale for 60 s: the directory cannot be read", true, `sync_staleness_seconds{cause="directory"} 60`),
		startNode(t, "stale for 60 s: the directory cannot be read", false, "process_start_time_seconds 1"),
		startNode(t, "alarm about the directory: fork", false, `mumble_identity_directory_alarm{reason="fork"} 1`),
		startNode(t, "the archive is unavailable or behind", false, "mumble_archive_lag_seconds 30"),
		startNode(t, "ready", false, `sync_staleness_seconds{cause="backlog"} 0.5`),
		startNode(t, "ready; no stream delivers commits", false, `sync_staleness_seconds{cause="streams"} 1.5`),
		startNode(t, "/metrics answers 404", false, ""),
	}
	nodes[0].Partition, nodes[1].Partition = new(0), new(0)
	for index, status := range NewPoller(http.DefaultClient, nodes).Poll(t.Context()) {
		if isHealthy := index >= 4; !strings.Contains(status.FormatState(), status.Name) || status.IsHealthy() != isHealthy {
			t.Errorf("state = %q and isHealthy=%t, expected %q and %t", status.FormatState(), status.IsHealthy(), status.Name, isHealthy)
		}
	}
}

func TestLeaderReportsALostVoter(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"leader": true}`) })
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "# TYPE mumble_replication_voters gauge\nmumble_replication_voters 3\n"+
			"# TYPE mumble_replication_responsive_voters gauge\nmumble_replication_responsive_voters 2\n")
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	status := NewPoller(http.DefaultClient, []cluster.Node{{Name: "host-0-a", Role: cluster.RoleHost, URL: server.URL}}).Poll(t.Context())[0]
	if !strings.Contains(status.FormatState(), "only 2 of its 3 voters") || status.IsHealthy() {
		t.Errorf("state = %q and isHealthy=%t", status.FormatState(), status.IsHealthy())
	}
}

func TestDashboardShowsRestartsThatNoPollObserved(t *testing.T) {
	dashboard := NewDashboard(NewPoller(http.DefaultClient, []cluster.Node{startNode(t, "view-0", false, "process_start_time_seconds 1")}))
	dashboard.SetRestartCounter(func(string) int { return 7 })
	response := httptest.NewRecorder()
	dashboard.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	expected := time.Unix(1, 0).Format(time.TimeOnly) + "  view-0 exited and was restarted (7 in all)"
	if !strings.Contains(response.Body.String(), expected) || response.Header().Get("Refresh") != "" {
		t.Errorf("the page reloads itself, or lacks %q:\n%s", expected, response.Body)
	}
}

func TestCrashLoopDisplacesOnlyItsOwnEvents(t *testing.T) {
	dashboard := NewDashboard(nil)
	dashboard.logTransitions([]NodeStatus{{Node: cluster.Node{Name: "host-0"}, Ready: true}, {Node: cluster.Node{Name: "relay-0"}, Problem: "unreachable"}})
	for count := range 101 {
		dashboard.logTransitions([]NodeStatus{{Node: cluster.Node{Name: "host-0", RestartCount: count}, Ready: true}, {Node: cluster.Node{Name: "relay-0"}, Ready: true}})
	}
	if log := fmt.Sprint(dashboard.events); len(dashboard.events) != maxEventCount || !strings.Contains(log, "relay-0: unreachable") || !strings.Contains(log, "(100 in all)") {
		t.Errorf("log = %s, expected %d events with the relay's outage and the last restart", log, maxEventCount)
	}
}

func TestCrashLoopKeepsItsFirstAndLastExits(t *testing.T) {
	dashboard := NewDashboard(nil)
	for count := range 101 {
		dashboard.polledAt = time.Unix(int64(10*count), 0)
		dashboard.logTransitions([]NodeStatus{{Node: cluster.Node{Name: "host-0", RestartCount: count}, Problem: "unreachable"}})
		dashboard.logTransitions([]NodeStatus{{Node: cluster.Node{Name: "host-0", RestartCount: count}, Ready: true}})
	}
	if log := fmt.Sprint(dashboard.events); len(dashboard.events) != maxEventCount || !strings.Contains(log, "(1 in all)") || !strings.Contains(log, "(100 in all)") {
		t.Errorf("log = %s, expected %d events with the first and the last restart", log, maxEventCount)
	}
}

func TestViewWithoutStreamsStaysStaleBetweenItsListings(t *testing.T) {
	samples := make(chan string, 1)
	mux := http.NewServeMux()
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"ready":true}`) })
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "# TYPE sync_staleness_seconds gauge\nsync_staleness_seconds%s\n", <-samples)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	poller := NewPoller(http.DefaultClient, []cluster.Node{{Role: cluster.RoleView, URL: server.URL}})
	for _, step := range []struct{ sample, expected string }{
		{`{cause="streams"} 2.1`, "stale for 2 s: no stream delivers commits"},
		{`{cause="streams"} 0.3`, "stale at times: no stream delivers commits"},
		{`{cause="streams"} 1.3`, "stale at times: no stream delivers commits"},
		{`{cause="none"} 0`, "ready"},
	} {
		samples <- step.sample
		if status := poller.Poll(t.Context())[0]; status.FormatState() != step.expected || status.IsHealthy() != (step.expected == "ready") {
			t.Errorf("state at %s = %q and isHealthy=%t, expected %q", step.sample, status.FormatState(), status.IsHealthy(), step.expected)
		}
	}
}
