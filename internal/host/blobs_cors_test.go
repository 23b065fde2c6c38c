package host_test

import (
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// A browser caches the response to an <img> element, which has no Origin header, and later gives it to a script.
func TestCacheableBlobAllowsAnyOrigin(t *testing.T) {
	f := newFixture(t)
	params := f.referenceBlob(f.alice, "key", "text/plain", []byte("content"))
	response, err := f.host.API.XRPC.Send(t.Context(), xrpc.Request{NSID: "com.atproto.sync.getBlob", Params: params})
	f.check(err)
	defer response.Body.Close()
	if origin := response.Header.Get("Access-Control-Allow-Origin"); origin != "*" {
		t.Errorf("Access-Control-Allow-Origin = %q, expected *", origin)
	}
}
