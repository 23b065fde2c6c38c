package independent

import (
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
)

func TestTimelineOfAnInactiveViewerIsRefusedInsteadOfEmpty(t *testing.T) {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 1, 1, 1
	network := clustertest.Start(t, topology)
	r := NewRecorder(Config{Manifest: network.Manifest(), Binary: network.Binary, WorkDirectory: t.TempDir(), AccountCount: 1, ConvergenceTimeout: time.Minute})
	if err := r.createAccounts(); err != nil {
		t.Fatal(err)
	}
	viewer, view := r.accounts[0], r.config.Manifest.SelectRole(cluster.RoleView)[0]
	token, state := r.getServiceToken(viewer, view), viewer.getState()
	waitForTimeline := func(expectedStatus int, expectedError string) {
		var entry *Entry
		if !retryUntil(r.getDeadline(), func() bool {
			entry = r.callMethod(view, buildViewRead(methodTimeline, viewer.did), token, nil)
			return entry.Status == expectedStatus && decodeObject(entry.Body).getText("error") == expectedError
		}) {
			t.Fatalf("getTimeline gives %d %s; expected %d %s", entry.Status, entry.Body, expectedStatus, expectedError)
		}
	}
	waitForTimeline(http.StatusOK, "")
	if entry := r.callMethod(state.host, &Entry{Method: "com.atproto.server.deactivateAccount"}, state.token, object{}); entry.Status != http.StatusOK {
		t.Fatalf("deactivation gives %d %s", entry.Status, entry.Body)
	}
	waitForTimeline(http.StatusBadRequest, "AccountDeactivated")
}
