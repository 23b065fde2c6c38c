package host_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/identities"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	deleteAccount  = "com.atproto.server.deleteAccount"
	signOperation  = "com.atproto.identity.signPlcOperation"
	changePassword = "social.mumble.server.changePassword"
	getServiceAuth = "com.atproto.server.getServiceAuth"
)

// signUpWithKey creates an account that has a password, an email address and a rotation key of its own.
func (f *fixture) signUpWithKey(name string) (*hosttest.Account, signing.PrivateKey) {
	f.Helper()
	key := signing.GenerateK256()
	account, err := f.signUp(object{"handle": f.host.FormatHandle(name), "password": testPassword, "email": name + "@example.test", "recoveryKey": key.Public()})
	f.check(err)
	return account, key
}

func TestIrreversibleOperationsNeedThePasswordOrARotationKey(t *testing.T) {
	f := newFixture(t)
	bob, rotationKey := f.signUpWithKey("bob")
	signToken := func(key signing.PrivateKey, method string) string {
		token, err := servicetoken.Sign(servicetoken.Claims{Issuer: bob.DID, Audience: f.host.Node.DID, Method: method, ExpiresAt: time.Now().Unix() + 300}, key)
		f.check(err)
		return token
	}
	for _, method := range []string{signOperation, changePassword, deleteAccount} {
		call := func(proof string) error {
			return f.call(bob.Client, method, object{"did": bob.DID, "token": proof, "password": proof, "newPassword": "other"})
		}
		// A session cannot get such a token of the signing key, which must not pass either.
		serviceToken := signToken(f.host.Service.GetBackend().Store.GetRepo(bob.DID).SigningKey(), method)
		for index, proof := range []string{
			"", "wrong", bob.AccessToken, bob.RefreshToken, serviceToken, signToken(signing.GenerateK256(), method), signToken(rotationKey, createAccount),
		} {
			if call(proof) == nil {
				t.Fatalf("%s accepted proof %d", method, index)
			}
		}
		f.check(call(signToken(rotationKey, method)))
	}
	f.expectError(f.call(f.alice.Client, deleteAccount, object{"did": f.alice.DID, "token": f.alice.RefreshToken}), "InvalidToken")
}

func TestPasswordChangeEndsOtherSessions(t *testing.T) {
	f := newFixture(t)
	bob, _ := f.signUpWithKey("bob")
	other, err := f.signIn(bob.Handle, testPassword)
	f.check(err)
	newPassword := strings.Repeat("é", 256)
	f.check(f.call(bob.Client, changePassword, object{"password": testPassword, "newPassword": newPassword}))
	f.post(bob)
	f.expectError(f.tryPost(other), "ExpiredToken")
	other.Client.Token = other.RefreshToken
	f.check(f.call(other.Client, "com.atproto.server.deleteSession", nil))
	_, err = f.signIn(bob.Handle, testPassword)
	f.expectError(err, "AuthenticationRequired")
	_, err = f.signIn(bob.Handle, newPassword)
	f.check(err)
}

func TestServiceTokenLimits(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		method          string
		lifetimeSeconds int64
		expectedError   string
	}{
		{"app.bsky.feed.getTimeline", 3590, ""}, {"app.bsky.feed.getTimeline", 4000, "BadExpiration"}, {"", 55, ""}, {"", 600, "BadExpiration"},
		{signOperation, 55, "InvalidRequest"}, {"com.atproto.server.GETSESSION", 55, "InvalidRequest"},
	} {
		params := url.Values{"aud": {"did:web:view.example"}, "lxm": {test.method}, "exp": {fmt.Sprint(time.Now().Unix() + test.lifetimeSeconds)}}
		if err := f.alice.Client.Query(t.Context(), getServiceAuth, params, nil); test.expectedError == "" {
			f.check(err)
		} else {
			f.expectError(err, test.expectedError)
		}
	}
}

func TestReservedHandlesAreRefused(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"admin", "WWW"} {
		_, err := f.signUp(object{"handle": f.host.FormatHandle(name)})
		f.expectError(err, "HandleNotAvailable")
		f.expectError(f.call(f.alice.Client, "com.atproto.identity.updateHandle", object{"handle": f.host.FormatHandle(name)}), "HandleNotAvailable")
	}
}

func TestAccountCannotTakeTheHandleOfAnotherHost(t *testing.T) {
	f := newFixture(t)
	carol := hosttest.Start(t, f.directory.URL).CreateAccount("carol")
	bob, _ := f.signUpWithKey("bob")
	var signed object
	f.check(bob.Client.Procedure(t.Context(), signOperation, object{"token": testPassword, "alsoKnownAs": []string{"at://" + carol.Handle}}, &signed))
	f.check(f.submitMove(bob, signed))
	f.expectError(f.call(bob.Client, "com.atproto.identity.updateHandle", object{"handle": carol.Handle}), "UnsupportedDomain")
	results := identity.NewResolver(f.host.Node.Network, f.directory.URL).VerifyHandles(t.Context(), []identity.Identity{f.resolve(bob.DID), f.resolve(carol.DID)})
	if results[0].Verified || results[0].Err != nil || !results[1].Verified {
		t.Errorf("results = %+v, expected only the second claim to be verified", results)
	}
}

func TestTakenDownOwnerSignsInOnlyToLeave(t *testing.T) {
	f := newFixture(t)
	bob, _ := f.signUpWithKey("bob")
	f.check(f.call(f.host.NewAdminClient(), "com.atproto.admin.updateSubjectStatus", object{"subject": object{"did": bob.DID}, "takedown": object{"applied": true}}))
	_, err := f.signIn(bob.Handle, testPassword)
	f.expectError(err, "AccountTakedown")
	bob, err = f.host.OpenSession(t.Context(), createSession, "", object{"identifier": bob.Handle, "password": testPassword, "allowTakendown": true})
	f.check(err)
	f.verifyExport(bob)
	f.expectError(f.tryPost(bob), "AccountTakedown")
	f.expectError(bob.Client.Query(t.Context(), getServiceAuth, url.Values{"aud": {"did:web:view.example"}, "lxm": {"app.bsky.feed.getTimeline"}}, nil), "AccountTakedown")
	_, err = f.download(f.alice.Client, "com.atproto.sync.getRepo", url.Values{"did": {string(bob.DID)}})
	f.expectError(err, "RepoTakendown")
}

func TestFormerHostErasesAMovedAccount(t *testing.T) {
	f := newFixture(t)
	bob, _ := f.signUpWithKey("bob")
	f.post(bob)
	destination := f.createIncomingAccount(bob, hosttest.Start(t, f.directory.URL))
	f.check(f.submitMove(destination, f.signMove(bob, destination)))
	afterWindow := time.Now().Add(plc.RecoveryWindow + time.Hour)
	if err := f.host.Service.EraseDepartedAccounts(t.Context(), afterWindow); err == nil {
		t.Error("the former host did not report that the new host has no active copy")
	}
	f.check(f.call(destination.Client, activateAccount, nil))
	// The former host would otherwise record the departure at its next poll of the directory.
	f.check(f.call(bob.Client, "com.atproto.identity.refreshIdentity", object{"identifier": bob.DID}))
	f.check(f.host.Service.EraseDepartedAccounts(t.Context(), time.Now()))
	f.expectStatus(bob.DID, hostapi.StatusDeactivated)
	f.check(f.host.Service.EraseDepartedAccounts(t.Context(), afterWindow))
	f.expectStatus(bob.DID, hostapi.StatusDeleted)
	f.expectStatus(f.alice.DID, "")
	f.signUpWithKey("bob") // The handle and the email address are free.
}

// The tool signs with the owner's key, and tells only the new host.
func TestNewHostFencesThePreviousOne(t *testing.T) {
	f := newFixture(t)
	bob, rotationKey := f.signUpWithKey("bob")
	destination := f.createIncomingAccount(bob, hosttest.Start(t, f.directory.URL))
	var data plc.Data
	f.check(destination.Client.Query(t.Context(), getCredentials, nil, &data))
	head, err := f.directory.PLC.FetchHead(t.Context(), bob.DID)
	f.check(err)
	forged, err := plc.NewUpdate(head.CID, data, signing.GenerateK256())
	f.check(err)
	f.expectError(f.submitMove(destination, object{"operation": forged}), "InvalidMove")
	f.post(bob)
	operation, err := plc.NewUpdate(head.CID, data, rotationKey)
	f.check(err)
	f.check(f.call(bob.Client, deactivateAccount, nil))
	f.expectError(f.submitMove(destination, object{"operation": operation}), "RepoBehind")
	f.expectError(f.call(bob.Client, activateAccount, nil), "MoveInProgress")
}

func TestMoveWaitsForAPreviousHostThatRestarts(t *testing.T) {
	f := newFixture(t)
	bob, _ := f.signUpWithKey("bob")
	destination := f.createIncomingAccount(bob, hosttest.Start(t, f.directory.URL))
	f.check(f.importArchive(destination, f.export(bob)))
	f.post(bob)
	signed := f.signMove(bob, destination)
	f.restartWith(func() { f.expectError(f.submitMove(destination, signed), "UpstreamFailure") })
	f.check(f.submitMove(destination, signed))
	f.check(f.call(destination.Client, activateAccount, nil))
	if _, records := f.verifyExport(destination); len(records) != 1 {
		t.Errorf("the new host has %d records, expected 1", len(records))
	}
}

func TestNewHostErasesAnAbandonedMove(t *testing.T) {
	f := newFixture(t)
	newHost := hosttest.Start(t, f.directory.URL)
	f.check(f.importArchive(f.createIncomingAccount(f.alice, newHost), f.export(f.alice)))
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		f.check(newHost.Service.EraseDepartedAccounts(t.Context(), time.Now().Add(identities.AbandonedMoveRetention+offset)))
		if status, err := newHost.API.GetRepoStatus(t.Context(), f.alice.DID); err != nil || (status.Status == hostapi.StatusDeleted) != (offset > 0) {
			t.Errorf("%v after the retention: status %q and error %v", offset, status.Status, err)
		}
	}
}

func TestServiceTokenUploadsABlob(t *testing.T) {
	f := newFixture(t)
	const uploadBlob = "com.atproto.repo.uploadBlob"
	getToken := func(audience, method string) string {
		return f.query(f.alice.Client, getServiceAuth, url.Values{"aud": {audience}, "lxm": {method}})["token"].(string)
	}
	upload := func(token string) error {
		service := f.host.API.XRPC
		service.Token = token
		return f.upload(service, uploadBlob, "video/mp4", strings.NewReader("content"), nil)
	}
	forged, err := servicetoken.Sign(servicetoken.Claims{Issuer: f.alice.DID, Audience: f.host.Node.DID, Method: uploadBlob, ExpiresAt: time.Now().Unix() + 600}, signing.GenerateK256())
	f.check(err)
	f.expectError(upload(forged), "BadJwtSignature")
	f.expectError(upload(getToken("did:web:other.example", uploadBlob)), "BadJwtAudience")
	f.expectError(upload(getToken(f.host.Node.DID, "")), "BadJwtLexiconMethod")
	f.check(upload(getToken(f.host.Node.DID, uploadBlob)))
}

// A restore can take the new host back to before the import.
func TestPlaceholderRepositoryIsNotTakenForTheCopy(t *testing.T) {
	f := newFixtureWithPassword(t)
	written := f.post(f.alice)
	destination := f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	signed := f.signMove(f.alice, destination)
	signed["skipPreviousHost"] = true
	f.check(f.submitMove(destination, signed))
	f.expectError(f.call(destination.Client, activateAccount, object{"minRev": written.Commit.Rev, "skipPreviousHost": true}), "RepoBehind")
	f.expectError(f.call(destination.Client, activateAccount, nil), "RepoBehind")
	f.check(f.call(destination.Client, activateAccount, object{"skipPreviousHost": true}))
	if err := f.host.Service.EraseDepartedAccounts(t.Context(), time.Now().Add(2*plc.RecoveryWindow)); err == nil {
		t.Error("the former host did not report that the new host's repository is empty")
	}
	// The former host would otherwise record the departure at its next poll of the directory.
	f.check(f.call(f.alice.Client, "com.atproto.identity.refreshIdentity", object{"identifier": f.alice.DID}))
	f.expectStatus(f.alice.DID, hostapi.StatusDeactivated)
}
