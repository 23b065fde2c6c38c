package daemon

import (
	"log/slog"
	"net/http"
	"net/netip"
	"testing"

	"mumble.social/mumble/internal/platform/ratelimit"
)

func TestOnlyAProxyNamesTheClient(t *testing.T) {
	const named = "198.51.100.1"
	for _, test := range []struct{ trustedProxy, peer, expected string }{
		{"", "10.0.0.7", "10.0.0.7"},
		{"", "127.0.0.1", named},
		{"10.0.0.7", "10.0.0.7", named},
		{"", "192.0.2.1", "192.0.2.1"},
		{"10.0.1.0/24", "10.0.0.7", "10.0.0.7"},
		{" 10.0.1.9/24", "10.0.1.7", named},
		{"127.0.0.1", "10.0.0.7", "10.0.0.7"},
	} {
		var prefixes []netip.Prefix
		if test.trustedProxy != "" {
			prefix, err := ParseTrustedProxy(test.trustedProxy)
			if err != nil {
				t.Fatal(err)
			}
			prefixes = append(prefixes, prefix)
		}
		var actual string
		handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { actual = ratelimit.GetClientKey(r) })
		request := &http.Request{RemoteAddr: test.peer + ":1", Header: http.Header{"X-Forwarded-For": {named}}}
		if newProxyFilter(handler, prefixes, slog.New(slog.DiscardHandler)).ServeHTTP(nil, request); actual != test.expected {
			t.Errorf("%+v: key = %s", test, actual)
		}
	}
}

func TestInvalidTrustedProxyIsRefused(t *testing.T) {
	for _, text := range []string{"", "proxy.test", "10.0.0.1:80", "10.0.0.0/33", "192.0.2.1", "0.0.0.0/0"} {
		if prefix, err := ParseTrustedProxy(text); err == nil {
			t.Errorf("ParseTrustedProxy(%q) = %v, expected an error", text, prefix)
		}
	}
}
