package host_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/state"
)

// delayedBody calls beforeEnd once the server has read all of the body but its last byte.
type delayedBody struct {
	content   *bytes.Reader
	beforeEnd func()
}

func (b delayedBody) Read(buffer []byte) (int, error) {
	if b.content.Len() > 1 {
		return b.content.Read(buffer[:min(len(buffer), b.content.Len()-1)])
	}
	b.beforeEnd()
	return b.content.Read(buffer)
}

func TestRequestDoesNotOutliveItsSession(t *testing.T) {
	const padding = 200 << 10 // Makes the host authenticate the request before it has the body.
	for method, buildBody := range map[string]func(*fixture) any{
		createAppPassword: func(*fixture) any { return object{"name": "late"} },
		signOperation:     func(*fixture) any { return object{"token": testPassword} },
		deactivateAccount: func(*fixture) any { return object{} },
		"app.bsky.actor.putPreferences": func(*fixture) any {
			return object{"preferences": []object{{"$type": "app.bsky.example", "text": strings.Repeat("a", padding)}}}
		},
		"com.atproto.repo.createRecord": func(f *fixture) any {
			return object{"repo": f.alice.DID, "collection": testCollection, "record": object{"text": strings.Repeat("a", padding)}}
		},
		"com.atproto.repo.uploadBlob": func(*fixture) any { return make([]byte, padding) },
		importRepo: func(f *fixture) any {
			f.createItems(f.alice, 0, 2000)
			f.check(f.call(f.alice.Client, deactivateAccount, object{}))
			return f.export(f.alice)
		},
	} {
		t.Run(method, func(t *testing.T) {
			f := newFixtureWithPassword(t)
			leaked, err := f.signIn(f.alice.Handle, testPassword)
			f.check(err)
			input := buildBody(f)
			content, isBinary := input.([]byte)
			if !isBinary {
				content, _ = json.Marshal(input)
			}
			revoke := sync.OnceFunc(func() {
				f.check(f.call(f.alice.Client, changePassword, object{"password": testPassword, "newPassword": "a new password"}))
			})
			request, response := httptest.NewRequest(http.MethodPost, xrpc.PathPrefix+method, delayedBody{bytes.NewReader(content), revoke}), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+leaked.AccessToken)
			f.host.Node.Router.ServeHTTP(response, request)
			if !strings.Contains(response.Body.String(), "ExpiredToken") {
				t.Errorf("response = %d %.200s, expected ExpiredToken", response.Code, response.Body)
			}
		})
	}
}

func TestServiceTokenCannotManageTheAccount(t *testing.T) {
	f := newFixtureWithPassword(t)
	requestToken := func(account *hosttest.Account, audience, method string) error {
		return account.Client.Query(t.Context(), "com.atproto.server.getServiceAuth", url.Values{"aud": {audience}, "lxm": {method}}, nil)
	}
	for _, audience := range []string{f.host.Node.DID, f.host.Node.DID + "#atproto_pds"} {
		f.expectError(requestToken(f.alice, audience, createAccount), "InvalidRequest")
	}
	for _, method := range []string{changePassword, deleteAccount} {
		f.expectError(requestToken(f.alice, "did:web:other.test", method), "InvalidRequest")
	}
	f.check(requestToken(f.alice, "did:web:other.test", createAccount))
	f.check(requestToken(f.alice, f.host.Node.DID, "com.atproto.repo.uploadBlob"))

	ordinary, _ := f.openAppSession(f.alice, "ordinary", false)
	privileged, _ := f.openAppSession(f.alice, "privileged", true)
	f.expectError(requestToken(ordinary, "did:web:chat.test", ""), "ScopeMissingError")
	f.check(requestToken(privileged, "did:web:chat.test", ""))
}

// completeMove moves an account to a host that already has it, and returns the session there.
func (f *fixture) completeMove(source, destination *hosttest.Account) *hosttest.Account {
	f.Helper()
	f.check(f.importArchive(destination, f.export(source)))
	f.check(f.submitMove(destination, f.signMove(source, destination)))
	f.check(f.call(destination.Client, activateAccount, nil))
	f.check(f.call(source.Client, deactivateAccount, object{}))
	return destination
}

func TestReturnRevokesTheCredentialsOfTheEarlierStay(t *testing.T) {
	f := newFixtureWithPassword(t)
	leaked, err := f.signIn(f.alice.Handle, testPassword)
	f.check(err)
	app, appPassword := f.openAppSession(f.alice, "leaked", false)
	moved := f.completeMove(f.alice, f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL)))
	f.post(f.completeMove(moved, f.alice))
	f.expectError(f.tryPost(leaked), "ExpiredToken")
	f.expectError(f.tryPost(app), "ExpiredToken")
	_, err = f.signIn(f.alice.Handle, appPassword)
	f.expectError(err, "AuthenticationRequired")
}

func (f *fixture) issueCode(account *hosttest.Account, method string) string {
	f.Helper()
	b := f.host.Service.GetBackend()
	code, err := ownership.Verifier{Backend: b}.IssueCode(f.Context(), b.Store.GetRepo(account.DID), method)
	f.check(err)
	return code
}

func TestRestoreRevivesNoSpentCredential(t *testing.T) {
	f := newRestoreFixture(t, 1)
	refresh := func(account *hosttest.Account) (*hosttest.Account, error) {
		return f.host.OpenSession(t.Context(), refreshSession, account.RefreshToken, nil)
	}
	refreshTwice := func(account *hosttest.Account) *hosttest.Account {
		for range 2 {
			var err error
			account, err = refresh(account)
			f.check(err)
		}
		return account
	}
	bob, _ := f.signUpWithKey("bob")
	code := f.issueCode(bob, signOperation)
	var invite struct{ Code string }
	f.check(f.host.NewAdminClient().Procedure(t.Context(), "com.atproto.server.createInviteCode", object{"useCount": 1}, &invite))
	f.saveBackup()
	f.check(f.call(bob.Client, signOperation, object{"token": code}))
	f.callAsAdministrator("disableInviteCodes", object{"codes": []string{invite.Code}})
	refreshTwice(bob)
	withoutPassword := refreshTwice(f.alice)
	formerSession := *bob
	f.restore(bob)

	f.expectError(f.call(bob.Client, signOperation, object{"token": code}), "InvalidToken")
	for _, session := range []*hosttest.Account{&formerSession, withoutPassword} {
		_, err := refresh(session)
		f.expectError(err, "ExpiredToken")
	}
	if row, err := f.host.Service.GetBackend().Store.ReadRow(state.InviteKey(invite.Code)); row != nil || err != nil {
		t.Errorf("the revoked invite code has %s uses (error %v)", row, err)
	}
	signedIn, err := f.signIn(bob.Handle, testPassword)
	f.check(err)
	f.restartWith(func() {})
	refreshTwice(signedIn)
}

func TestCodeOfAFailedRequestStaysValid(t *testing.T) {
	f := newFixtureWithPassword(t)
	for method, inputs := range map[string][2]object{
		signOperation: {{"rotationKeys": []string{"invalid"}}, {}},
		updateEmail:   {{"email": "invalid"}, {"email": "new@example.test"}},
	} {
		code := f.issueCode(f.alice, method)
		inputs[0]["token"], inputs[1]["token"] = code, code
		f.expectError(f.call(f.alice.Client, method, inputs[0]), "InvalidRequest")
		f.check(f.call(f.alice.Client, method, inputs[1]))
		f.expectError(f.call(f.alice.Client, method, inputs[1]), "InvalidToken")
	}
}

func TestTakedownOfABlobSurvivesTheDeletionOfItsAccount(t *testing.T) {
	f := newFixture(t)
	owner, content := f.directory.CreateAccountWithKey("bob.test", "https://other.test", signing.GenerateK256()), []byte("content")
	create := func() *hosttest.Account {
		claims := servicetoken.Claims{Issuer: owner.DID, Audience: f.host.Node.DID, Method: createAccount, ExpiresAt: time.Now().Unix() + 600}
		token, err := servicetoken.Sign(claims, owner.SigningKey)
		f.check(err)
		account, err := f.host.OpenSession(t.Context(), createAccount, token, object{"did": owner.DID, "handle": f.host.FormatHandle("bob"), "password": testPassword})
		f.check(err)
		return account
	}
	create()
	f.check(f.call(f.host.NewAdminClient(), "com.atproto.admin.updateSubjectStatus", hostapi.SubjectStatus{
		Subject:  hostapi.Subject{Type: hostapi.BlobSubjectType, DID: string(owner.DID), CID: cid.SumRaw(content).String()},
		Takedown: &hostapi.StatusFlag{Applied: true},
	}))
	f.check(f.call(f.host.API.XRPC, deleteAccount, object{"did": owner.DID, "password": testPassword}))
	f.expectError(f.upload(create().Client, "com.atproto.repo.uploadBlob", "", bytes.NewReader(content), nil), "BlobTakendown")
}

func TestAccountPageRefusesAShortPasswordAndNamesRetryAfter(t *testing.T) {
	f := newFixtureWithPassword(t, func(h *hosttest.Host) { h.HostConfig.DisableRateLimits = false })
	submit := func(form url.Values) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodPost, "/account", strings.NewReader(form.Encode())), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		f.host.Node.Router.ServeHTTP(response, request)
		return response
	}
	response := submit(url.Values{"identifier": {f.alice.Handle}, "password": {testPassword}, "action": {"change-password"}, "value": {"x"}})
	if response.Code != http.StatusBadRequest {
		t.Errorf("a password of one character got status %d", response.Code)
	}
	for range 100 {
		response = submit(url.Values{"identifier": {"nobody"}})
	}
	if response.Code != http.StatusTooManyRequests || response.Header().Get("Retry-After") == "" {
		t.Errorf("status = %d and headers = %v, expected 429 with Retry-After", response.Code, response.Header())
	}
}
