package host_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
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

// rebootOnOldDisk returns an acknowledged post of alice that the host's disk and the archive lack. The relay has it if
// isAtRelay, and then answers the host with 503 until intercept is cleared.
func (f *restoreFixture) rebootOnOldDisk(isAtRelay bool) (lost hosttest.WriteResult) {
	f.Helper()
	diskCopy := f.TempDir()
	f.resetPasswords(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.waitUntilArchived()
	f.cutArchive()
	f.restartWith(func() { f.check(os.CopyFS(diskCopy, os.DirFS(f.host.Config.DataDir))) })
	if !isAtRelay {
		f.check(f.relayInstance.Stop())
	}
	if lost = f.post(f.alice); isAtRelay {
		f.waitForRelay(f.relay, f.alice.DID, lost.Commit.CID)
		f.intercept.Store(new(func(w http.ResponseWriter, _ *http.Request) bool {
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		}))
	}
	f.loseMachines()
	if f.host.Config.DataDir = diskCopy; !isAtRelay {
		f.relayInstance.Start()
	}
	f.cluster.Start()
	return lost
}

func TestRestoreKeepsTheComparisonThatARebootHasLeftPending(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	lost := f.rebootOnOldDisk(true)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.waitUntilArchived()
	f.loseMachines()
	f.intercept.Store(nil)
	f.restoreArchive(f.host.Config.DataDir, time.Time{})
	f.cluster.Start()
	f.waitForLostCommits(f.alice.DID, lost)
}

func TestRevisionThatNoPeerHasReceivedIsNotMetAfterRebootsOnAnOldDisk(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	lost := f.rebootOnOldDisk(false)
	last := f.post(f.alice)
	for range 9 { // The host keeps 8 ranges.
		f.restartWith(f.host.SimulateReboot)
		last = f.post(f.alice)
	}
	viewClient := f.startView()
	readAtRevision := func(rev ids.TID) error {
		viewClient.XRPC.Header = http.Header{"Mumble-Min-Rev": {fmt.Sprintf("%s=%s", f.alice.DID, rev)}, "Mumble-Min-Rev-Timeout-Ms": {"0"}}
		return viewClient.XRPC.Query(t.Context(), "app.bsky.feed.getAuthorFeed", url.Values{"actor": {string(f.alice.DID)}}, nil)
	}
	daemontest.WaitUntil(t, "the view meets the last revision", func() error { return readAtRevision(last.Commit.Rev) })
	if err := readAtRevision(lost.Commit.Rev); !xrpc.HasErrorName(err, "NotYet") {
		t.Errorf("a read at the lost revision gives the error %v, expected NotYet", err)
	}
}

func TestClaimDoesNotSupersedeTheCommitOfAConfiguredRelay(t *testing.T) {
	f := newRestoreFixture(t, 1, withAsyncArchive)
	lost := f.rebootOnOldDisk(true)
	_, err := hostapi.NewClient(&http.Client{}, f.cluster.URL).GetHeads(t.Context(), []ids.DID{f.alice.DID}, hostapi.KnownRev{DID: f.alice.DID, Rev: lost.Commit.Rev})
	f.check(err)
	for deadline := time.Now().Add(16 * time.Second); ; time.Sleep(time.Second) { // A removed relay gets 15 s.
		isLast := time.Now().After(deadline)
		if f.check(f.host.Service.CompleteRecovery(t.Context())); isLast {
			break
		}
	}
	f.intercept.Store(nil)
	f.waitForLateComparisons()
	f.expectRecordCount(f.alice, 2)
}

func TestUnsignedRevisionOfALateRelayIsListedOnlyForAHostedAccount(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob, _ := f.signUpWithKey("bob")
	f.saveBackup()
	lost := f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, lost.Commit.CID)
	otherHost := hosttest.Start(t, f.directory.URL, func(other *hosttest.Host) { other.HostConfig.RelayURLs = []string{f.relayInstance.URL} })
	moved := f.completeMove(bob, f.createIncomingAccount(bob, otherHost))
	f.simulateStandardRelay()
	f.waitForRelay(f.relay, bob.DID, f.post(moved).Commit.CID)
	f.replaceDisks()
	f.isRelayRemoved = true
	f.cluster.Start()
	f.waitForLostCommits(f.alice.DID, lost)
	f.waitForLateComparisons()
	if report := f.getRecoveryReport(); len(report.LostCommits) != 1 || len(report.IncompleteAccounts) != 0 {
		t.Errorf("report = %+v, expected nothing of %s", report, bob.DID)
	}
}

func TestUnsignedRevisionDoesNotFenceAHeadSignedSinceTheRestore(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.isRelayRemoved = true
	f.cluster.Start()
	bob := f.host.CreateAccount("bob")
	kept := f.post(bob)
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "social.mumble.") {
			http.NotFound(w, r)
			return true
		}
		status := object{"did": r.URL.Query().Get("did"), "active": true, "rev": "7zzzzzzzzzzzz"}
		return strings.HasSuffix(r.URL.Path, "getRepoStatus") && xrpc.WriteJSON(w, status) == nil
	}))
	f.waitForLateComparisons()
	f.expectHead(bob, kept)
	f.post(bob)
}

func TestRestoreWaitsForADeadRelayOnlyIfThatCanHaveAcknowledgedCommits(t *testing.T) {
	for _, wasAsync := range []bool{false, true} {
		t.Run(fmt.Sprint("wasAsync=", wasAsync), func(t *testing.T) {
			f := newRestoreFixture(t, 1, withArchive, func(f *restoreFixture) { f.archivesCommitsAsync = wasAsync })
			last := f.post(f.alice)
			f.waitUntilArchived()
			f.check(f.relayInstance.Stop())
			f.loseMachines()
			f.archivesCommitsAsync = false
			f.restoreArchive(f.host.Config.DataDir, time.Time{})
			f.host.Start()
			if wasAsync {
				f.waitForRecoveryError("--relay")
				time.Sleep(11 * time.Second) // The other case waits for 10 s.
				f.waitForRecoveryError("--relay")
				f.relayInstance.Start()
			}
			f.host.WaitUntilReady()
			if pendingURLs := f.getRecoveryReport().PendingPeers; (len(pendingURLs) == 0) != wasAsync {
				t.Errorf("PendingPeers = %v", pendingURLs)
			}
			if !wasAsync {
				f.relayInstance.Start()
			}
			f.waitForLateComparisons()
			f.expectHead(f.alice, last)
		})
	}
}
