package command

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/checker/independent"
)

type object = map[string]any

// startRewritingView proxies the view, and passes each element of the named array in a response to rewrite.
func startRewritingView(t *testing.T, arrayName string, rewrite func(element object)) (viewURL string) {
	return startViewProxy(t, func(_ *http.Request, body object) {
		elements, _ := body[arrayName].([]any)
		for _, element := range elements {
			rewrite(element.(object))
		}
	})
}

// startViewProxy proxies the view, and passes each response to rewrite.
func startViewProxy(t *testing.T, rewrite func(request *http.Request, body object)) (viewURL string) {
	target, _ := url.Parse(strings.TrimSuffix(os.Getenv("MUMBLE_VIEW"), "/"))
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Header.Del("Accept-Encoding")
			request.Out.Header.Del("Authorization")
		},
		ModifyResponse: func(response *http.Response) error {
			var body object
			if err := xrpc.DecodeResponse(response, &body); err != nil {
				return err
			}
			rewrite(response.Request, body)
			encoded, err := json.Marshal(body)
			response.Body = io.NopCloser(bytes.NewReader(encoded))
			response.Header.Del("Content-Length")
			return err
		},
	})
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestAuditReportsWhatAViewForgesOrHides(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell := userShell{t, t.TempDir()}
	posts := make(map[string]client.Ref)
	for _, name := range []string{"bob", "alice"} {
		shell.expect(0, "Created", "account", "create", name, "--host", host.URL)
		posts[name] = decodeOutput[client.Ref](t, shell.expect(0, "at://", "post", "of "+name, "--json"))
		shell.waitForOutput("of "+name, "timeline")
	}
	app, err := client.Login(t.Context(), host.URL, host.FormatHandle("alice"), shellPassword, client.Options{})
	requireNoError(t, err)
	for _, post := range posts {
		_, err := app.Repost(t.Context(), post)
		requireNoError(t, err)
	}
	shell.waitForOutput("3 feed items", "audit", "alice")
	forgeRepostOf := func(name string) func(object) {
		return func(item object) {
			if post := item["post"].(object); item["reason"] != nil && post["uri"] == posts[name].URI {
				post["record"].(object)["text"] = "forged"
				encoded, _ := json.Marshal(post["record"])
				post["cid"], _ = independent.HashRecord(encoded)
			}
		}
	}
	shell.expect(exitFailure, "with CID", "audit", "alice", "--view", startRewritingView(t, "feed", forgeRepostOf("alice")))
	shell.expect(0, "not verified", "audit", "alice", "--view", startRewritingView(t, "feed", forgeRepostOf("bob")))
	shell.expect(exitFailure, "with the author", "audit", "alice", "--view", startRewritingView(t, "feed", func(item object) {
		item["post"].(object)["author"] = object{"did": "did:web:other.test"}
	}))
	shell.expect(0, "has taken down", "audit", "alice", "--view", startRewritingView(t, "records", func(record object) { record["takendown"] = true }))
	claimCollections := func(collections ...string) (viewURL string) {
		return startViewProxy(t, func(_ *http.Request, body object) {
			body["records"], body["collections"] = []any{}, append([]string{}, collections...)
		})
	}
	shell.expect(exitFailure, "--partial", "audit", "alice", "--view", claimCollections())
	shell.expect(0, "only these collections", "audit", "alice", "--partial", "--view", claimCollections("com.example.item"))
	shell.expect(exitFailure, "the view lacks", "audit", "alice", "--partial", "--view", claimCollections("app.bsky.feed.post"))
}

func TestTraceReportsAPostThatAnUpToDateViewHides(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell := userShell{t, t.TempDir()}
	shell.expect(0, "Created", "account", "create", "alice", "--host", host.URL)
	uri := strings.TrimSpace(shell.expect(0, "at://", "post", "hello"))
	shell.waitForOutput("hello", "timeline")
	shell.expect(0, "up to date", "trace", uri)
	viewURL := startViewProxy(t, func(_ *http.Request, body object) { body["posts"] = []any{} })
	shell.expect(exitFailure, "hides the post", "trace", uri, "--view", viewURL)
}

func TestAuditReadsAViewWithoutItsDefaultLabelers(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell := userShell{t, t.TempDir()}
	shell.expect(0, "Created", "account", "create", "alice", "--host", host.URL)
	shell.expect(0, "at://", "post", "redacted")
	shell.waitForOutput("matches", "audit", "alice")
	viewURL := startViewProxy(t, func(request *http.Request, body object) {
		if request.Header.Values("Atproto-Accept-Labelers") == nil {
			body["feed"] = []any{}
		}
	})
	shell.expect(0, "matches", "audit", "alice", "--view", viewURL)
}

func TestTimelineDoesNotPrintAnOmittedCountAsZero(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell := userShell{t, t.TempDir()}
	shell.expect(0, "Created", "account", "create", "alice", "--host", host.URL)
	shell.expect(0, "at://", "post", "hello")
	shell.waitForOutput("likes 0", "timeline")
	viewURL := startRewritingView(t, "feed", func(item object) { delete(item["post"].(object), "likeCount") })
	shell.expect(0, "counts unavailable", "timeline", "--author", "alice", "--view", viewURL)
}
