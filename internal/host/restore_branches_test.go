package host_test

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/hosttest"
)

// checkPasswordRefusal returns an error if alice can sign in with password.
func (f *restoreFixture) checkPasswordRefusal(password string) error {
	if _, err := f.signIn(f.alice.Handle, password); err == nil {
		return fmt.Errorf("the password %q signs in", password)
	}
	return nil
}

// resetThroughNewAddress sets alice's address with testPassword, calls beforeReset, and sets password with a code for that address.
func (f *restoreFixture) resetThroughNewAddress(password string, beforeReset func()) {
	f.Helper()
	f.signInAlice()
	f.check(f.call(f.alice.Client, updateEmail, object{"email": "other@example.test", "token": testPassword}))
	beforeReset()
	b := f.host.Service.GetBackend() // It has no mailer.
	code, err := b.IssueCode(f.Context(), b.Store.GetRepo(f.alice.DID), resetPassword)
	f.check(err)
	f.check(f.call(f.host.API.XRPC, resetPassword, object{"token": code, "password": password}))
}

func TestMergeDiscardsAResetThroughAnAddressThatItDiscards(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.check(f.call(f.alice.Client, updateEmail, object{"email": "owner@example.test", "token": testPassword}))
	f.saveBackup()
	f.resetAlicesPassword(testPassword + " owner")
	f.restoreWithLateRelay(func() {
		f.resetThroughNewAddress(testPassword+" other", func() { f.resetAlicesPassword(testPassword + " administrator") })
	})
	f.check(f.checkPasswordRefusal(testPassword + " other"))
}

func TestMergeKeepsAnActivationBeforeAResetThroughAFormerAddress(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.check(f.call(f.alice.Client, updateEmail, object{"email": "former@example.test", "token": testPassword}))
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.saveBackup()
	f.check(f.call(f.alice.Client, updateEmail, object{"email": "owner@example.test", "token": testPassword}))
	f.restoreWithLateRelay(func() {
		f.signInAlice()
		f.check(f.call(f.alice.Client, activateAccount, nil))
		b := f.host.Service.GetBackend() // It has no mailer.
		code, err := b.IssueCode(f.Context(), b.Store.GetRepo(f.alice.DID), resetPassword)
		f.check(err)
		f.check(f.call(f.host.API.XRPC, resetPassword, object{"token": code, "password": testPassword + " other"}))
	})
	status, err := f.host.API.GetRepoStatus(t.Context(), f.alice.DID)
	f.check(err)
	var violation error
	if !status.Active {
		violation = fmt.Errorf("status is %q after an activation with the valid password", status.Status)
	}
	f.check(violation)
}

func TestMergeKeepsARevocationAfterOver256Changes(t *testing.T) {
	f := newMergeFixture(t, 1)
	revokeAppPassword := func(name string) {
		f.check(f.call(f.alice.Client, "com.atproto.server.revokeAppPassword", object{"name": name}))
	}
	revoked := f.createAlicesAppPassword("revoked")
	f.saveBackup()
	revokeAppPassword("revoked")
	f.restoreWithLateRelay(func() {
		for index := range 257 {
			revokeAppPassword(strconv.Itoa(index))
		}
	})
	f.check(f.checkPasswordRefusal(revoked))
}

func TestRelayKeepsALostSealAfter128Changes(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	f.resetAlicesPassword(testPassword + " replaced")
	f.saveBackup()
	f.resetAlicesPassword(testPassword + " lost")
	f.restoreWithLateRelay(func() {
		for range 65 {
			f.setAlicesTakedown(true)
			f.setAlicesTakedown(false)
		}
	})
	f.check(f.checkPasswordRefusal(testPassword + " replaced"))
}

// Both histories advance IssuedAt by the same step from the backup's seal.
func TestRestoreKeepsAChangeAfterARebootWithoutARelay(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.check(f.host.Stop())
	f.host.SimulateReboot()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	f.resetAlicesPassword(testPassword + " lost")
	f.restoreWithLateRelay(func() {
		f.setAlicesTakedown(true)
		f.setAlicesTakedown(false)
	})
	f.check(f.checkPasswordRefusal(testPassword))
}

func TestActivationAfterABackupDuringAMoveDoesNotUndoADeletion(t *testing.T) {
	f := newRestoreFixture(t, 1)
	sourceHost := hosttest.Start(t, f.directory.URL)
	source, err := sourceHost.OpenSession(f.Context(), createAccount, "", object{"handle": sourceHost.FormatHandle("carol"), "password": testPassword})
	f.check(err)
	f.alice = f.createIncomingAccount(source, f.host)
	f.check(f.importArchive(f.alice, f.export(source)))
	f.saveBackup()
	f.moveAccount(source, f.alice)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.check(f.call(f.alice.Client, deleteAccount, object{"did": f.alice.DID, "password": testPassword}))
	f.restoreWithLateRelay(func() {
		f.signInAlice()
		f.check(f.call(f.alice.Client, activateAccount, nil))
	})
	f.check(f.checkPasswordRefusal(testPassword))
}

func TestMoveAfterTheLostDeletionOfACopyIsKept(t *testing.T) {
	f := newRestoreFixture(t, 1)
	sourceHost := hosttest.Start(t, f.directory.URL)
	source, err := sourceHost.OpenSession(f.Context(), createAccount, "", object{"handle": sourceHost.FormatHandle("carol"), "password": testPassword})
	f.check(err)
	f.alice = f.createIncomingAccount(source, f.host)
	f.saveBackup()
	f.check(f.call(f.alice.Client, deleteAccount, object{"did": f.alice.DID, "password": testPassword}))
	f.restoreWithLateRelay(func() { f.post(f.moveAccount(source, f.alice)) })
	f.post(f.alice)
}

func TestMergeRevokesAnAppPasswordOfAnEndedSession(t *testing.T) {
	f := newMergeFixture(t, 1)
	time.Sleep(time.Second) // Session.RefreshedAt is in seconds.
	_, err := f.host.Service.GetBackend().UpdateAccount(f.alice.DID, func(change *commit.Change) error {
		change.Account.Sessions = nil
		return nil
	})
	f.check(err)
	var revoked, kept string
	f.restoreWithLateRelay(func() {
		revoked = f.createAlicesAppPassword("revoked")
		f.signInAlice()
		kept = f.createAlicesAppPassword("kept")
	})
	f.expectPassword(kept, revoked)
}

func TestMergeKeepsAnAdministratorsActivation(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.resetAlicesPassword(testPassword + " owner")
	f.restoreWithLateRelay(func() {
		f.callAsAdministrator("updateSubjectStatus", hostapi.SubjectStatus{Subject: hostapi.Subject{DID: string(f.alice.DID)}, Deactivated: &hostapi.StatusFlag{}})
	})
	f.expectStatus(f.alice.DID, "")
}

func TestActivationOfAWebAccountDoesNotUndoItsDeletion(t *testing.T) {
	f := newRestoreFixture(t, 1)
	source := &fixture{TB: t, directory: f.directory, host: hosttest.Start(t, f.directory.URL)}
	web := source.createWebAccount()
	account := f.createIncomingAccount(web.Account, f.host)
	f.saveBackup()
	f.publishWebDocument(web, account)
	activateCopy := func() { f.check(f.call(account.Client, activateAccount, object{"skipPreviousHost": true})) }
	activateCopy()
	f.waitForRelay(f.relay, account.DID, f.post(account).Commit.CID)
	f.callAsAdministrator("deleteAccount", object{"did": account.DID})
	f.restoreWithLateRelay(activateCopy)
	if !f.host.Service.GetBackend().Store.GetRepo(account.DID).Deleted {
		t.Error("the deleted account exists")
	}
}
