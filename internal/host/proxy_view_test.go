package host_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
)

// newFixtureWithView returns a host whose default view answers each method with the result of respond.
func newFixtureWithView(t *testing.T, respond func(r *http.Request) object) *fixture {
	var viewURL string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/.well-known/did.json" {
			_ = xrpc.WriteJSON(w, object{"id": netclient.WebDID(viewURL), "service": []object{{"id": "#bsky_appview", "serviceEndpoint": viewURL}}})
			return
		}
		_ = xrpc.WriteJSON(w, respond(r))
	}))
	t.Cleanup(server.Close)
	viewURL = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	return newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = viewURL })
}

func TestHostAppliesAListMuteWhoseListIsNotShown(t *testing.T) {
	f := newFixtureWithView(t, func(*http.Request) object {
		return object{"feed": []object{{"post": object{"author": object{"viewer": object{"muted": true}}}}}}
	})
	f.check(f.call(f.alice.Client, "app.bsky.graph.muteActorList", object{"list": "at://did:web:owner.test/app.bsky.graph.list/a"}))
	if feed := f.query(f.alice.Client, "app.bsky.feed.getTimeline", nil)["feed"].([]any); len(feed) != 0 {
		t.Errorf("feed = %v, expected no item of a muted author", feed)
	}
}
