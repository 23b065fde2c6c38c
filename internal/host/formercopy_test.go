package host_test

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/hosttest"
)

func TestFormerHostSaysWhereTheAccountIs(t *testing.T) {
	f := newFixtureWithPassword(t)
	newHost := hosttest.Start(t, f.directory.URL)
	f.completeMove(f.alice, f.createIncomingAccount(f.alice, newHost))
	f.query(f.alice.Client, getCredentials, nil) // The former host reads the directory.
	f.expectError(f.call(f.alice.Client, changePassword, object{"password": testPassword, "newPassword": "a new password"}), "AccountMigrated")
	f.expectError(f.call(f.alice.Client, updateEmail, object{"token": testPassword, "email": "new@example.test"}), "AccountMigrated")
	for _, step := range []struct{ password, action, value string }{
		{testPassword, "", ""}, {testPassword, "change-password", "a new password"}, {"a new password", "delete", f.alice.Handle},
	} {
		form := url.Values{"identifier": {f.alice.Handle}, "password": {step.password}, "action": {step.action}, "value": {step.value}}
		request, response := httptest.NewRequest(http.MethodPost, "/account", strings.NewReader(form.Encode())), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		if f.host.Node.Router.ServeHTTP(response, request); response.Code != http.StatusOK || !strings.Contains(response.Body.String(), "has moved to "+newHost.URL) {
			t.Errorf("action=%q: status %d, expected a page that names the new host", step.action, response.Code)
		}
	}
}

func TestAccountThatALeakedSessionCreatesCannotUseTheHostsRotationKey(t *testing.T) {
	f := newFixtureWithPassword(t)
	other := hosttest.Start(t, f.directory.URL)
	var rotationKeys []string
	for _, h := range []*hosttest.Host{f.host, other} {
		rotationKeys = append(rotationKeys, h.Service.GetBackend().Store.GetSecrets().PublicRotationKey.DIDKey())
	}
	var signed object
	f.check(f.alice.Client.Procedure(t.Context(), signOperation, object{"token": testPassword, "rotationKeys": rotationKeys}, &signed))
	f.check(f.submitMove(f.alice, signed))
	created := f.createIncomingAccount(f.alice, other) // It needs only the session, and chooses the password.
	f.expectError(f.call(created.Client, signOperation, object{"token": testPassword, "rotationKeys": rotationKeys[1:]}), "InvalidRequest")
}

func TestFormerCopyKeepsItsPasswordWhileItsHostIsARotationKey(t *testing.T) {
	f := newFixtureWithPassword(t)
	away := f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	input := f.query(away.Client, getCredentials, nil)
	input["token"], input["rotationKeys"] = testPassword, []string{f.host.Service.GetBackend().Store.GetSecrets().PublicRotationKey.DIDKey()}
	var signed object
	f.check(f.alice.Client.Procedure(t.Context(), signOperation, input, &signed))
	f.check(f.submitMove(away, signed))
	f.query(f.alice.Client, getCredentials, nil) // The former host reads the directory.
	token := f.query(away.Client, "com.atproto.server.getServiceAuth", url.Values{"aud": {f.host.Node.DID}, "lxm": {createAccount}})["token"].(string)
	_, err := f.host.OpenSession(t.Context(), createAccount, token, object{"did": away.DID, "handle": f.alice.Handle, "password": "another password"})
	f.expectError(err, "AccountExists")
}

func TestStandardSequenceReturnsWithNewCredentials(t *testing.T) {
	f := newFixtureWithPassword(t)
	f.post(f.alice)
	away := f.completeMove(f.alice, f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL)))
	f.query(f.alice.Client, getCredentials, nil)
	f.post(away)
	away.Handle = f.alice.Handle
	back := f.createIncomingAccount(away, f.host)
	f.expectError(f.putEmptyPreferences(f.alice), "ExpiredToken")
	f.check(f.putEmptyPreferences(back))
	f.completeMove(away, back)
	f.post(back)
	if _, records := f.verifyExport(back); len(records) != 3 {
		t.Errorf("the account has %d records, expected 3", len(records))
	}
}

func TestDepartedCopyIsReadableOnlyByItsOwnerAndItsNewHost(t *testing.T) {
	a := startArrival(t)
	blobParams := a.referenceBlob(a.source, "key", "text/plain", []byte("content"))
	time.Sleep(2 * time.Millisecond) // The directory dates operations in milliseconds.
	a.publishOwnMove()
	a.query(a.source.Client, getCredentials, nil) // The former host reads the directory.

	did, now := string(a.source.DID), time.Now().Unix()
	forgedToken, err := servicetoken.Sign(servicetoken.Claims{
		Issuer: a.source.DID, Audience: a.host.Node.DID, Method: handover.SuccessorMethod, IssuedAt: now, ExpiresAt: now + 60,
	}, signing.GenerateK256())
	a.check(err)
	stranger := a.host.API.XRPC
	stranger.Header = http.Header{handover.SuccessorHeader: {forgedToken}}
	for nsid, params := range map[string]url.Values{
		"com.atproto.sync.getRepo": {"did": {did}}, "com.atproto.sync.getBlob": blobParams, "com.atproto.sync.listBlobs": {"did": {did}},
		"com.atproto.repo.listRecords": {"repo": {did}, "collection": {testCollection}},
	} {
		_, err := a.download(stranger, nsid, params)
		a.expectError(err, "RepoDeactivated")
		_, err = a.download(a.source.Client, nsid, params)
		a.check(err)
	}
	batch := hostapi.CommitBatch{Repos: []hostapi.CommitRange{{DID: a.source.DID}}}
	a.check(a.host.API.GetCommits(t.Context(), batch, func(header hostapi.SectionHeader, _ *hostapi.SectionReader) error {
		if header.Active || header.Error != hostapi.ErrorInactive {
			t.Errorf("getCommits header = %+v, expected an inactive repository", header)
		}
		return nil
	}))
	if status := a.query(a.source.Client, "com.atproto.server.checkAccountStatus", nil); status["activated"] != true {
		t.Errorf("status = %v, expected the owner's choice to stay active", status)
	}

	a.expectActivation(object{"trustPreviousHost": true}, 2)
	if content, err := a.download(a.newHost.API.XRPC, "com.atproto.sync.getBlob", blobParams); string(content) != "content" {
		t.Errorf("getBlob at the new host = %q, %v", content, err)
	}
}
