package host_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
)

// postAfterLostTakedown leaves a running host that was restored without its relay, which alone has alice's takedown.
func (f *restoreFixture) postAfterLostTakedown() {
	f.Helper()
	f.setAlicesTakedown(true)
	f.postAfterRestoreWithoutRelay()
}

func (f *restoreFixture) postAfterRestoreWithoutRelay() {
	f.Helper()
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	f.post(f.alice)
	f.recoveryTimeout = 0
}

func TestLateTakedownAppliesDuringAReboot(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.postAfterLostTakedown()
	f.check(f.host.Stop())
	f.host.SimulateReboot()
	f.intercept.Store(nil)
	f.cluster.Start()
	f.expectStatus(f.alice.DID, hostapi.StatusTakendown)
}

func TestLateTakedownAppliesDuringARestoreOfALaterBackup(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.postAfterLostTakedown()
	f.saveBackup()
	f.replaceDisks()
	f.intercept.Store(nil)
	f.cluster.Start()
	f.expectStatus(f.alice.DID, hostapi.StatusTakendown)
}

var statusChanges = map[string]func(*restoreFixture){
	hostapi.StatusTakendown:   func(f *restoreFixture) { f.setAlicesTakedown(true) },
	hostapi.StatusDeactivated: func(f *restoreFixture) { f.check(f.call(f.alice.Client, deactivateAccount, object{})) },
	hostapi.StatusDeleted:     func(f *restoreFixture) { f.callAsAdministrator("deleteAccount", object{"did": f.alice.DID}) },
}

func TestSecondRestoreKeepsALateStatus(t *testing.T) {
	for status, changeStatus := range statusChanges {
		for source, isInBackup := range map[string]bool{"relay": false, "second backup": true} {
			t.Run(status+" in the "+source, func(t *testing.T) {
				f := newMergeFixture(t, 1)
				firstBackup := f.backup
				if changeStatus(f); isInBackup {
					f.saveBackup()
				}
				secondBackup := f.backup
				f.backup = firstBackup
				f.postAfterRestoreWithoutRelay()
				f.backup = secondBackup
				f.replaceDisks()
				f.intercept.Store(nil)
				f.cluster.Start()
				f.expectStatus(f.alice.DID, status)
				if account := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID); !account.Deleted && (account.RecordCount != 1 || account.Fenced) {
					t.Errorf("RecordCount = %d, Fenced = %t; expected the post, and no fence", account.RecordCount, account.Fenced)
				}
			})
		}
	}
}

func TestSecondRestoreKeepsAnActivationWithoutARelay(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.setAlicesTakedown(true)
	f.saveBackup()
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	f.setAlicesTakedown(false)
	last := f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	f.replaceDisks()
	f.intercept.Store(nil)
	f.recoveryTimeout = 0
	f.cluster.Start()
	f.expectHead(f.alice, last)
	f.post(f.alice)
}

func TestLateStatusAppliesAfterTwoRestoresWithoutItsRelay(t *testing.T) {
	for status, changeStatus := range statusChanges {
		t.Run(status, func(t *testing.T) {
			f := newMergeFixture(t, 1)
			daemontest.WaitUntil(t, "the host has checked its accounts' format", func() error {
				if row, err := f.host.Service.GetBackend().Store.ReadRow(state.MetadataKey("accounts of format 4")); row == nil {
					return fmt.Errorf("the row is absent; error = %v", err)
				}
				return nil
			})
			f.saveBackup()
			changeStatus(f)
			otherRelayURL := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
				return relay.Open(node, relay.Config{DirectoryURL: f.directory.URL})
			}).URL
			f.otherRelayURLs = []string{otherRelayURL}
			f.postAfterRestoreWithoutRelay()
			head := f.getStoredRepo(f.alice).Commit
			f.waitForRelay(hostapi.NewClient(&http.Client{}, otherRelayURL), f.alice.DID, head)
			f.restoreWithLateRelay(func() {
				daemontest.WaitUntil(t, "the post is recovered", func() error {
					if actual := f.getStoredRepo(f.alice).Commit; actual != head {
						return fmt.Errorf("head = %s, expected %s", actual, head)
					}
					return nil
				})
			})
			f.expectStatus(f.alice.DID, status)
		})
	}
}
