package host_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// The copy has the archive's last entry, its witness is gone and its relay does not respond, so it looks like a reboot.
func TestCommitThatAnUndetectedOldDiskSkipsIsListedAndNotYet(t *testing.T) {
	for _, rebootCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("rebootCount=%d", rebootCount), func(t *testing.T) {
			f := newRestoreFixture(t, 1, withAsyncArchive)
			viewClient, diskCopy, bob := f.startView(), t.TempDir(), f.host.CreateAccount("bob")
			f.viewURL = ""
			f.waitUntilArchived()
			f.cutArchive()
			f.restartWith(func() { f.check(os.CopyFS(diskCopy, os.DirFS(f.host.Config.DataDir))) })
			replayed, lost := f.post(f.alice), f.post(bob)
			f.waitForView(viewClient, f.alice, replayed)
			f.waitForView(viewClient, bob, lost)
			f.waitForRelayCursor() // A new view may have fetched both commits from the host.
			viewClient.XRPC.Header = http.Header{"Mumble-Min-Rev": {fmt.Sprintf("%s=%s", bob.DID, lost.Commit.Rev)}}
			readAtLostRevision := func() error {
				return viewClient.XRPC.Query(t.Context(), "app.bsky.feed.getAuthorFeed", url.Values{"actor": {string(bob.DID)}}, nil)
			}
			f.check(readAtLostRevision()) // The view's cache now knows that revision.
			f.intercept.Store(new(func(w http.ResponseWriter, _ *http.Request) bool {
				w.WriteHeader(http.StatusServiceUnavailable)
				return true
			}))
			for range rebootCount {
				f.loseMachines()
				f.host.Config.DataDir = diskCopy
				f.cluster.Start()
				f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
			}
			f.intercept.Store(nil)
			f.waitForLateComparisons()
			f.waitForLostCommits(bob.DID, lost)
			f.expectRecordCount(bob, rebootCount)
			f.expectRecordCount(f.alice, 1)
			daemontest.WaitUntil(t, "the view has the host's list", func() error {
				if err := readAtLostRevision(); !xrpc.HasErrorName(err, "NotYet") {
					return fmt.Errorf("a read at the lost revision gives the error %v, expected NotYet", err)
				}
				return nil
			})
		})
	}
}
