package host_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
)

// newFixtureWithView returns a host whose default view answers each method with the result of respond.
func newFixtureWithView(t *testing.T, respond func(r *http.Request) (object, error)) *fixture {
	var viewURL string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/.well-known/did.json" {
			_ = xrpc.WriteJSON(w, object{"id": netclient.WebDID(viewURL), "service": []object{{"id": "#bsky_appview", "serviceEndpoint": viewURL}}})
			return
		}
		if output, err := respond(r); err != nil {
			xrpc.WriteError(w, err)
		} else {
			_ = xrpc.WriteJSON(w, output)
		}
	}))
	t.Cleanup(server.Close)
	viewURL = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	return newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = viewURL })
}

func TestHostAppliesAListMuteWhoseListIsNotShown(t *testing.T) {
	f := newFixtureWithView(t, func(*http.Request) (object, error) {
		return object{"feed": []object{{"post": object{"author": object{"viewer": object{"muted": true}}}}}}, nil
	})
	f.check(f.call(f.alice.Client, "app.bsky.graph.muteActorList", object{"list": "at://did:web:owner.test/app.bsky.graph.list/a"}))
	if feed := f.query(f.alice.Client, "app.bsky.feed.getTimeline", nil)["feed"].([]any); len(feed) != 0 {
		t.Errorf("feed = %v, expected no item of a muted author", feed)
	}
}

func TestEmptyPrivateListHonorsAMinimumRevision(t *testing.T) {
	f := newFixtureWithView(t, func(*http.Request) (object, error) {
		return nil, xrpc.NewError(http.StatusPreconditionFailed, "NotYet", "the view lags")
	})
	waiting := f.alice.Client
	waiting.Header = http.Header{"Mumble-Min-Rev": {string(f.alice.DID) + "=bzzzzzzzzzzzz"}}
	for _, nsid := range []string{"app.bsky.bookmark.getBookmarks", "app.bsky.graph.getMutes", "app.bsky.graph.getListMutes"} {
		f.check(f.alice.Client.Query(t.Context(), nsid, nil, nil))
		f.expectError(waiting.Query(t.Context(), nsid, nil, nil), "NotYet")
	}
}

func TestPageOfPrivateListEndsWithTheResponseOfTheView(t *testing.T) {
	var requestCount atomic.Int64
	f := newFixtureWithView(t, func(r *http.Request) (object, error) {
		requestCount.Add(1)
		var views []object
		keys := slices.Concat(r.URL.Query()["uris"], r.URL.Query()["actors"])
		for _, key := range keys[:min(len(keys), 2)] {
			views = append(views, object{"uri": key, "did": key})
		}
		return object{"posts": views, "profiles": views, "keyCount": len(views)}, nil
	})
	for index := range 5 {
		f.check(f.call(f.alice.Client, "app.bsky.graph.muteActor", object{"actor": fmt.Sprintf("did:web:%d.test", index)}))
		f.check(f.call(f.alice.Client, "app.bsky.bookmark.createBookmark", object{"uri": fmt.Sprintf("at://%s/app.bsky.feed.post/%d", f.alice.DID, index), "cid": cid.SumCBOR(nil).String()}))
	}
	for nsid, field := range map[string]string{"app.bsky.bookmark.getBookmarks": "bookmarks", "app.bsky.graph.getMutes": "mutes"} {
		var pageLengths []int
		for cursor, hasMore := "", true; hasMore; {
			page := f.query(f.alice.Client, nsid, url.Values{"cursor": {cursor}})
			pageLengths = append(pageLengths, len(page[field].([]any)))
			cursor, hasMore = page["cursor"].(string)
		}
		if count := requestCount.Swap(0); count != 3 || !slices.Equal(pageLengths, []int{2, 2, 1}) {
			t.Errorf("%s has pages of %v from %d responses of the view, expected one page of [2 2 1] from each", nsid, pageLengths, count)
		}
	}
}

func TestBookmarkOfAnUnknownAccountHasNoPlaceholder(t *testing.T) {
	const unknown, deleted = "at://did:web:unknown.test/app.bsky.feed.post/a", "at://did:web:known.test/app.bsky.feed.post/a"
	f := newFixtureWithView(t, func(*http.Request) (object, error) {
		return object{"posts": []any{}, "keyCount": 2, "unknownKeys": []string{unknown}}, nil
	})
	for _, uri := range []string{unknown, deleted} {
		f.check(f.call(f.alice.Client, "app.bsky.bookmark.createBookmark", object{"uri": uri, "cid": cid.SumCBOR(nil).String()}))
	}
	bookmarks := f.query(f.alice.Client, "app.bsky.bookmark.getBookmarks", nil)["bookmarks"].([]any)
	if len(bookmarks) != 1 || bookmarks[0].(object)["item"].(object)["uri"] != deleted {
		t.Errorf("bookmarks = %v, expected only a placeholder of %s", bookmarks, deleted)
	}
}

func TestProxiedRequestIsRepeatedAfterAConcurrentKeyRotation(t *testing.T) {
	var beforeCheck atomic.Pointer[func()]
	var f *fixture
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hook := beforeCheck.Swap(nil); hook != nil {
			(*hook)()
		}
		token, err := servicetoken.Parse(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		if err != nil || token.VerifySignature(f.resolve(f.alice.DID).SigningKey) != nil {
			xrpc.WriteError(w, xrpc.NewError(http.StatusUnauthorized, "BadJwtSignature", "superseded key"))
			return
		}
		_ = xrpc.WriteJSON(w, object{"feed": []object{}})
	}))
	t.Cleanup(view.Close)
	f = newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = view.URL })
	for range 2 { // With a mute, the host decodes the response.
		beforeCheck.Store(new(func() { _ = f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil) }))
		f.query(f.alice.Client, "app.bsky.feed.getTimeline", nil)
		f.check(f.call(f.alice.Client, "app.bsky.graph.muteActor", object{"actor": "did:web:muted.test"}))
	}
}
