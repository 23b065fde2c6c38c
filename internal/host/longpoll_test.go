package host_test

import (
	"net/url"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

func TestListChangedReposWaitsForAChange(t *testing.T) {
	f := newFixture(t)
	var page hostapi.ChangedRepos
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	poll := func(waitMs string) error {
		return f.host.API.XRPC.Query(t.Context(), hostapi.MethodListChangedRepos, url.Values{"cursor": {cursor}, "waitMs": {waitMs}}, &page)
	}
	f.expectError(poll("30001"), "InvalidRequest")
	start := time.Now()
	if f.check(poll("100")); time.Since(start) < 100*time.Millisecond || len(page.Repos) != 0 || page.Cursor != cursor {
		t.Errorf("an idle host returned %+v after %v, expected an empty page after 100 ms", page, time.Since(start))
	}
	var poller errgroup.Group
	poller.Go(func() error { return poll("30000") })
	expected := f.post(f.alice).Commit.CID
	if f.check(poller.Wait()); len(page.Repos) != 1 || page.Repos[0].Commit != expected {
		t.Errorf("page = %+v, expected the head %s", page, expected)
	}
}
