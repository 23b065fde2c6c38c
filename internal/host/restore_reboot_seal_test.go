package host_test

import (
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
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

func TestSecondRestoreKeepsALateStatus(t *testing.T) {
	for status, changeStatus := range map[string]func(*restoreFixture){
		hostapi.StatusTakendown:   func(f *restoreFixture) { f.setAlicesTakedown(true) },
		hostapi.StatusDeactivated: func(f *restoreFixture) { f.check(f.call(f.alice.Client, deactivateAccount, object{})) },
		hostapi.StatusDeleted:     func(f *restoreFixture) { f.callAsAdministrator("deleteAccount", object{"did": f.alice.DID}) },
	} {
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
