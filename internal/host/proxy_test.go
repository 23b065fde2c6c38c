package host_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/accounts"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
)

// startEchoView returns a view that responds with status 412 and describes each request that it gets.
func startEchoView(t *testing.T) string {
	var viewURL string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/.well-known/did.json" {
			_ = xrpc.WriteJSON(w, object{"id": netclient.WebDID(viewURL), "service": []object{{"id": "#bsky_appview", "serviceEndpoint": viewURL}}})
			return
		}
		w.Header().Set("Mumble-Repo-Rev", r.Header.Get("Mumble-Min-Rev"))
		w.Header().Set("Set-Cookie", "name=value")
		xrpc.WriteError(w, &xrpc.Error{Status: http.StatusPreconditionFailed, Name: "NotYet", RetryAfter: time.Second, Fields: object{
			"token": strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), "query": r.URL.RawQuery,
		}})
	}))
	t.Cleanup(server.Close)
	viewURL = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	return viewURL
}

func (f *fixture) queryEchoView(client xrpc.Client, nsid string) object {
	f.Helper()
	err := client.Query(f.Context(), nsid, url.Values{"limit": {"5"}}, nil)
	response, _ := errors.AsType[*xrpc.Error](err)
	if response == nil || response.Name != "NotYet" || response.RetryAfter != time.Second {
		f.Fatalf("error = %v, expected the view's NotYet", err)
	}
	return response.Fields
}

func (f *fixture) verifyServiceToken(text any, nsid, viewURL string) {
	f.Helper()
	token, err := servicetoken.Parse(text.(string))
	f.check(err)
	f.check(token.Check(time.Now(), nsid, netclient.WebDID(viewURL)))
	f.check(token.VerifySignature(f.resolve(f.alice.DID).SigningKey))
}

func TestProxy(t *testing.T) {
	defaultView, otherView := startEchoView(t), startEchoView(t)
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = defaultView })
	const nsid = "app.bsky.feed.getTimeline"
	first := f.queryEchoView(f.alice.Client, nsid)
	f.verifyServiceToken(first["token"], nsid, defaultView)
	if second := f.queryEchoView(f.alice.Client, nsid); second["token"] != first["token"] || second["query"] != "limit=5" {
		t.Errorf("the second request was %v, expected the same as %v", second, first)
	}
	f.check(f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil))
	f.verifyServiceToken(f.queryEchoView(f.alice.Client, nsid)["token"], nsid, defaultView)
	if anonymous := f.queryEchoView(f.host.API.XRPC, nsid); anonymous["token"] != "" {
		t.Errorf("an anonymous request has the token %v", anonymous["token"])
	}

	client := f.alice.Client
	client.Header = http.Header{"Atproto-Proxy": {netclient.WebDID(otherView) + "#bsky_appview"}}
	f.verifyServiceToken(f.queryEchoView(client, nsid)["token"], nsid, otherView)
	client.Token = ""
	f.expectError(client.Query(t.Context(), nsid, nil, nil), "AuthMissing")
	f.expectError(f.alice.Client.Query(t.Context(), "com.example.unknown", nil, nil), "MethodNotImplemented")

	request, response := httptest.NewRequest(http.MethodGet, xrpc.PathPrefix+nsid, nil), httptest.NewRecorder()
	request.Header.Set("Mumble-Min-Rev", "did=rev")
	f.host.Node.Router.ServeHTTP(response, request)
	if response.Header().Get("Mumble-Repo-Rev") != "did=rev" || response.Header().Get("Set-Cookie") != "" {
		t.Errorf("response headers = %v, expected Mumble-Repo-Rev and no cookie", response.Header())
	}
}

func TestProxyAddsNotificationReadState(t *testing.T) {
	viewURL := startEchoView(t)
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = viewURL })
	for _, seenAt := range []string{"2020-01-02T01:00:00+01:00", "2020-01-01T00:00:00Z"} {
		f.check(f.call(f.alice.Client, "app.bsky.notification.updateSeen", object{"seenAt": seenAt}))
	}
	expected := url.Values{"limit": {"5"}, "seenAt": {"2020-01-02T00:00:00.000000Z"}}.Encode()
	if actual := f.queryEchoView(f.alice.Client, "app.bsky.notification.getUnreadCount")["query"]; actual != expected {
		t.Errorf("query = %v, expected %s", actual, expected)
	}
}

func TestGetServiceAuth(t *testing.T) {
	f := newFixture(t)
	const nsid, method, viewURL = "com.atproto.server.getServiceAuth", "app.bsky.feed.getTimeline", "http://localhost:1"
	buildParams := func(lifetime time.Duration) url.Values {
		return url.Values{"aud": {netclient.WebDID(viewURL)}, "lxm": {method}, "exp": {fmt.Sprint(time.Now().Add(lifetime).Unix())}}
	}
	f.verifyServiceToken(f.query(f.alice.Client, nsid, buildParams(accounts.MaxServiceTokenLifetime))["token"], method, viewURL)
	f.expectError(f.alice.Client.Query(t.Context(), nsid, buildParams(accounts.MaxServiceTokenLifetime+time.Minute), nil), "BadExpiration")
	f.expectError(f.alice.Client.Query(t.Context(), nsid, buildParams(-time.Minute), nil), "BadExpiration")
}
