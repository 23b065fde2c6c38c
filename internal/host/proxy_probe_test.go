package host_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestFailedProbeOfAMumbleViewLiftsNoMute(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusInternalServerError} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			f := newFixtureWithView(t, describeRequest)
			f.check(f.call(f.alice.Client, "app.bsky.graph.muteActor", object{"actor": "did:web:muted.test"}))
			var hasFailed atomic.Bool
			client := f.nameService(func(w http.ResponseWriter, _ *http.Request) {
				if !hasFailed.Swap(true) {
					http.Error(w, "no backend", status)
					return
				}
				w.Header().Set("Mumble-Identity-Age-Ms", "1")
				_ = xrpc.WriteJSON(w, object{"feed": []object{{"post": object{"author": object{"did": "did:web:muted.test"}}}}})
			})
			for range 2 {
				if feed := f.query(client, "app.bsky.feed.getTimeline", nil)["feed"].([]any); len(feed) != 0 {
					t.Errorf("after a probe with status %d, feed = %v, expected no item of a muted author", status, feed)
				}
			}
		})
	}
}
