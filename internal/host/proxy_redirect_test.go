package host_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
)

func TestProxiedServiceCannotDirectTheHostElsewhere(t *testing.T) {
	f := newFixture(t)
	var requestCount atomic.Int64
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer other.Close()
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(netclient.MembersHeader, other.URL)
		w.Header().Set(netclient.LeaderHeader, other.URL)
		http.Redirect(w, r, other.URL, http.StatusTemporaryRedirect)
	}))
	defer service.Close()
	owner := f.directory.CreateAccount("service.test", "https://host.test")
	data := owner.Data.Clone()
	data.Services["example"] = plc.Service{Type: "Example", Endpoint: service.URL}
	f.directory.Update(owner, data)
	client := f.alice.Client
	client.Header = http.Header{"Atproto-Proxy": {string(owner.DID) + "#example"}}
	for range 2 {
		if err := f.call(client, "com.example.procedure", object{}); err == nil || !strings.Contains(err.Error(), "307") || requestCount.Load() != 0 {
			t.Fatalf("error = %v after %d requests to another server, expected status 307 and none", err, requestCount.Load())
		}
	}
}

func TestProxiedRetryAfterPausesNoOtherClient(t *testing.T) {
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".getFeed") {
			w.Header().Set("Retry-After", "300")
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	defer view.Close()
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = view.URL })
	f.expectError(f.host.API.XRPC.Query(t.Context(), "app.bsky.feed.getFeed", nil, nil), "TooManyRequests")
	f.check(f.host.API.XRPC.Query(t.Context(), "app.bsky.actor.getProfile", nil, nil))
}

func TestPageThatExceedsTheViewsLimitIsProxiedWithMutes(t *testing.T) {
	text := strings.Repeat("x", 11<<20)
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = xrpc.WriteJSON(w, object{"text": text}) }))
	defer view.Close()
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = view.URL })
	f.check(f.call(f.alice.Client, "app.bsky.graph.muteActor", object{"actor": "did:web:muted.test"}))
	if output := f.query(f.alice.Client, "app.bsky.feed.getPostThread", nil); output["text"] != text {
		t.Error("the response differs from the view's")
	}
}
