package host_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
)

// waitForMetadataDeletion waits until the host has no row at state.MetadataKey(name).
func (f *fixture) waitForMetadataDeletion(name string) {
	f.Helper()
	daemontest.WaitUntil(f, "the host has deleted a metadata row", func() error {
		row, err := f.host.Service.GetBackend().Store.ReadRow(state.MetadataKey(name))
		if row != nil {
			return fmt.Errorf("the row %q is %q", name, row)
		}
		return err
	})
}

// startWithLateRelay starts the stopped host under a recovery timeout. Its requests to the relay fail until beforeComparison returns.
func (f *restoreFixture) startWithLateRelay(beforeComparison func()) {
	f.Helper()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	beforeComparison()
	f.intercept.Store(nil)
	f.waitForMetadataDeletion("seal deferral")
}

func (f *restoreFixture) waitForInactiveExport(did ids.DID) {
	f.Helper()
	daemontest.WaitUntil(f, "the relay has the export", func() error {
		return f.relay.GetRecoveryData(f.Context(), hostapi.RecoveryRange{DID: did}, func(header hostapi.SectionHeader, _ *hostapi.SectionReader) error {
			if header.Error != hostapi.ErrorInactive {
				return fmt.Errorf("header = %+v", header)
			}
			return nil
		}, func(hostapi.SectionHeader, *hostapi.SectionReader) error { return nil })
	})
	f.waitForRelayCursor()
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Status == "active" && status.PendingGaps == 0 })
}

func TestLateRelayKeepsItsNewerExportOfAnInactiveAccount(t *testing.T) {
	f := newRestoreFixture(t, 1)
	account, err := f.signUp(object{"handle": f.host.FormatHandle("carol"), "password": testPassword})
	f.check(err)
	f.waitForRelay(f.relay, account.DID, f.post(account).Commit.CID)
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	away := f.moveAccount(account, f.createIncomingAccount(account, hosttest.Start(t, f.directory.URL)))
	f.post(away)
	f.moveAccount(away, account)
	f.check(f.call(account.Client, deactivateAccount, object{}))
	f.relayInstance.Start()
	f.waitForInactiveExport(account.DID)
	f.replaceDisks()
	f.startWithLateRelay(func() {
		f.relayInstance.Restart() // It copies the account again.
		f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Status == "active" && status.PendingGaps == 0 })
	})
	account, err = f.signIn(string(account.DID), testPassword)
	f.check(err)
	f.check(f.call(account.Client, activateAccount, nil))
	if status := f.query(account.Client, "com.atproto.server.checkAccountStatus", nil); fmt.Sprint(status["indexedRecords"]) != "2" {
		t.Errorf("indexedRecords = %v, expected 2", status["indexedRecords"])
	}
}

func TestCursorOfALateRelayIsNoEvidenceOfLostCommits(t *testing.T) {
	for _, hasNewEvent := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasNewEvent=%t", hasNewEvent), func(t *testing.T) {
			f := newRestoreFixture(t, 1)
			f.saveBackup()
			last := f.post(f.alice)
			f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
			f.replaceDisks()
			f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Status == "offline" })
			f.startWithLateRelay(func() {
				f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Status == "active" })
				if hasNewEvent {
					bob := f.host.CreateAccount("bob")
					f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
				}
				lastSeq := f.readLastSeq() // After FutureCursor, the relay reads the stream again.
				f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Seq == lastSeq && status.PendingBytes == 0 })
			})
			// The host deletes this row once it has signed every head again.
			row, err := f.host.Service.GetBackend().Store.ReadRow(state.MetadataKey("unreturned seqs"))
			f.check(err)
			var seqs struct {
				After, PendingCursor int64
				IsSeen               bool
			}
			if json.Unmarshal(row, &seqs) != nil || seqs.IsSeen || seqs.PendingCursor > seqs.After {
				t.Errorf("the host signs every head again: unreturned seqs = %q", row)
			}
			f.expectHead(f.alice, last)
		})
	}
}

func TestCursorAboveThatOfALateRelayIsEvidenceOfLostCommits(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.check(f.relayInstance.Stop())
	lost := f.post(f.alice)
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.replaceDisksAtOnce()
	f.startWithLateRelay(func() {
		f.listChanges(cursor, 0, ids.AllSlots)
		f.relayInstance.Start()
	})
	f.waitForMetadataDeletion("unreturned seqs")
	if rev := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Rev; rev <= lost.Commit.Rev {
		t.Errorf("rev = %s, expected one above %s", rev, lost.Commit.Rev)
	}
}

// No relay receives the head of an inactive account, so another restore would lack it.
func TestInactiveHeadSupersedesLostCommitsOnlyAtItsActivation(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	stored := f.post(f.alice)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	oldDisk := f.cloneDisk(vfs.CrashCloneCfg{})
	f.check(f.call(f.alice.Client, activateAccount, nil))
	lost := f.post(f.alice)
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.restartWith(func() { f.host.Config.FS = oldDisk })
	f.listChanges(cursor, 0, ids.AllSlots)
	f.waitForMetadataDeletion("unreturned seqs")
	if rev := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Rev; rev != stored.Commit.Rev {
		t.Errorf("the inactive account has revision %s, expected %s", rev, stored.Commit.Rev)
	}
	f.check(f.call(f.alice.Client, activateAccount, nil))
	if head, _ := f.parseExport(bytes.NewReader(f.export(f.alice))); head.Commit.Rev <= lost.Commit.Rev {
		t.Errorf("the active account has revision %s, expected one above %s", head.Commit.Rev, lost.Commit.Rev)
	}
}

// A seal holds the whole account, so that of the takedown also has the backup's password.
func TestAccountChangeDoesNotSupersedeTheSealOfALateRelay(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": testPassword})
	f.saveBackup()
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": testPassword + " later"})
	f.replaceDisks()
	f.startWithLateRelay(func() {
		for _, isApplied := range []bool{true, false} {
			f.callAsAdministrator("updateSubjectStatus", hostapi.SubjectStatus{Subject: hostapi.Subject{DID: string(f.alice.DID)}, Takedown: &hostapi.StatusFlag{Applied: isApplied}})
		}
	})
	f.expectPassword(testPassword+" later", testPassword)
}

func TestSecondRestoreKeepsADeferredSignature(t *testing.T) {
	f := newRestoreFixture(t, 1)
	account, err := f.signUp(object{"handle": f.host.FormatHandle("carol"), "password": testPassword})
	f.check(err)
	f.check(f.call(account.Client, deactivateAccount, object{}))
	f.saveBackup()
	f.waitForRelayCursor()
	f.check(f.relayInstance.Stop())
	f.check(f.call(account.Client, activateAccount, nil))
	lost := f.post(account)
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.replaceDisksAtOnce()
	f.relayInstance.Start()
	f.cluster.Start()
	f.listChanges(cursor, 0, ids.AllSlots)
	f.waitForMetadataDeletion("unreturned seqs")
	f.replaceDisks()
	f.cluster.Start()
	account, err = f.signIn(account.Handle, testPassword)
	f.check(err)
	f.check(f.call(account.Client, activateAccount, nil))
	if rev := f.host.Service.GetBackend().Store.GetRepo(account.DID).Rev; rev <= lost.Commit.Rev {
		t.Errorf("rev = %s, expected one above %s", rev, lost.Commit.Rev)
	}
}
