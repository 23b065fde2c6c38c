package host_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/password"
	"mumble.social/mumble/internal/host/state"
)

const (
	createAccount  = "com.atproto.server.createAccount"
	createSession  = "com.atproto.server.createSession"
	refreshSession = "com.atproto.server.refreshSession"
	testPassword   = "correct horse"
)

func (f *fixture) signUp(input object) (*hosttest.Account, error) {
	return f.host.OpenSession(f.Context(), createAccount, "", input)
}

func (f *fixture) signIn(identifier, password string) (*hosttest.Account, error) {
	return f.host.OpenSession(f.Context(), createSession, "", object{"identifier": identifier, "password": password})
}

// newFixtureWithPassword returns a fixture whose account has testPassword.
func newFixtureWithPassword(t *testing.T, options ...func(*hosttest.Host)) *fixture {
	t.Helper()
	f := newFixture(t, options...)
	f.check(f.call(f.host.NewAdminClient(), "com.atproto.admin.updateAccountPassword", object{"did": f.alice.DID, "password": testPassword}))
	var err error
	f.alice, err = f.signIn(f.alice.Handle, testPassword)
	f.check(err)
	return f
}

// restartWith restarts the host after change has adjusted it.
func (f *fixture) restartWith(change func()) {
	f.Helper()
	f.check(f.host.Stop())
	change()
	f.host.Start()
	f.host.WaitUntilReady()
}

func TestSessionLifecycle(t *testing.T) {
	f := newFixture(t)
	bob, err := f.signUp(object{"handle": f.host.FormatHandle("@Bob"), "password": testPassword, "email": "Bob@example.test", "keyType": "p256"})
	f.check(err)
	f.host.Restart()
	f.post(bob)
	f.verifyExport(bob)
	for _, identifier := range []string{string(bob.DID), "@" + strings.ToUpper(bob.Handle), " bob@Example.test"} {
		_, err := f.signIn(identifier, testPassword)
		f.check(err)
	}
	for _, attempt := range [][2]string{{bob.Handle, "wrong"}, {f.alice.Handle, ""}, {"nobody.test", testPassword}, {"?", ""}} {
		_, err := f.signIn(attempt[0], attempt[1])
		f.expectError(err, "AuthenticationRequired")
	}

	refresh := func(token string) (*hosttest.Account, error) {
		return f.host.OpenSession(t.Context(), refreshSession, token, nil)
	}
	_, err = refresh(bob.AccessToken)
	f.expectError(err, "InvalidToken")
	_, err = refresh(bob.RefreshToken + "x")
	f.expectError(err, "InvalidToken")
	_, err = refresh(bob.RefreshToken)
	f.check(err)
	second, err := refresh(bob.RefreshToken) // A retry within the grace period.
	f.check(err)
	third, err := refresh(second.RefreshToken)
	f.check(err)
	_, err = refresh(bob.RefreshToken)
	f.expectError(err, "ExpiredToken")

	f.post(third)
	client := third.Client
	client.Token = third.RefreshToken
	f.check(f.call(client, "com.atproto.server.deleteSession", nil))
	f.expectError(f.tryPost(third), "ExpiredToken")
}

func TestSessionLimitEndsTheOldestSession(t *testing.T) {
	authenticator, account := auth.New(nil, time.Now), &state.Account{}
	oldest := authenticator.AddSession(account)
	for range auth.MaxSessions - 1 {
		authenticator.AddSession(account)
	}
	if account.FindSession(oldest.ID) < 0 {
		t.Fatal("a session ended at MaxSessions")
	}
	authenticator.AddSession(account)
	if account.FindSession(oldest.ID) >= 0 || len(account.Sessions) != auth.MaxSessions {
		t.Fatalf("the account has %d sessions, expected the newest %d", len(account.Sessions), auth.MaxSessions)
	}
}

func TestSignupRejections(t *testing.T) {
	f := newFixture(t)
	handle := f.host.FormatHandle("bob")
	for _, test := range []struct {
		input    object
		expected string
	}{
		{object{"handle": f.alice.Handle}, "HandleNotAvailable"},
		{object{"handle": "not a handle"}, "InvalidHandle"},
		{object{"handle": "a." + handle}, "InvalidHandle"},
		{object{"handle": "bob.other.test"}, "UnsupportedDomain"},
		{object{"handle": handle, "password": ""}, "InvalidPassword"},
		{object{"handle": handle, "password": strings.Repeat("x", password.MaxLength+1)}, "InvalidPassword"},
		{object{"handle": handle, "email": "no"}, "InvalidRequest"},
		{object{"handle": handle, "did": f.alice.DID}, "AuthMissing"},
	} {
		_, err := f.signUp(test.input)
		f.expectError(err, test.expected)
	}
	var signups errgroup.Group
	var successCount atomic.Int64
	for range 8 {
		signups.Go(func() error {
			_, err := f.signUp(object{"handle": handle, "password": strings.Repeat("x", password.MaxLength)})
			if err == nil {
				successCount.Add(1)
			}
			return nil
		})
	}
	if f.check(signups.Wait()); successCount.Load() != 1 {
		t.Errorf("%d signups got one handle", successCount.Load())
	}
}

func TestClosedSignupRequiresInvite(t *testing.T) {
	f := newFixture(t)
	f.restartWith(func() { f.host.HostConfig.OpenSignup = false })
	const createInvite = "com.atproto.server.createInviteCode"
	f.expectError(f.call(f.alice.Client, createInvite, object{"useCount": 1}), "AuthenticationRequired")
	var invite struct{ Code string }
	f.check(f.newAdminClient(f.host).Procedure(t.Context(), createInvite, object{"useCount": 2}, &invite))
	for index, test := range []struct {
		code    string
		isValid bool
	}{{"", false}, {"wrong", false}, {invite.Code, true}, {invite.Code, true}, {invite.Code, false}} {
		_, err := f.signUp(object{"handle": f.host.FormatHandle(fmt.Sprint("user", index)), "inviteCode": test.code})
		if test.isValid {
			f.check(err)
		} else {
			f.expectError(err, "InvalidInviteCode")
		}
	}
}

func (f *fixture) expectStatus(did ids.DID, expected string) {
	f.Helper()
	status, err := f.host.API.GetRepoStatus(f.Context(), did)
	f.check(err)
	var announced *firehose.Account
	for _, event := range f.readStream(f.host) {
		if account, isAccount := event.(*firehose.Account); isAccount && account.DID == did {
			announced = account
		}
	}
	if status.Status != expected || status.Active != (expected == "") || announced.Status != expected {
		f.Errorf("getRepoStatus gave %+v and the stream %+v, expected status %q", status, announced, expected)
	}
}

func TestTakedownAndPasswordReset(t *testing.T) {
	f := newFixture(t)
	admin := f.newAdminClient(f.host)
	setTakedown := func(client xrpc.Client, applied bool) error {
		status := hostapi.SubjectStatus{Subject: hostapi.Subject{DID: f.alice.Handle}, Takedown: &hostapi.StatusFlag{Applied: applied}}
		return f.call(client, "com.atproto.admin.updateSubjectStatus", status)
	}
	f.expectError(setTakedown(f.alice.Client, true), "AuthenticationRequired")
	f.check(setTakedown(admin, true))
	f.expectStatus(f.alice.DID, hostapi.StatusTakendown)
	f.expectError(f.tryPost(f.alice), "AccountTakedown")
	f.expectError(f.call(f.alice.Client, "com.atproto.server.activateAccount", nil), "AccountTakedown")
	_, err := f.host.API.GetRepo(t.Context(), f.alice.DID)
	f.expectError(err, "RepoTakendown")
	f.check(setTakedown(admin, false))
	f.expectStatus(f.alice.DID, "")
	f.post(f.alice)

	f.check(f.call(admin, "com.atproto.admin.updateAccountPassword", object{"did": f.alice.DID, "password": testPassword}))
	f.expectError(f.tryPost(f.alice), "ExpiredToken")
	_, err = f.signIn(f.alice.Handle, testPassword)
	f.check(err)
}

func TestDeactivationAndDeletion(t *testing.T) {
	f := newFixtureWithPassword(t)
	f.post(f.alice)
	f.check(f.call(f.alice.Client, "com.atproto.server.deactivateAccount", object{}))
	f.expectStatus(f.alice.DID, hostapi.StatusDeactivated)
	f.expectError(f.tryPost(f.alice), "AccountDeactivated")
	_, err := f.download(f.host.CreateAccount("bob").Client, "com.atproto.sync.getRepo", url.Values{"did": {string(f.alice.DID)}})
	f.expectError(err, "RepoDeactivated")
	f.verifyExport(f.alice)
	f.check(f.call(f.alice.Client, "com.atproto.server.activateAccount", nil))
	f.expectStatus(f.alice.DID, "")

	f.check(f.call(f.host.API.XRPC, deleteAccount, object{"did": f.alice.DID, "password": testPassword, "token": ""}))
	f.host.Restart()
	f.expectStatus(f.alice.DID, hostapi.StatusDeleted)
	_, err = f.host.API.GetRepo(t.Context(), f.alice.DID)
	f.expectError(err, "RepoNotFound")
	if successor := f.host.CreateAccount("alice"); successor.DID == f.alice.DID {
		t.Error("a new account has the deleted account's DID")
	}
}

func TestHandles(t *testing.T) {
	f := newFixture(t)
	bob, renamed := f.host.CreateAccount("bob"), f.host.FormatHandle("carol")
	const updateHandle, resolveHandle = "com.atproto.identity.updateHandle", "com.atproto.identity.resolveHandle"
	f.expectError(f.call(f.alice.Client, updateHandle, object{"handle": bob.Handle}), "HandleNotAvailable")
	f.check(f.call(f.alice.Client, updateHandle, object{"handle": renamed}))
	f.expectError(f.host.API.XRPC.Query(t.Context(), resolveHandle, url.Values{"handle": {f.alice.Handle}}, nil), "HandleNotFound")

	request := httptest.NewRequest(http.MethodGet, "http://"+renamed+":443/.well-known/atproto-did", nil)
	response := httptest.NewRecorder()
	f.host.Node.Router.ServeHTTP(response, request)
	resolved := f.query(f.host.API.XRPC, resolveHandle, url.Values{"handle": {renamed}})["did"]
	if expected := string(f.alice.DID); resolved != expected || response.Body.String() != expected || f.resolve(f.alice.DID).Handle != renamed {
		t.Errorf("%s resolves to %v and %q, expected %s in both directions", renamed, resolved, response.Body, expected)
	}
}

func TestRateLimits(t *testing.T) {
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.DisableRateLimits = false })
	expectLimit := func(name string, allowedCount int, attempt func(index int) error) {
		t.Helper()
		for index := range 2 * allowedCount { // Buckets refill while the test runs.
			response, _ := errors.AsType[*xrpc.Error](attempt(index))
			if response != nil && response.Status == http.StatusTooManyRequests {
				if index < allowedCount || response.RetryAfter <= 0 {
					t.Errorf("%s: attempt %d gave %+v, expected %d attempts and then Retry-After", name, index, response, allowedCount)
				}
				return
			}
		}
		t.Errorf("%s: no attempt was refused", name)
	}
	expectLimit("signup", 29, func(index int) error {
		_, err := f.signUp(object{"handle": f.host.FormatHandle(fmt.Sprint("user", index))})
		return err
	})
	expectLimit("sign-in", 50, func(int) error {
		_, err := f.signIn(f.alice.Handle, "wrong")
		return err
	})
	expectLimit("writes", 50, func(int) error {
		_, err := f.alice.Write(t.Context(), "applyWrites", object{"writes": slices.Repeat([]object{newBatchWrite("delete", "key", nil)}, 200)})
		return err
	})
}

func TestWaveOfSignupsIsRefusedAndHandleChangesContinue(t *testing.T) {
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.DisableRateLimits, h.HostConfig.SignupsPerHour = false, 3 })
	for range 3 { // An invalid request does not count.
		_, err := f.signUp(object{"handle": f.host.FormatHandle("invalid"), "email": "no address"})
		f.expectError(err, "InvalidRequest")
	}
	f.host.CreateAccount("bob")
	f.host.CreateAccount("carol")
	_, err := f.signUp(object{"handle": f.host.FormatHandle("dave")})
	f.expectError(err, "RateLimitExceeded")
	f.check(f.call(f.alice.Client, "com.atproto.identity.updateHandle", object{"handle": f.host.FormatHandle("renamed")}))
}

func TestConfiguredRateLimitReplacesTheDefault(t *testing.T) {
	overrides, err := admission.DefaultPolicies.ParseOverrides([]string{"signups-per-address=2/24h"})
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.DisableRateLimits, h.HostConfig.RateLimits = false, overrides })
	f.check(err)
	f.host.CreateAccount("bob")
	_, err = f.signUp(object{"handle": f.host.FormatHandle("carol")})
	f.expectError(err, "RateLimitExceeded")
}

func TestPreferences(t *testing.T) {
	f := newFixture(t)
	const put, get = "app.bsky.actor.putPreferences", "app.bsky.actor.getPreferences"
	f.check(f.call(f.alice.Client, put, object{"preferences": []object{{"$type": "app.bsky.actor.defs#adultContentPref", "enabled": true}}}))
	f.expectError(f.call(f.alice.Client, put, object{"preferences": []object{{}}}), "InvalidRequest")
	own, other := f.query(f.alice.Client, get, nil), f.query(f.host.CreateAccount("bob").Client, get, nil)
	if len(own["preferences"].([]any)) != 1 || len(other["preferences"].([]any)) != 0 {
		t.Errorf("the owner has %v and another account %v", own, other)
	}
}
