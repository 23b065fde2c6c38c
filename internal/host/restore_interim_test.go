package host_test

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
)

func TestLateSealIsMergedAfterABackupWithInterimChanges(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	f.resetAlicesPassword(testPassword + " replaced")
	f.saveBackup()
	f.resetAlicesPassword(testPassword + " lost")
	f.restoreWithLateRelay(func() {
		f.setAlicesTakedown(true)
		f.setAlicesTakedown(false)
	})
	f.expectPassword(testPassword+" lost", testPassword+" replaced")
}

func TestLateSealIsMergedWithChangesAroundAReboot(t *testing.T) {
	f := newMergeFixture(t, 1)
	passwords := []string{f.createAlicesAppPassword("lost")}
	f.restoreWithLateRelay(func() {
		passwords = append(passwords, f.createAlicesAppPassword("before"))
		f.check(f.host.Stop())
		f.host.SimulateReboot()
		f.cluster.Start()
		passwords = append(passwords, f.createAlicesAppPassword("after"))
	})
	for _, password := range passwords {
		f.expectPassword(password)
	}
}

func TestKeyRotationDoesNotUndoTheDeletionInALateSeal(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.check(f.call(f.alice.Client, "com.atproto.server.deleteAccount", object{"did": f.alice.DID, "password": testPassword}))
	f.restoreWithLateRelay(f.rotateAlicesKey)
	if _, err := f.signIn(f.alice.Handle, testPassword); err == nil {
		t.Error("the deleted account signs in")
	}
}

func TestImportIntoAFormerCopyDoesNotUndoTheDeletionInALateSeal(t *testing.T) {
	f := newMergeFixture(t, 1)
	archive := f.export(f.moveAccount(f.alice, f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))))
	f.query(f.alice.Client, getCredentials, nil) // It records the departure.
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.saveBackup()
	f.check(f.call(f.alice.Client, deleteAccount, object{"did": f.alice.DID, "password": testPassword}))
	f.restoreWithLateRelay(func() { f.check(f.importArchive(f.alice, archive)) })
	var violation error
	if !f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Deleted {
		violation = errors.New("the deleted copy exists")
	}
	f.check(violation)
}

func TestLateSealDoesNotUndoTheRemovalOfItsItems(t *testing.T) {
	f := newMergeFixture(t, 1)
	kept, revoked := f.createAlicesAppPassword("kept"), f.createAlicesAppPassword("revoked")
	f.setAlicesTakedown(true)
	f.restoreWithLateRelay(func() {
		f.check(f.call(f.alice.Client, "com.atproto.server.revokeAppPassword", object{"name": "revoked"}))
		f.setAlicesTakedown(false)
	})
	f.expectStatus(f.alice.DID, "")
	f.expectPassword(kept, revoked)
}

func TestLateSealKeepsOnlyAnEmailChangeThatFollowsAReset(t *testing.T) {
	const address = "later@example.test"
	for _, followsReset := range []bool{false, true} {
		t.Run(strconv.FormatBool(followsReset), func(t *testing.T) {
			f := newMergeFixture(t, 1)
			f.resetAlicesPassword(testPassword + " lost")
			f.restoreWithLateRelay(func() {
				if followsReset {
					f.resetAlicesPassword(testPassword)
				}
				f.signInAlice()
				f.check(f.call(f.alice.Client, "com.atproto.server.updateEmail", object{"email": address, "password": testPassword, "token": testPassword}))
				f.resetAlicesPassword(testPassword + " later")
			})
			if email := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Email; (email == address) != followsReset {
				t.Errorf("email = %q with followsReset=%t", email, followsReset)
			}
		})
	}
}

func TestUnsignedRevisionDoesNotFenceAHeadSignedSinceTheRestore(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	bob := f.host.CreateAccount("bob")
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "social.mumble.") {
			http.NotFound(w, r)
			return true
		}
		status := object{"did": r.URL.Query().Get("did"), "active": true, "rev": "7zzzzzzzzzzzz"}
		return strings.HasSuffix(r.URL.Path, "getRepoStatus") && xrpc.WriteJSON(w, status) == nil
	}))
	f.waitForMetadataDeletion("seal deferral")
	f.post(bob)
}
