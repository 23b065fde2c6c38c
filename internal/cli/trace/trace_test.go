package trace

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/inspection"
)

func TestNodeThatHasNotConfirmedAnAccountIsNotUpToDate(t *testing.T) {
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	router.Query(inspection.MethodTraceRepo, func(w http.ResponseWriter, _ *http.Request) error {
		return xrpc.WriteJSON(w, inspection.RepoState{Found: true, Rev: 1, Status: hostapi.StatusDeactivated})
	})
	for _, method := range []string{"com.atproto.sync.getRepoStatus", "social.mumble.view.getRepoStatus"} {
		router.Query(method, func(http.ResponseWriter, *http.Request) error { return xrpc.Unavailable("unconfirmed") })
	}
	server := httptest.NewServer(router)
	defer server.Close()
	host := hostapi.RepoStatus{DID: "did:web:alice.test", Rev: 1, Status: hostapi.StatusDeactivated}
	for _, role := range []string{cluster.RoleRelay, cluster.RoleView} {
		if hop := inspectConsumer(t.Context(), server.Client(), cluster.Node{Role: role, URL: server.URL}, "", host, ""); !strings.Contains(hop.Problem, "unconfirmed") {
			t.Errorf("%s: Problem = %q, expected the node's error", role, hop.Problem)
		}
	}
}

func TestTakedownIsNotReportedAsAMissingCommitOrRecord(t *testing.T) {
	host := hostapi.RepoStatus{DID: "did:web:alice.test", Rev: 1, Active: true}
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	router.Query(inspection.MethodTraceRepo, func(w http.ResponseWriter, _ *http.Request) error {
		return xrpc.WriteJSON(w, inspection.RepoState{Found: true, Rev: 1, Status: hostapi.StatusTakendown})
	})
	router.Query("com.atproto.sync.getRepoStatus", func(w http.ResponseWriter, _ *http.Request) error { return xrpc.WriteJSON(w, host) })
	router.Query("com.atproto.repo.getRecord", func(http.ResponseWriter, *http.Request) error {
		return xrpc.NewError(http.StatusBadRequest, "RecordTakendown", "taken down")
	})
	server := httptest.NewServer(router)
	defer server.Close()
	report := Run(t.Context(), server.Client(), identity.Identity{DID: host.DID, Host: server.URL}, "app.bsky.feed.post/key", []cluster.Node{{Role: cluster.RoleView, URL: server.URL}})
	for index, expected := range []string{"the host does not serve the record", "its operator has taken the account down"} {
		if problem := report.Hops[index].Problem; !strings.Contains(problem, expected) {
			t.Errorf("Problem = %q, expected %q", problem, expected)
		}
	}
}

func TestNodeIsNotUpToDateWhileTheHostIsUnreachable(t *testing.T) {
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	router.Query(inspection.MethodTraceRepo, func(w http.ResponseWriter, _ *http.Request) error {
		return xrpc.WriteJSON(w, inspection.RepoState{Found: true, Rev: 1, Active: true})
	})
	relay := httptest.NewServer(router)
	defer relay.Close()
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer host.Close()
	account := identity.Identity{DID: "did:web:alice.test", Host: host.URL}
	report := Run(t.Context(), relay.Client(), account, "", []cluster.Node{{Role: cluster.RoleRelay, URL: relay.URL}})
	if problem := report.Hops[1].Problem; !strings.Contains(problem, "may be behind") {
		t.Errorf("Problem = %q, expected that the relay may be behind", problem)
	}
}

func TestQueryNodeBehindItsPartitionIsNotUpToDate(t *testing.T) {
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	router.Query(inspection.MethodTraceRepo, func(w http.ResponseWriter, _ *http.Request) error {
		return xrpc.WriteJSON(w, inspection.RepoState{Found: true, Rev: 2, Active: true})
	})
	router.Query("app.bsky.actor.getProfile", func(w http.ResponseWriter, _ *http.Request) error {
		return xrpc.WriteJSON(w, map[string]any{"repoRev": ids.TID(1)})
	})
	server := httptest.NewServer(router)
	defer server.Close()
	host := hostapi.RepoStatus{DID: "did:web:alice.test", Rev: 2, Active: true}
	hop := inspectConsumer(t.Context(), server.Client(), cluster.Node{Role: cluster.RoleView, URL: server.URL}, "", host, "")
	if hop.Rev != 1 || !strings.Contains(hop.Problem, "the change feed lags") {
		t.Errorf("hop = %+v, expected revision 1 and a lagging feed", hop)
	}
}

func TestPartialViewIsBehindOnlyForAnAccountThatItMustTrack(t *testing.T) {
	const selected = "social.mumble.event.event"
	for _, testCase := range []struct {
		hostCollection          string
		isFound, expectsProblem bool
	}{{"app.bsky.feed.post", false, false}, {selected, false, true}, {selected, true, false}} {
		router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
		router.Query(inspection.MethodTraceRepo, func(w http.ResponseWriter, _ *http.Request) error {
			return xrpc.WriteJSON(w, inspection.RepoState{Found: testCase.isFound, Rev: 1, Active: testCase.isFound, SelectedCollections: []string{selected}})
		})
		router.Query("com.atproto.repo.describeRepo", func(w http.ResponseWriter, _ *http.Request) error {
			return xrpc.WriteJSON(w, map[string]any{"collections": []string{testCase.hostCollection}})
		})
		server := httptest.NewServer(router)
		defer server.Close()
		host := hostapi.RepoStatus{DID: "did:web:alice.test", Rev: 1, Active: true}
		if hop := inspectConsumer(t.Context(), server.Client(), cluster.Node{Role: cluster.RoleView, URL: server.URL}, server.URL, host, ""); (hop.Problem != "") != testCase.expectsProblem {
			t.Errorf("hop = %+v, expected %+v", hop, testCase)
		}
	}
}
