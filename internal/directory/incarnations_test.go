package directory_test

import (
	"net/http"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestOnlyAHostsKeyRaisesItsIncarnation(t *testing.T) {
	server, hostKey := identitytest.Start(t), signing.GenerateK256()
	client := xrpc.Client{HTTP: server.PLC.HTTP, BaseURL: server.URL}
	sign := func(signedURL string, number ids.TID, key signing.PrivateKey) hostapi.HostIncarnation {
		incarnation, err := hostapi.SignIncarnation(signedURL, number, key)
		if err != nil {
			t.Fatal(err)
		}
		return hostapi.HostIncarnation{HostURL: hostURL, Incarnation: incarnation}
	}
	altered := sign(hostURL, 6, hostKey)
	altered.Number = 9
	for _, test := range []struct {
		name      string
		input     any
		isRefused bool
	}{
		{"first", sign(hostURL, 5, hostKey), false},
		{"lower number", sign(hostURL, 4, hostKey), false},
		{"another key", sign(hostURL, 9, signing.GenerateK256()), false},
		{"another host's signature", sign("https://other.test", 9, hostKey), true},
		{"altered number", altered, true},
		{"no fields", struct{}{}, true},
	} {
		err := client.Procedure(t.Context(), hostapi.MethodPutIncarnation, test.input, nil)
		if (err != nil) != test.isRefused || err != nil && xrpc.ToError(err).Status != http.StatusBadRequest {
			t.Errorf("%s: error = %v, expected a refusal with 400: %t", test.name, err, test.isRefused)
		}
		var stored hostapi.Incarnation
		err = client.Query(t.Context(), hostapi.MethodGetIncarnation, url.Values{"host": {hostURL}, "key": {hostKey.Public().DIDKey()}}, &stored)
		if err != nil || stored.Number != 5 || !stored.IsSignedBy(hostKey.Public(), hostURL) {
			t.Errorf("%s: stored incarnation = %+v, error %v, expected number 5", test.name, stored, err)
		}
	}
}
