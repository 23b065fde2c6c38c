package view

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// startOtherView starts another view of the network, without a stream.
func (v *testView) startOtherView(namedViews ...string) *testView {
	other := &testView{Network: v.Network, t: v.t, apps: v.apps, config: Config{DirectoryURL: v.Directory.URL, NamedViews: namedViews, CacheBytes: 64 << 20}}
	other.startNode()
	return other
}

// waitForHostExports waits until each of views has the host's export of every account, and returns those.
func (v *testView) waitForHostExports(views ...*testView) (exports [][]byte) {
	v.t.Helper()
	for _, account := range v.Accounts {
		export, err := v.downloadRepo(v.Host.URL, account.DID)
		if err != nil {
			v.t.Fatal(err)
		}
		for _, view := range views {
			view.waitForExport(account.DID, export)
		}
		exports = append(exports, export)
	}
	return exports
}

func (v *testView) stopNodes(nodes ...interface{ Stop() error }) {
	v.t.Helper()
	for _, node := range nodes {
		if err := node.Stop(); err != nil {
			v.t.Fatal(err)
		}
	}
}

func TestNewViewImportsTheHighestRevisionsOfADeadHostAndComparesThemOnItsReturn(t *testing.T) {
	current := startTestView(t)
	current.CreateAccounts(3)
	current.WriteCommits(10)
	lagging := current.startOtherView()
	current.waitForHostExports(current, lagging)
	current.stopNodes(lagging)
	current.WriteCommits(10)
	exports := current.waitForHostExports(current)
	current.stopNodes(current)
	current.WriteRecords(current.Accounts[0], 1, 100) // No view has it.
	current.stopNodes(current.Host)
	current.Start()
	lagging.Start()
	current.WaitUntilReady()
	lagging.WaitUntilReady()

	fresh := current.startOtherView(lagging.URL, current.URL)
	for index, account := range current.Accounts {
		if export, err := fresh.downloadRepo(fresh.URL, account.DID); err != nil || !bytes.Equal(export, exports[index]) {
			t.Errorf("the ready view has %d bytes of account %d, error = %v; expected %d", len(export), index, err, len(exports[index]))
		}
	}
	daemontest.WaitUntil(t, "no response is marked", func() error {
		response, err := (xrpc.Client{HTTP: http.DefaultClient, BaseURL: fresh.URL}).Send(t.Context(), xrpc.Request{NSID: "social.mumble.view.getRepoStatus", Params: url.Values{"did": {string(current.Accounts[0].DID)}}})
		if err == nil && response.Body.Close() == nil && response.Header.Get("Mumble-Incomplete") != "" {
			return io.ErrUnexpectedEOF
		}
		return err
	})
	current.Host.Start()
	current.waitForHostExports(fresh)
}

func TestNamedViewConfirmsAnOldDisk(t *testing.T) {
	current := startTestView(t)
	current.CreateAccounts(4)
	current.WriteCommits(10)
	old, disk := current.startOtherView(current.URL), vfs.NewCrashableMem()
	current.stopNodes(old)
	old.Config.FS = disk
	old.Start()
	current.waitForHostExports(old)
	current.stopNodes(old)
	current.WriteRecords(current.Accounts[0], 5, 100)
	exports := current.waitForHostExports(current)
	current.DeleteAccount(current.Accounts[3])
	current.waitForExportError(current.Accounts[3].DID, "RepoNotFound")
	current.stopNodes(current.Host)
	old.SimulateReboot()
	old.Start()
	for index, account := range current.Accounts[:3] {
		old.waitForExport(account.DID, exports[index])
	}
	old.waitForExportError(current.Accounts[3].DID, "RepoNotFound")
}

func TestAccountIsImportedOnceTheNamedViewHasConfirmedIt(t *testing.T) {
	current := startTestView(t)
	current.CreateAccounts(2)
	current.WriteCommits(10)
	target, _ := url.Parse(current.URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var isConfirmed atomic.Bool
	proxy.ModifyResponse = func(response *http.Response) error {
		if isConfirmed.Load() || !strings.HasSuffix(response.Request.URL.Path, "getHeads") {
			return nil
		}
		var output struct {
			Heads []hostapi.SignedHead `json:"heads"`
		}
		defer response.Body.Close()
		err := json.NewDecoder(response.Body).Decode(&output)
		for index, head := range output.Heads {
			output.Heads[index] = hostapi.SignedHead{Head: hostapi.Head{DID: head.DID, Status: hostapi.StatusDesynchronized}}
		}
		body, _ := json.Marshal(output)
		response.Header.Del("Content-Length")
		response.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	named := httptest.NewServer(proxy)
	t.Cleanup(named.Close)
	old, disk := current.startOtherView(named.URL), vfs.NewCrashableMem()
	current.stopNodes(old)
	old.Config.FS = disk
	old.Start()
	current.waitForHostExports(old)
	current.stopNodes(old)
	current.WriteRecords(current.Accounts[0], 5, 100)
	exports := current.waitForHostExports(current)
	current.stopNodes(current.Host)
	old.SimulateReboot()
	old.Start()
	old.WaitUntilReady()
	views := []*testView{old, current.startOtherView(named.URL)}
	for _, view := range views {
		view.waitForExportError(current.Accounts[0].DID, "ServiceUnavailable")
	}
	isConfirmed.Store(true)
	for _, view := range views {
		for index, account := range current.Accounts {
			view.waitForExport(account.DID, exports[index])
		}
	}
}

func TestAlteredExportOfANamedViewIsNotImported(t *testing.T) {
	current := startTestView(t)
	current.CreateAccounts(2)
	current.WriteRecords(current.Accounts[0], 3, 100)
	exports := current.waitForHostExports(current)
	current.stopNodes(current.Host)
	target, _ := url.Parse(current.URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if request := response.Request; strings.HasSuffix(request.URL.Path, "getRepo") && request.FormValue("did") == string(current.Accounts[0].DID) {
			altered := bytes.Clone(exports[0])
			altered[len(altered)-1]++
			_ = response.Body.Close()
			response.Body = io.NopCloser(bytes.NewReader(altered))
		}
		return nil
	}
	altering := httptest.NewServer(proxy)
	t.Cleanup(altering.Close)
	fresh := current.startOtherView(altering.URL)
	fresh.waitForExport(current.Accounts[1].DID, exports[1])
	fresh.waitForExportError(current.Accounts[0].DID, "ServiceUnavailable")
}

func TestDeletionAtOneNamedViewCountsAndItsOwnTakedownDoesNot(t *testing.T) {
	current := startTestView(t)
	current.CreateAccounts(3)
	current.WriteCommits(10)
	lagging := current.startOtherView()
	exports := current.waitForHostExports(current, lagging)
	current.stopNodes(lagging)
	current.DeleteAccount(current.Accounts[2])
	current.waitForExportError(current.Accounts[2].DID, "RepoNotFound")
	for index, view := range []*testView{current, lagging} {
		if view == lagging {
			current.stopNodes(current.Host)
			lagging.Start()
			lagging.WaitUntilReady()
		}
		if err := view.updateTakedown(hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(current.Accounts[index].DID)}, true); err != nil {
			t.Fatal(err)
		}
	}

	fresh := current.startOtherView(lagging.URL, current.URL)
	if _, err := fresh.downloadRepo(fresh.URL, current.Accounts[2].DID); err == nil {
		t.Error("the ready view exports the deleted account")
	}
	for index, account := range current.Accounts[:2] {
		fresh.waitForExport(account.DID, exports[index])
	}
	fresh.waitForExportError(current.Accounts[2].DID, "RepoNotFound")
}

func TestOmissionsStayMarkedWhileTheNamedViewCannotSupplyAnAccount(t *testing.T) {
	current := startTestView(t)
	current.CreateAccounts(2)
	current.WriteCommits(10)
	unaware := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var input hostapi.DIDBatch
		var output hostapi.SignedHeads
		_ = json.NewDecoder(r.Body).Decode(&input)
		for _, did := range input.DIDs {
			output.Heads = append(output.Heads, hostapi.SignedHead{Head: hostapi.Head{DID: did, Status: hostapi.StatusDesynchronized}})
		}
		_ = xrpc.WriteJSON(w, output)
	}))
	t.Cleanup(unaware.Close)
	old := current.startOtherView(unaware.URL)
	current.waitForHostExports(old)
	current.stopNodes(old, current.Host)
	old.SimulateReboot()
	old.Start()
	for name, view := range map[string]*testView{"old disk": old, "empty disk": current.startOtherView(unaware.URL)} {
		view.WaitUntilReady()
		params := url.Values{"q": {"post"}}
		response, err := view.Client().Send(t.Context(), xrpc.Request{NSID: "app.bsky.feed.searchPosts", Params: params})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if xrpc.DiscardBody(response); response.Header.Get("Mumble-Incomplete") == "" {
			t.Errorf("%s: the search has no Mumble-Incomplete", name)
		}
	}
}

func TestAccountIsImportedOnceTheNamedViewHasReversedItsOwnTakedown(t *testing.T) {
	current := startTestView(t)
	current.CreateAccounts(1)
	current.WriteCommits(3)
	exports, did := current.waitForHostExports(current), current.Accounts[0].DID
	current.stopNodes(current.Host)
	setTakedown := func(isApplied bool) {
		if err := current.updateTakedown(hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(did)}, isApplied); err != nil {
			t.Fatal(err)
		}
	}
	setTakedown(true)
	fresh := current.startOtherView(current.URL)
	fresh.waitForExportError(did, "ServiceUnavailable")
	setTakedown(false)
	fresh.waitForExport(did, exports[0])
}
