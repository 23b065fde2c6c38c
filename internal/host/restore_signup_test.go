package host_test

import (
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/state"
)

// moveAliceBeforeBackup returns her account on the other host.
func (f *restoreFixture) moveAliceBeforeBackup() *hosttest.Account {
	f.Helper()
	moved := f.moveAccount(f.alice, f.createIncomingAccount(f.alice, hosttest.Start(f, f.directory.URL)))
	f.query(f.alice.Client, getCredentials, nil) // It records the departure.
	f.saveBackup()
	return moved
}

func (f *restoreFixture) getStoredRepo(account *hosttest.Account) *state.Repo {
	return f.host.Service.GetBackend().Store.GetRepo(account.DID)
}

func (f *restoreFixture) expectCreatedAccount(incoming *hosttest.Account, created *state.Repo, isTakendown bool) {
	f.Helper()
	expected, actual := created.Account.Clone(), f.getStoredRepo(incoming)
	if expected.Takendown = isTakendown; actual.NeedsNewSeal(expected) || actual.Commit != created.Commit {
		f.Errorf("account = %+v at %s, expected %+v at %s", actual.Account, actual.Rev, expected, created.Rev)
	}
}

func TestSignUpKeepsTheTakedownInALateSeal(t *testing.T) {
	for name, isDeletedInBackup := range map[string]bool{"deleted after the restore": false, "deleted in the backup": true} {
		t.Run(name, func(t *testing.T) {
			f := newMergeFixture(t, 1)
			moved := f.moveAliceBeforeBackup()
			deleteAlice := func() {
				f.check(f.call(f.alice.Client, deleteAccount, object{"did": f.alice.DID, "password": testPassword}))
			}
			if isDeletedInBackup {
				deleteAlice()
				f.saveBackup()
				f.createIncomingAccount(moved, f.host)
			}
			f.setAlicesTakedown(true)
			var incoming *hosttest.Account
			var created *state.Repo
			f.restoreWithLateRelay(func() {
				if !isDeletedInBackup {
					deleteAlice()
				}
				incoming = f.createIncomingAccount(moved, f.host)
				f.resetAlicesPassword(testPassword + " later")
				created = f.getStoredRepo(incoming)
			})
			f.expectCreatedAccount(incoming, created, true)
		})
	}
}

func TestMoveKeepsTheLateTakedownOfAnAccountThatTheBackupLacks(t *testing.T) {
	f := newMergeFixture(t, 1)
	otherHost := hosttest.Start(t, f.directory.URL)
	bob, err := otherHost.OpenSession(t.Context(), createAccount, "", object{"handle": otherHost.FormatHandle("bob"), "password": testPassword})
	f.check(err)
	setTakedown := func(isApplied bool) {
		f.callAsAdministrator("updateSubjectStatus", hostapi.SubjectStatus{Subject: hostapi.Subject{DID: string(bob.DID)}, Takedown: &hostapi.StatusFlag{Applied: isApplied}})
	}
	f.createIncomingAccount(bob, f.host)
	setTakedown(true)
	f.post(bob)
	var created *state.Repo
	f.restoreWithLateRelay(func() {
		bob = f.moveAccount(bob, f.createIncomingAccount(bob, f.host))
		f.post(bob)
		created = f.getStoredRepo(bob)
	})
	f.expectCreatedAccount(bob, created, true)
	setTakedown(false)
	f.post(bob)
}

func TestLateDeletionKeepsALaterSignUp(t *testing.T) {
	f := newMergeFixture(t, 1)
	moved := f.moveAliceBeforeBackup()
	f.callAsAdministrator("deleteAccount", object{"did": f.alice.DID})
	var incoming *hosttest.Account
	var created *state.Repo
	f.restoreWithLateRelay(func() {
		f.callAsAdministrator("deleteAccount", object{"did": f.alice.DID})
		incoming = f.createIncomingAccount(moved, f.host)
		created = f.getStoredRepo(incoming)
	})
	f.expectCreatedAccount(incoming, created, false)
	f.post(f.moveAccount(moved, incoming))
}

func TestRestoreMergesASignUpWithAConcurrentTakedown(t *testing.T) {
	f := newMergeFixture(t, 1)
	moved := f.moveAliceBeforeBackup()
	f.setAlicesTakedown(true)
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.restore()
	f.callAsAdministrator("deleteAccount", object{"did": f.alice.DID})
	created := f.getStoredRepo(f.createIncomingAccount(moved, f.host))
	f.replaceDisks()
	f.intercept.Store(nil)
	f.recoveryTimeout = 0
	f.cluster.Start()
	if actual := f.getStoredRepo(f.alice); !actual.Takendown || actual.SigningKey != created.SigningKey || len(actual.Sessions) != 1 {
		t.Errorf("account = %+v, expected %+v with a takedown", actual.Account, created.Account)
	}
}
