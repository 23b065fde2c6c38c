package host_test

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/knownissue"
)

// checkPasswordRefusal returns an error if alice can sign in with password.
func (f *restoreFixture) checkPasswordRefusal(password string) error {
	if _, err := f.signIn(f.alice.Handle, password); err == nil {
		return fmt.Errorf("the password %q signs in", password)
	}
	return nil
}

// The administrator's reset authorizes the last password, whoever has set it.
func TestKnownIssueMergeKeepsAResetThroughAnAddressThatItDiscards(t *testing.T) {
	const address = "other@example.test"
	f := newMergeFixture(t, 1)
	f.resetAlicesPassword(testPassword + " owner")
	f.restoreWithLateRelay(func() {
		f.signInAlice()
		f.check(f.call(f.alice.Client, updateEmail, object{"email": address, "token": testPassword}))
		f.resetAlicesPassword(testPassword + " administrator")
		b := f.host.Service.GetBackend() // It has no mailer.
		code, err := b.IssueCode(t.Context(), b.Store.GetRepo(f.alice.DID), resetPassword)
		f.check(err)
		f.check(f.call(f.host.API.XRPC, resetPassword, object{"token": code, "password": testPassword + " other"}))
	})
	if f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Email == address {
		t.Fatalf("the merge kept the address %s", address)
	}
	knownissue.ExpectFailure(t, f.checkPasswordRefusal(testPassword+" other"))
}

func TestKnownIssueMergeReplacesAListAfterOver256Changes(t *testing.T) {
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
	knownissue.ExpectFailure(t, f.checkPasswordRefusal(revoked))
}

func TestKnownIssueRelayDiscardsALostSealAfter128Changes(t *testing.T) {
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
	knownissue.ExpectFailure(t, f.checkPasswordRefusal(testPassword+" replaced"))
}
