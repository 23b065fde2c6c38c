package oauth_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func startGroup(t *testing.T) *replicationtest.Cluster[*host.Host] {
	directory := identitytest.Start(t)
	return replicationtest.Start(t, "host", 3, func(node *daemon.Node, config replication.Config) (*host.Host, error) {
		return host.Open(node, host.Config{DirectoryURL: directory.URL, OpenSignup: true, DisableRateLimits: true, CacheBytes: 16 << 20, Replication: config})
	})
}

// handOverLeadership returns once leader has stepped down, and drains it until the test ends.
func handOverLeadership(t *testing.T, leader *host.Host) {
	var drain sync.WaitGroup
	drain.Go(func() { leader.Drain(t.Context()) })
	t.Cleanup(drain.Wait)
	for leader.IsLeader() && t.Context().Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

// callback is an empty reader and a JSON null that calls itself on each use.
type callback func()

func (c callback) Read([]byte) (int, error)     { c(); return 0, io.EOF }
func (c callback) MarshalJSON() ([]byte, error) { c(); return []byte("null"), nil }

func TestFormRunsOnTheNextLeaderAfterAHandover(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/oauth/revoke", "/account"} {
		group := startGroup(t)
		c := newTestClientAt(t, hosttest.Wrap(t, group.Members[0]), genericScope)
		form := url.Values{"token": {c.obtainTokens().RefreshToken}}
		if path == "/account" {
			form = url.Values{"identifier": {c.owner.Handle}, "password": {password}, "action": {"add-app-password"}, "value": {"phone"}}
		}
		leader, _ := group.WaitForLeader()
		handOver := callback(sync.OnceFunc(func() { handOverLeadership(t, leader.Service) }))
		request, response := httptest.NewRequest(http.MethodPost, path, io.MultiReader(handOver, strings.NewReader(form.Encode()))), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		if leader.Node.Router.ServeHTTP(response, request); response.Code != http.StatusOK {
			t.Errorf("%s: status %d, expected 200", path, response.Code)
		}
	}
}

// The handover happens while a new leader fetches the client's metadata. The client repeats its assertion with the next nonce.
func TestRefreshSurvivesAHandover(t *testing.T) {
	t.Parallel()
	group := startGroup(t)
	c := newTestClientAt(t, hosttest.Wrap(t, group.Members[0]), genericScope)
	var pendingHandover atomic.Pointer[host.Host]
	c.clientKey = c.generateKey()
	c.metadata["token_endpoint_auth_method"] = "private_key_jwt"
	c.metadata["jwks"] = object{"keys": []any{jose.JSONWebKey{KeyID: "key", Key: c.clientKey.Public()}}}
	c.metadata["extension"] = callback(func() {
		if leader := pendingHandover.Swap(nil); leader != nil {
			handOverLeadership(t, leader)
		}
	})
	tokens := c.obtainTokens()
	leader, _ := group.WaitForLeader()
	leader.Restart()
	leader, _ = group.WaitForLeader()
	c.host = hosttest.Wrap(t, leader)
	c.expectError(c.sendWithProof(http.MethodGet, getSession, tokens.AccessToken, ""), "")
	pendingHandover.Store(leader.Service)
	c.expectError(c.refreshTokens(tokens, nil), "")
}
