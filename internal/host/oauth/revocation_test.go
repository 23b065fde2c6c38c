package oauth_test

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
)

func TestRevocationEndsAnUnredeemedCode(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, "atproto transition:generic")
	c.obtainTokens()
	code := c.obtainCode()
	c.check(c.owner.Client.Procedure(t.Context(), "social.mumble.server.revokeAuthorization", object{"clientId": c.id}, nil))
	c.expectError(c.postForm("/oauth/token", code), "invalid_grant")
}

func TestDeactivatedOwnerGetsTheNonceChallenge(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, "atproto transition:generic")
	tokens := c.obtainTokens()
	c.check(c.owner.Client.Procedure(t.Context(), "com.atproto.server.deactivateAccount", object{}, nil))
	const path = "/xrpc/com.atproto.sync.getLatestCommit"
	c.nonce = "expired"
	for _, expected := range []string{"use_dpop_nonce", ""} {
		header := http.Header{"Dpop": {c.signProof(http.MethodGet, path, tokens.AccessToken, nil)}, "Authorization": {"DPoP " + tokens.AccessToken}}
		c.expectError(c.sendRequest(http.MethodGet, path+"?did="+string(c.owner.DID), header, ""), expected)
	}
}

func TestLocalMethodCallsOnlyTheGrantedService(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int64
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			callCount.Add(1)
		}
		_ = xrpc.WriteJSON(w, object{"id": netclient.WebDID("http://" + r.Host), "service": []object{{"id": "#other", "serviceEndpoint": "http://" + r.Host}}})
	}))
	defer other.Close()
	const viewURL, method = "http://localhost:1", "app.bsky.graph.muteActor"
	scope := "atproto rpc:" + method + "?aud=" + url.QueryEscape(netclient.WebDID(viewURL)+"#bsky_appview")
	c := newTestClient(t, scope, func(h *hosttest.Host) { h.HostConfig.ViewURL = viewURL })
	token := c.obtainTokens().AccessToken
	header := http.Header{
		"Dpop": {c.signProof(http.MethodPost, xrpc.PathPrefix+method, token, nil)}, "Authorization": {"DPoP " + token},
		"Atproto-Proxy": {netclient.WebDID(other.URL) + "#other"},
	}
	c.expectError(c.sendRequest(http.MethodPost, xrpc.PathPrefix+method, header, `{"actor": "bob.test"}`), "ScopeMissingError")
	if callCount.Load() != 0 {
		t.Error("a service outside the grant got the account's token")
	}
}
