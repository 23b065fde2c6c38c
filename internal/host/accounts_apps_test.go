package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/hosttest"
)

const (
	createAppPassword = "com.atproto.server.createAppPassword"
	getSession        = "com.atproto.server.getSession"
)

func (f *fixture) openAppSession(owner *hosttest.Account, name string, isPrivileged bool) (session *hosttest.Account, password string) {
	f.Helper()
	var created struct{ Password string }
	f.check(owner.Client.Procedure(f.Context(), createAppPassword, object{"name": name, "privileged": isPrivileged}, &created))
	session, err := f.signIn(owner.Handle, created.Password)
	f.check(err)
	session, err = f.host.OpenSession(f.Context(), refreshSession, session.RefreshToken, nil)
	f.check(err)
	return session, created.Password
}

func TestAppPasswordCannotManageTheAccount(t *testing.T) {
	f := newFixtureWithPassword(t)
	for _, isPrivileged := range []bool{false, true} {
		app, password := f.openAppSession(f.alice, fmt.Sprint("privileged=", isPrivileged), isPrivileged)
		f.post(app)
		f.query(app.Client, "app.bsky.actor.getPreferences", nil)
		for _, method := range []string{
			createAppPassword, changePassword, signOperation, activateAccount, deactivateAccount, importRepo, hostapi.MethodRotateSigningKey, updateEmail,
		} {
			if err := f.call(app.Client, method, object{"token": testPassword, "password": testPassword}); err == nil || xrpc.ToError(err).Status != http.StatusForbidden {
				t.Errorf("%s: error = %v, expected status 403", method, err)
			}
		}
		f.expectError(f.call(app.Client, deleteAccount, object{"did": app.DID, "password": password}), "InvalidToken")
		for method, isAllowed := range map[string]bool{"app.bsky.feed.getTimeline": true, "chat.bsky.convo.getLog": isPrivileged, createAccount: false} {
			if err := app.Client.Query(t.Context(), getServiceAuth, url.Values{"aud": {"did:web:other.example"}, "lxm": {method}}, nil); (err == nil) != isAllowed {
				t.Errorf("privileged=%v: a service token for %s gave the error %v", isPrivileged, method, err)
			}
		}
	}
}

func TestRevokingAnAppPasswordEndsOnlyItsSessions(t *testing.T) {
	f := newFixtureWithPassword(t)
	first, firstPassword := f.openAppSession(f.alice, "first", false)
	second, secondPassword := f.openAppSession(f.alice, "second", false)
	f.expectError(f.call(f.alice.Client, createAppPassword, object{"name": "second"}), "InvalidRequest")
	f.check(f.call(f.alice.Client, "com.atproto.server.revokeAppPassword", object{"name": "first"}))
	third, _ := f.openAppSession(f.alice, "third", false)
	f.host.Restart()
	f.expectError(f.tryPost(first), "ExpiredToken")
	_, err := f.signIn(f.alice.Handle, firstPassword)
	f.expectError(err, "AuthenticationRequired")
	f.check(errors.Join(f.tryPost(f.alice), f.tryPost(second), f.tryPost(third)))
	if listed := fmt.Sprint(f.query(f.alice.Client, "com.atproto.server.listAppPasswords", nil)); strings.Count(listed, "name:") != 2 || strings.Contains(listed, secondPassword) {
		t.Errorf("listAppPasswords gave %s, expected two names and no password", listed)
	}
	f.check(f.call(f.alice.Client, changePassword, object{"password": testPassword, "newPassword": "other"}))
	_, err = f.signIn(f.alice.Handle, secondPassword)
	f.expectError(err, "AuthenticationRequired")
}

func TestAccountPageNeedsTheCurrentPassword(t *testing.T) {
	f, members := startMailboxGroup(t)
	requestCount := 0
	submit := func(expectedStatus int, form url.Values) (token, secret string) {
		t.Helper()
		requestCount++
		response, err := f.host.API.XRPC.HTTP.PostForm(members[requestCount%len(members)].URL+"/account", form)
		f.check(err)
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		if f.check(err); response.StatusCode != expectedStatus || bytes.Contains(page, []byte("<script")) {
			t.Fatalf("form %v: status %d, expected %d and no script:\n%s", form, response.StatusCode, expectedStatus, page)
		}
		findText := func(pattern string) string { return string(regexp.MustCompile(pattern + "|$").FindSubmatch(page)[1]) }
		return findText(`name="token" value="(.*?)"`), findText(`<code>(.*?)<`)
	}
	token, _ := submit(http.StatusOK, url.Values{"identifier": {"alice"}, "password": {testPassword}})
	applyAction := func(expectedStatus int, action, value string) (secret string) {
		t.Helper()
		_, secret = submit(expectedStatus, url.Values{"token": {token}, "action": {action}, "value": {value}})
		return secret
	}
	appPassword := applyAction(http.StatusOK, "add-app-password", "<script>")
	app, err := f.signIn("alice", appPassword)
	f.check(err)
	submit(http.StatusUnauthorized, url.Values{"identifier": {"alice"}, "password": {appPassword}})
	submit(http.StatusUnauthorized, url.Values{"token": {f.alice.AccessToken}})
	applyAction(http.StatusOK, "revoke-app-password", "<script>")
	f.expectError(f.tryPost(app), "ExpiredToken")
	applyAction(http.StatusOK, "change-email", "new@example.test")
	f.check(f.call(f.alice.Client, signOperation, object{"token": applyAction(http.StatusOK, "issue-code", "")}))
	applyAction(http.StatusOK, "change-password", "other password")
	applyAction(http.StatusUnauthorized, "delete", f.alice.Handle)
	token, _ = submit(http.StatusOK, url.Values{"identifier": {"new@example.test"}, "password": {"other password"}})
	applyAction(http.StatusBadRequest, "delete", "bob.test")
	f.expectStatus(f.alice.DID, "")
	applyAction(http.StatusOK, "delete", "@"+f.alice.Handle)
	f.expectStatus(f.alice.DID, hostapi.StatusDeleted)
}

func TestSessionsOfAnAppPasswordDoNotEvictTheOwners(t *testing.T) {
	f := newFixture(t)
	first, password := f.openAppSession(f.alice, "bot", false)
	for range auth.MaxSessions {
		_, err := f.signIn(f.alice.Handle, password)
		f.check(err)
	}
	f.post(f.alice)
	f.expectError(f.tryPost(first), "ExpiredToken")
}
