package host_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// The view has the commit from a relay that is gone, and its audit has not listed the commit. It is not the host's --view.
func TestRestoredHostSignsAboveACommitThatOnlyAnUnknownViewHas(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	viewClient, bob := f.startView(), f.host.CreateAccount("bob")
	f.viewURL = ""
	kept := f.post(bob)
	f.waitForView(viewClient, bob, kept)
	f.waitForView(viewClient, f.alice, f.post(f.alice))
	f.waitUntilArchived()
	f.cutArchive()
	f.beforeHostRequest.Store(new(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, hostapi.MethodListChangedRepos) {
			xrpc.AbortResponse()
		}
	}))
	lost := f.post(f.alice)
	f.waitForView(viewClient, f.alice, lost)
	f.check(f.relayInstance.Stop())
	f.isRelayRemoved = true
	f.restoreLostMachines()
	f.beforeHostRequest.Store(nil)

	f.waitForLostCommits(f.alice.DID, lost)
	viewClient.XRPC.Header = http.Header{"Mumble-Min-Rev": {fmt.Sprintf("%s=%s", f.alice.DID, lost.Commit.Rev)}}
	daemontest.WaitUntil(t, "the view has dropped the lost commit", func() error {
		var feed struct{ Feed []any }
		params := url.Values{"actor": {string(f.alice.DID)}}
		if err := viewClient.XRPC.Query(t.Context(), "app.bsky.feed.getAuthorFeed", params, nil); !xrpc.HasErrorName(err, "NotYet") {
			return fmt.Errorf("a read at the lost revision gives the error %v, expected NotYet", err)
		}
		anonymous := xrpc.Client{HTTP: viewClient.XRPC.HTTP, BaseURL: viewClient.XRPC.BaseURL}
		if err := anonymous.Query(t.Context(), "app.bsky.feed.getAuthorFeed", params, &feed); err != nil || len(feed.Feed) != 1 {
			return fmt.Errorf("the feed has %d posts and the error %v, expected 1 post", len(feed.Feed), err)
		}
		return nil
	})
	f.expectHead(bob, kept)
}

func TestClaimedRevisionCausesOneCommitAndOnlyIfARestoreMayHaveLostIt(t *testing.T) {
	f := newRestoreFixture(t, 3, withAsyncArchive, withoutRelay)
	bob := f.host.CreateAccount("bob")
	kept := f.post(bob)
	// sendClaim uses a follower, which must pass the claim to the leader.
	sendClaim := func(did ids.DID, rev ids.TID) hostapi.SignedHead {
		t.Helper()
		var heads []hostapi.SignedHead
		daemontest.WaitUntil(t, "the host has processed the claim", func() (err error) {
			leader, followers := f.cluster.WaitForLeader()
			follower := hostapi.NewClient(&http.Client{}, followers[0].URL)
			if _, err = follower.GetHeads(t.Context(), []ids.DID{did}, hostapi.KnownRev{DID: did, Rev: rev}); err == nil {
				err = leader.Service.CompleteRecovery(t.Context())
			}
			if err == nil {
				heads, err = follower.GetHeads(t.Context(), []ids.DID{did})
			}
			return err
		})
		return heads[0]
	}
	if head := sendClaim(bob.DID, kept.Commit.Rev+1); head.Rev != kept.Commit.Rev {
		t.Errorf("without a restore rev=%s, expected %s", head.Rev, kept.Commit.Rev)
	}
	f.waitUntilArchived()
	f.cutArchive()
	lost := f.post(f.alice)
	f.restoreLostMachines()
	for _, rev := range []ids.TID{kept.Commit.Rev, ids.NewTID(time.Now().Add(time.Hour), 0)} {
		if head := sendClaim(bob.DID, rev); head.Rev != kept.Commit.Rev {
			t.Errorf("after a claim of %s rev=%s, expected %s", rev, head.Rev, kept.Commit.Rev)
		}
	}
	signed := sendClaim(f.alice.DID, lost.Commit.Rev)
	if signed.Rev <= lost.Commit.Rev {
		t.Errorf("rev=%s, expected one above the lost %s", signed.Rev, lost.Commit.Rev)
	}
	f.waitForLostCommits(f.alice.DID, lost)
	if head := sendClaim(f.alice.DID, lost.Commit.Rev+1); head.Rev != signed.Rev {
		t.Errorf("after a second claim rev=%s, expected %s", head.Rev, signed.Rev)
	}
}
