package host_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/ratelimit"
)

// newOvertaker returns a function that lasts until another request has changed account, or has been held for longer
// than a reservation lasts without an extension.
func (f *fixture) newOvertaker(account *hosttest.Account) func() {
	var changes sync.WaitGroup
	f.Cleanup(changes.Wait)
	committer := f.host.Service.GetBackend().Committer
	return func() {
		done := make(chan struct{})
		changes.Go(func() {
			defer close(done)
			_, err := committer.UpdateWithTicket(account.DID, commit.Ticket{}, func(change *commit.Change) error {
				change.IsAssignment = true
				return nil
			})
			if err != nil {
				f.Error(err)
			}
		})
		select {
		case <-done:
		case <-time.After(1500 * time.Millisecond):
		}
	}
}

func TestContinuousChangesDoNotStarveAWriteThatWaitsForAWebDocument(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	overtake := f.newOvertaker(account.Account)
	var serveDocument http.HandlerFunc
	serveDocument = func(w http.ResponseWriter, _ *http.Request) {
		overtake()
		account.interceptNextRequest(serveDocument)
		_ = xrpc.WriteJSON(w, account.document.Load())
	}
	account.interceptNextRequest(serveDocument)
	f.check(f.putEmptyPreferences(account.Account))
}

func TestContinuousChangesDoNotStarveARequestWithAnOwnerToken(t *testing.T) {
	f := newFixture(t)
	var overtake atomic.Pointer[func()]
	gatewayURL := f.startDirectoryGateway(func(_ http.ResponseWriter, r *http.Request) bool {
		if hook := overtake.Load(); hook != nil && strings.HasPrefix(r.URL.Path, "/did") {
			(*hook)()
		}
		return false
	})
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
	account, rotationKey := f.signUpWithKey("bob")
	token, err := servicetoken.Sign(servicetoken.Claims{Issuer: account.DID, Audience: f.host.Node.DID, Method: changePassword, ExpiresAt: time.Now().Unix() + 300}, rotationKey)
	f.check(err)
	overtake.Store(new(f.newOvertaker(account)))
	f.check(f.call(account.Client, changePassword, object{"did": account.DID, "password": token, "newPassword": "another password"}))
}

// callWithHook posts body as alice, calls beforeAttempt once in each attempt, and returns the status.
func (f *fixture) callWithHook(method, body string, beforeAttempt func()) int {
	ctx := &attemptHookContext{f.Context(), beforeAttempt}
	request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, xrpc.PathPrefix+method, strings.NewReader(body)), httptest.NewRecorder()
	request.Header = http.Header{"Authorization": {"Bearer " + f.alice.AccessToken}, "Content-Type": {"application/json"}}
	f.host.Node.Router.ServeHTTP(response, request)
	return response.Code
}

// attemptHookContext calls beforeAttempt whenever the host checks the client of its request.
type attemptHookContext struct {
	context.Context
	beforeAttempt func()
}

func (c *attemptHookContext) Value(key any) any {
	if bytes.Contains(debug.Stack(), []byte("(*Group).confirmClient")) {
		c.beforeAttempt()
	}
	return c.Context.Value(key)
}

func TestContinuousChangesDoNotStarveARequestThatWaitsForTheAccountLock(t *testing.T) {
	f := newFixture(t)
	overtake, attemptCount := f.newOvertaker(f.alice), 0
	status := f.callWithHook(activateAccount, "{}", func() {
		attemptCount++
		release, err := f.host.Service.GetBackend().Locks.Acquire(t.Context(), string(f.alice.DID))
		f.check(err)
		time.AfterFunc(50*time.Millisecond, func() { // The attempt waits for the lock by then. It must succeed in any order.
			defer release()
			overtake()
		})
	})
	if status != http.StatusOK || attemptCount < 2 {
		t.Errorf("status %d after %d attempts, expected 200 after several", status, attemptCount)
	}
}

func TestOvertakenRequestCountsOnceTowardItsRateLimit(t *testing.T) {
	f := newFixture(t)
	limits, policy := &f.host.Service.GetBackend().Limits, ratelimit.Policy{Name: "requests", Count: 1, Interval: time.Hour}
	limits.IdentityChanges, limits.RecordWrites = ratelimit.New(policy), ratelimit.New(policy)
	overtake := f.newOvertaker(f.alice)
	for method, body := range map[string]string{activateAccount: "{}", "app.bsky.actor.putPreferences": `{"preferences":[]}`} {
		attemptCount := 0
		status := f.callWithHook(method, body, func() {
			if attemptCount++; attemptCount > 1 {
				return
			}
			if method != activateAccount {
				overtake()
				return
			}
			release, err := f.host.Service.GetBackend().Locks.Acquire(t.Context(), string(f.alice.DID))
			f.check(err)
			time.AfterFunc(50*time.Millisecond, func() {
				defer release()
				overtake()
			})
		})
		if status != http.StatusOK || attemptCount < 2 {
			t.Errorf("%s: status %d after %d attempts, expected 200 after several", method, status, attemptCount)
		}
		if status := f.callWithHook(method, body, overtake); status != http.StatusTooManyRequests {
			t.Errorf("%s: the second request has status %d, expected 429", method, status)
		}
	}
}
