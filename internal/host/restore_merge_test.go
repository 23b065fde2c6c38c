package host_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
)

// newMergeFixture has a backup in which alice has testPassword.
func newMergeFixture(t *testing.T, memberCount int) *restoreFixture {
	f := newRestoreFixture(t, memberCount)
	f.resetAlicesPassword(testPassword)
	f.signInAlice()
	f.saveBackup()
	return f
}

func (f *restoreFixture) resetAlicesPassword(password string) {
	f.Helper()
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": password})
}

func (f *restoreFixture) setAlicesTakedown(isApplied bool) {
	f.Helper()
	f.callAsAdministrator("updateSubjectStatus", hostapi.SubjectStatus{Subject: hostapi.Subject{DID: string(f.alice.DID)}, Takedown: &hostapi.StatusFlag{Applied: isApplied}})
}

func (f *restoreFixture) createAlicesAppPassword(name string) string {
	f.Helper()
	var output struct{ Password string }
	f.check(f.alice.Client.Procedure(f.Context(), "com.atproto.server.createAppPassword", object{"name": name}, &output))
	return output.Password
}

func (f *restoreFixture) expectPassword(valid string, invalid ...string) {
	f.Helper()
	if _, err := f.signIn(f.alice.Handle, valid); err != nil {
		f.Errorf("the password %q is refused: %v", valid, err)
	}
	for _, password := range invalid {
		if _, err := f.signIn(f.alice.Handle, password); err == nil {
			f.Errorf("the password %q signs in", password)
		}
	}
}

// restoreWithLateRelay lets the relay read the seals of beforeComparison before the host reads the relay's.
func (f *restoreFixture) restoreWithLateRelay(beforeComparison func()) {
	f.Helper()
	f.replaceDisks()
	f.startWithLateRelay(func() {
		beforeComparison()
		f.waitForRelayCursor()
	})
}

func TestLateSealIsMergedWithALaterPassword(t *testing.T) {
	f := newMergeFixture(t, 3)
	f.resetAlicesPassword(testPassword + " lost")
	f.setAlicesTakedown(true)
	f.restoreWithLateRelay(func() { f.resetAlicesPassword(testPassword + " later") })
	f.expectStatus(f.alice.DID, hostapi.StatusTakendown)
	f.recoveryTimeout = 0
	f.restore()
	f.expectStatus(f.alice.DID, hostapi.StatusTakendown)
	f.setAlicesTakedown(false)
	f.expectPassword(testPassword+" later", testPassword, testPassword+" lost")
}

func TestLateSealRevokesCredentialsThatAReplacedPasswordHasSet(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.resetAlicesPassword(testPassword + " owner")
	var appPassword string
	f.restoreWithLateRelay(func() {
		f.signInAlice()
		f.check(f.call(f.alice.Client, "social.mumble.server.changePassword", object{"password": testPassword, "newPassword": testPassword + " other"}))
		appPassword = f.createAlicesAppPassword("app")
	})
	f.expectPassword(testPassword+" owner", testPassword, testPassword+" other", appPassword)
	f.expectError(f.tryPost(f.alice), "ExpiredToken")
}

func TestMergeDiscardsAResetOfAnAccountWithoutAnAddress(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.resetAlicesPassword(testPassword + " owner")
	f.restoreWithLateRelay(func() { f.resetThroughNewAddress(testPassword+" other", func() {}) })
	f.check(f.checkPasswordRefusal(testPassword + " other"))
}

func TestMergeKeepsAnActivationOnlyWithAValidPassword(t *testing.T) {
	for isPasswordReplaced, expectedStatus := range map[bool]string{false: "", true: hostapi.StatusDeactivated} {
		t.Run(fmt.Sprint("isPasswordReplaced=", isPasswordReplaced), func(t *testing.T) {
			f := newMergeFixture(t, 1)
			f.check(f.call(f.alice.Client, deactivateAccount, object{}))
			if isPasswordReplaced {
				f.resetAlicesPassword(testPassword + " owner")
			}
			f.restoreWithLateRelay(func() {
				f.signInAlice()
				f.check(f.call(f.alice.Client, activateAccount, nil))
			})
			f.expectStatus(f.alice.DID, expectedStatus)
		})
	}
}

func TestLateSealIsMergedWithLaterItems(t *testing.T) {
	f := newMergeFixture(t, 1)
	setMute := func(method, name string) { // The methods need a view.
		b := f.host.Service.GetBackend()
		_, err := b.UpdateAccount(f.alice.DID, func(change *commit.Change) error {
			var mutes backend.Mutes
			err := b.ReadPreference(f.alice.DID, backend.MutesType, &mutes)
			if mutes.Threads = slices.DeleteFunc(mutes.Threads, func(other string) bool { return other == name }); method == "muteThread" {
				mutes.Threads = append(mutes.Threads, name)
			}
			row, encodingErr := json.Marshal(object{"preferences": []object{{"$type": backend.MutesType, "threads": mutes.Threads}}})
			return errors.Join(err, encodingErr, backend.RestorePreferences(change.Command, row))
		})
		f.check(err)
	}
	var revoked, created []string
	for _, name := range []string{"lost", "later"} {
		revoked = append(revoked, f.createAlicesAppPassword(name))
		setMute("muteThread", "removed-"+name)
	}
	f.saveBackup()
	changeItems := func(name string) {
		created = append(created, f.createAlicesAppPassword("new"))
		f.check(f.call(f.alice.Client, "com.atproto.server.revokeAppPassword", object{"name": name}))
		setMute("unmuteThread", "removed-"+name)
		setMute("muteThread", name)
	}
	changeItems("lost")
	f.check(f.call(f.alice.Client, "app.bsky.actor.putPreferences", object{"preferences": []object{{"$type": "app.bsky.actor.defs#adultContentPref", "enabled": true}}}))
	f.restoreWithLateRelay(func() { changeItems("later") })
	for index, password := range created {
		f.expectPassword(password, revoked[index])
	}
	var mutes backend.Mutes
	f.check(f.host.Service.GetBackend().ReadPreference(f.alice.DID, backend.MutesType, &mutes))
	preferences := fmt.Sprint(f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil))
	if len(mutes.Threads) != 2 || strings.Contains(fmt.Sprint(mutes.Threads), "removed") || !strings.Contains(preferences, "adultContentPref") {
		t.Errorf("muted threads = %q, preferences = %s; expected the changes of both histories", mutes.Threads, preferences)
	}
}

// loseHostAfterInterimChange resets alice's password on a restored host that never reads its relay, and leaves only the backup.
func (f *restoreFixture) loseHostAfterInterimChange(password string) {
	f.Helper()
	f.replaceDisks()
	f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
	f.recoveryTimeout = time.Millisecond
	f.cluster.Start()
	f.resetAlicesPassword(password)
	f.replaceDisks()
	f.intercept.Store(nil)
	f.recoveryTimeout = 0
}

func TestChangeWithoutARelaySurvivesAnotherRestore(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.loseHostAfterInterimChange(testPassword + " later")
	f.cluster.Start()
	f.expectPassword(testPassword+" later", testPassword)
}

// The relay receives the second restored host's seals before that has read the first one's.
func TestSecondRestoreWithoutARelayKeepsAChangeAfterTheFirst(t *testing.T) {
	f := newMergeFixture(t, 1)
	f.loseHostAfterInterimChange(testPassword + " later")
	f.startWithLateRelay(func() {
		f.setAlicesTakedown(true)
		f.setAlicesTakedown(false)
		f.waitForRelayCursor()
	})
	_, err := f.signIn(f.alice.Handle, testPassword+" later")
	f.check(err)
}
