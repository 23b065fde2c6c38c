package host_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
)

func TestPageOfViewsTakesOneRequestIfTheServiceCoversIt(t *testing.T) {
	var viewURL string
	var requestCount atomic.Int64
	var isExtended atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/.well-known/did.json" {
			_ = xrpc.WriteJSON(w, object{"id": netclient.WebDID(viewURL), "service": []object{{"id": "#bsky_appview", "serviceEndpoint": viewURL}}})
			return
		}
		requestCount.Add(1)
		uris, posts, output := r.URL.Query()["uris"], []object{}, object{}
		if moreKeys := r.URL.Query()["moreKeys"]; isExtended.Load() && len(moreKeys) > 0 {
			uris = append(uris, moreKeys[1:]...)
			output["keyCount"] = len(uris)
		}
		for _, uri := range uris {
			posts = append(posts, object{"uri": uri})
		}
		output["posts"] = posts
		_ = xrpc.WriteJSON(w, output)
	}))
	t.Cleanup(server.Close)
	viewURL = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = viewURL })
	for index := range 30 {
		f.check(f.call(f.alice.Client, "app.bsky.bookmark.createBookmark", object{"uri": fmt.Sprintf("at://%s/app.bsky.feed.post/%d", f.alice.DID, index), "cid": cid.SumCBOR(nil).String()}))
	}
	for _, expectedCount := range []int64{2, 1} {
		var page json.RawMessage
		f.check(f.alice.Client.Query(t.Context(), "app.bsky.bookmark.getBookmarks", nil, &page))
		if actualCount, postCount := requestCount.Swap(0), bytes.Count(page, []byte("#postView")); actualCount != expectedCount || postCount != 30 {
			t.Errorf("%d requests gave %d posts, expected %d and 30", actualCount, postCount, expectedCount)
		}
		isExtended.Store(true)
	}
}
