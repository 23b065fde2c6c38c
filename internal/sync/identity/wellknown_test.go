package identity_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

// fixedBodyTransport answers every request with status 200 and its own value, without a connection.
type fixedBodyTransport string

func (body fixedBodyTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}

func TestHandleResolvesToTheFirstLineOfItsWellKnownDocument(t *testing.T) {
	const did = string(aliceDID)
	for _, body := range []string{did, " " + did + "\r\n", "\ufeff" + did, did + "\n" + string(bobDID)} {
		network := netclient.New(netclient.Config{Resolver: fakeDNS{}})
		network.HTTP().Transport = fixedBodyTransport(body)
		actual, err := identity.NewResolver(network, "https://directory.example").ResolveHandle(t.Context(), "alice.example.com", "")
		if actual != aliceDID {
			t.Errorf("body %q: DID = %q, error = %v; expected %s", body, actual, err, aliceDID)
		}
	}
}
