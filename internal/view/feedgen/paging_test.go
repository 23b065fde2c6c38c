package feedgen

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

func TestCursorAndRetryAfterOfAGeneratorArePassedOn(t *testing.T) {
	generator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("cursor") {
			w.Header().Set("Retry-After", "7")
			w.WriteHeader(http.StatusTooManyRequests)
		}
		io.WriteString(w, `{"feed":[],"cursor":"next"}`)
	}))
	defer generator.Close()
	client := newTestClient(netclient.Config{AllowPrivateNetwork: true})
	const did = "did:web:generator.test"
	client.urls.Set(did, resolvedURL{generator.URL, time.Now()})
	if page, err := client.FetchSkeleton(t.Context(), did, Request{Limit: 1}); err != nil || page.Cursor != "next" {
		t.Errorf("the empty page has cursor %q and error %v, expected its cursor", page.Cursor, err)
	}
	if _, err := client.FetchSkeleton(t.Context(), did, Request{Limit: 1, Cursor: "next"}); xrpc.ToError(err).RetryAfter != 7*time.Second {
		t.Errorf("error = %#v, expected a Retry-After of 7 s", err)
	}
}
