package host_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// The archive, the relay and the view lack the commit, and the view has the restored head before the account writes again.
func TestRevisionThatNoPeerHasReceivedIsNotMetAfterARestore(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	bob := f.host.CreateAccount("bob")
	idle, kept := f.post(bob), f.post(f.alice)
	f.waitForRelayCursor()
	f.waitUntilArchived()
	f.cutArchive()
	f.check(f.relayInstance.Stop())
	lost := f.post(f.alice)
	for _, member := range f.cluster.Members {
		f.check(member.Stop())
	}
	f.relayInstance.Start()
	f.restoreLostMachines()
	f.expectHead(f.alice, kept)
	earlyView := f.startView()
	f.waitForView(earlyView, f.alice, kept)

	first, err := f.alice.Write(t.Context(), "applyWrites", object{"swapCommit": kept.Commit.CID.String(), "writes": []object{{
		"$type": "com.atproto.repo.applyWrites#create", "collection": "com.example.note", "value": object{"$type": "com.example.note"},
	}}})
	f.check(err)
	second := f.post(f.alice)
	for name, view := range map[string]hostapi.Client{"early": earlyView, "late": f.startView()} {
		readAtRevision := func(rev ids.TID) error {
			client := xrpc.Client{HTTP: view.XRPC.HTTP, BaseURL: view.XRPC.BaseURL, Header: http.Header{
				"Mumble-Min-Rev": {fmt.Sprintf("%s=%s", f.alice.DID, rev)}, "Mumble-Min-Rev-Timeout-Ms": {"0"},
			}}
			return client.Query(t.Context(), "app.bsky.feed.getAuthorFeed", url.Values{"actor": {string(f.alice.DID)}}, nil)
		}
		for _, rev := range []ids.TID{second.Commit.Rev, first.Commit.Rev, kept.Commit.Rev} {
			daemontest.WaitUntil(t, fmt.Sprintf("the %s view meets rev=%s", name, rev), func() error { return readAtRevision(rev) })
		}
		if err := readAtRevision(lost.Commit.Rev); !xrpc.HasErrorName(err, "NotYet") {
			t.Errorf("the %s view answers the lost revision with the error %v, expected NotYet", name, err)
		}
	}

	heads, err := hostapi.NewClient(&http.Client{}, f.cluster.URL).GetHeads(t.Context(), []ids.DID{f.alice.DID, bob.DID})
	f.check(err)
	if expected := []hostapi.RevRange{{First: kept.Commit.Rev + 1, Last: first.Commit.Rev - 1}}; !slices.Equal(heads[0].LostRevs, expected) {
		t.Errorf("LostRevs = %v, expected %v", heads[0].LostRevs, expected)
	}
	if heads[1].Rev != idle.Commit.Rev || heads[1].LostRevs != nil {
		t.Errorf("the idle account has rev=%s and LostRevs = %v, expected rev=%s and none", heads[1].Rev, heads[1].LostRevs, idle.Commit.Rev)
	}
}
