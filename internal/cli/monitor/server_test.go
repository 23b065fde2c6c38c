package monitor

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestDashboardLogsAnOutageThatNobodyWatched(t *testing.T) {
	var hasFailed atomic.Bool
	failed := make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !hasFailed.Swap(true) {
			w.WriteHeader(http.StatusServiceUnavailable)
			close(failed)
		}
	}))
	defer node.Close()
	server, err := StartServer(0, []cluster.Node{{Name: "view-0", Role: cluster.RoleView, URL: node.URL}}, true)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	select {
	case <-failed:
	case <-time.After(daemontest.Timeout):
		t.Fatal("the dashboard did not poll the node")
	}
	response := httptest.NewRecorder()
	server.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	if !strings.Contains(response.Body.String(), "  view-0: ") {
		t.Errorf("the page has no event of view-0:\n%s", response.Body)
	}
}
