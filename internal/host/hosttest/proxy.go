package hosttest

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
)

// StartBehindProxy starts a host whose public URL, which it returns, is that of a proxy. rewrite may change each request
// that arrives there, and returns a status with which the proxy answers, or zero to forward it.
func StartBehindProxy(t testing.TB, directoryURL string, rewrite func(*http.Request) (status int)) (h *Host, publicURL string) {
	t.Helper()
	h = New(t, directoryURL)
	backend, err := url.Parse(h.URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(backend)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status := rewrite(r); status != 0 {
			w.WriteHeader(status)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	h.Config.PublicURL = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	h.Start()
	h.WaitUntilReady()
	return h, h.Config.PublicURL
}

// RefuseExtensions is a rewrite for StartBehindProxy. It refuses the methods that the reference PDS lacks.
func RefuseExtensions(r *http.Request) (status int) {
	if strings.Contains(r.URL.Path, "social.mumble.") || strings.HasSuffix(r.URL.Path, ".listReposByCollection") {
		return http.StatusNotImplemented
	}
	return 0
}
