package host_test

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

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
