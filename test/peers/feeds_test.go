//go:build linux

package peers

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
)

// checkFeedsThroughHost reads the user's newest post from a feed of the view, and from a generator that requires a token.
func (n *network) checkFeedsThroughHost(hostURL string, user *client.Client, postURI string) {
	generator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		did := netclient.WebDID("http://" + r.Host)
		if r.URL.Path == "/.well-known/did.json" {
			fmt.Fprintf(w, `{"id":%q,"service":[{"id":"#bsky_fg","type":"BskyFeedGenerator","serviceEndpoint":"http://%s"}]}`, did, r.Host)
			return
		}
		token, err := servicetoken.Parse(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		if err == nil {
			err = token.Check(time.Now(), "app.bsky.feed.getFeedSkeleton", did)
		}
		if err != nil {
			xrpc.WriteError(w, err)
			return
		}
		fmt.Fprintf(w, `{"feed":[{"post":%q}]}`, postURI)
	}))
	defer generator.Close()
	record, err := user.CreateRecord(n.t.Context(), "app.bsky.feed.generator", map[string]any{
		"$type": "app.bsky.feed.generator", "did": netclient.WebDID(generator.URL), "displayName": "Feed", "createdAt": time.Now().UTC().Format(time.RFC3339),
	})
	requireNoError(n.t, err)
	host := xrpc.Client{HTTP: http.DefaultClient, BaseURL: hostURL, Token: user.Session().AccessToken}
	for _, feed := range []string{record.URI, "at://" + n.view.DID + "/app.bsky.feed.generator/following"} {
		daemontest.WaitUntil(n.t, feed, func() error {
			var page struct {
				Feed []struct{ Post struct{ URI string } }
			}
			err := host.Query(n.t.Context(), "app.bsky.feed.getFeed", url.Values{"feed": {feed}}, &page)
			if err == nil && (len(page.Feed) == 0 || page.Feed[0].Post.URI != postURI) {
				return fmt.Errorf("the feed is %v, expected the newest post %s", page.Feed, postURI)
			}
			return err
		})
	}
}
