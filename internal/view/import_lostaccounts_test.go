package view

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func (v *testView) checkSearchMark(expectsMark bool) error {
	response, err := v.Client().Send(v.t.Context(), xrpc.Request{NSID: "app.bsky.feed.searchPosts", Params: url.Values{"q": {"post"}}})
	if err != nil {
		return err
	}
	if xrpc.DiscardBody(response); (response.Header.Get("Mumble-Incomplete") != "") != expectsMark {
		return fmt.Errorf("Mumble-Incomplete = %q, with expectsMark=%t", response.Header.Get("Mumble-Incomplete"), expectsMark)
	}
	return nil
}

// The second view lacks the account that the first has taken down, and so the third does too.
func TestOmissionsStayMarkedWhileTheNamedViewSuppliesOnlySomeAccounts(t *testing.T) {
	first := startTestView(t)
	first.CreateAccounts(2)
	first.WriteCommits(10)
	exports := first.waitForHostExports(first)
	first.stopNodes(first.Host)
	subject := hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(first.Accounts[1].DID)}
	if err := first.updateTakedown(subject, true); err != nil {
		t.Fatal(err)
	}
	last := first
	for index := range 2 {
		last = first.startOtherView(last.URL)
		last.WaitUntilReady()
		last.waitForExport(first.Accounts[0].DID, exports[0])
		if err := last.checkSearchMark(true); err != nil {
			t.Errorf("importing view %d: %v", index, err)
		}
	}
	if err := first.updateTakedown(subject, false); err != nil {
		t.Fatal(err)
	}
	last.waitForExport(first.Accounts[1].DID, exports[1])
	daemontest.WaitUntil(t, "the search is complete", func() error { return last.checkSearchMark(false) })
}

// A view answers so once it counts their host as gone.
func TestOmissionsStayMarkedWhileTheNamedViewReportsTheAccountsAsAbsent(t *testing.T) {
	current := startTestView(t)
	current.CreateAccounts(2)
	current.WriteCommits(10)
	empty := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var input hostapi.DIDBatch
		var output hostapi.SignedHeads
		_ = json.NewDecoder(r.Body).Decode(&input)
		for _, did := range input.DIDs {
			output.Heads = append(output.Heads, hostapi.SignedHead{Head: hostapi.Head{DID: did, Status: hostapi.StatusNotFound}})
		}
		_ = xrpc.WriteJSON(w, output)
	}))
	t.Cleanup(empty.Close)
	old := current.startOtherView(empty.URL)
	current.waitForHostExports(old)
	current.stopNodes(old, current.Host)
	old.SimulateReboot()
	old.Start()
	for name, view := range map[string]*testView{"old disk": old, "empty disk": current.startOtherView(empty.URL)} {
		view.WaitUntilReady()
		if err := view.checkSearchMark(true); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
