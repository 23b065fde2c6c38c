package host_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// hashHookContext calls beforeHash whenever its request enters the queue of the password hasher.
type hashHookContext struct {
	context.Context
	beforeHash func()
}

func (c *hashHookContext) Done() <-chan struct{} {
	if bytes.Contains(debug.Stack(), []byte("password.(*Hasher)")) {
		c.beforeHash()
	}
	return c.Context.Done()
}

// Each hash lasts until a session has changed the account, or has been held for longer than reservationTimeout.
func TestContinuousChangesDoNotPreventASlowPasswordChange(t *testing.T) {
	t.Parallel()
	for _, caller := range []string{"owner", "administrator", "form", "owner beside rotations", "owner beside sign-outs"} {
		t.Run(caller, func(t *testing.T) {
			f := newFixtureWithPassword(t)
			var changes sync.WaitGroup
			defer changes.Wait()
			hashCount := 0
			ctx := &hashHookContext{t.Context(), func() {
				hashCount++
				done := make(chan struct{})
				changes.Go(func() {
					defer close(done)
					// Each fails after the revocation.
					switch caller {
					case "owner beside rotations":
						rotation := httptest.NewRequest(http.MethodPost, xrpc.PathPrefix+hostapi.MethodRotateSigningKey, nil)
						rotation.Header.Set("Authorization", "Bearer "+f.alice.AccessToken)
						f.host.Node.Router.ServeHTTP(httptest.NewRecorder(), rotation)
					case "owner beside sign-outs":
						if session, err := f.signIn(f.alice.Handle, testPassword); err == nil {
							session.Client.Token = session.RefreshToken
							_ = f.call(session.Client, "com.atproto.server.deleteSession", nil)
						}
					default:
						_ = f.putEmptyPreferences(f.alice)
					}
				})
				select {
				case <-done:
				case <-time.After(1500 * time.Millisecond):
				}
			}}
			path, token, contentType := xrpc.PathPrefix+"social.mumble.server.changePassword", f.alice.AccessToken, "application/json"
			body := fmt.Sprintf(`{"did":%q,"password":%q,"newPassword":"another password"}`, f.alice.DID, testPassword)
			switch caller {
			case "administrator":
				path, token = xrpc.PathPrefix+"com.atproto.admin.updateAccountPassword", f.host.NewAdminClient().Token
			case "form":
				path, contentType = "/account", "application/x-www-form-urlencoded"
				body = url.Values{"identifier": {f.alice.Handle}, "password": {testPassword}, "action": {"change-password"}, "value": {"another password"}}.Encode()
			}
			request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {contentType}}
			if f.host.Node.Router.ServeHTTP(response, request); response.Code != http.StatusOK || hashCount == 0 {
				t.Errorf("status %d after %d hashes, expected 200 after at least one", response.Code, hashCount)
			}
		})
	}
}
