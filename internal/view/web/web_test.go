package web

import (
	"html"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

func fetchPath(t *testing.T, config Config, path string) *httptest.ResponseRecorder {
	t.Helper()
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	if err := Register(router, "did:web:view.test", config); err != nil {
		t.Fatal(err)
	}
	response := httptest.NewRecorder()
	router.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestPageEscapesItsConfiguration(t *testing.T) {
	response := fetchPath(t, Config{DirectoryURL: `https://directory.test/"><b>`}, "/")
	match := regexp.MustCompile(`<body data-config="([^"<>]*)">\n`).FindStringSubmatch(response.Body.String())
	const expected = `{"directoryUrl":"https://directory.test/\"\u003e\u003cb\u003e","viewDid":"did:web:view.test",`
	if match == nil || !strings.HasPrefix(html.UnescapeString(match[1]), expected) {
		t.Errorf("page = %s, expected the configuration %s", response.Body, expected)
	}
	if policy := response.Header().Get("Content-Security-Policy"); !strings.Contains(policy, "script-src 'self';") {
		t.Errorf("Content-Security-Policy = %q, expected only scripts from this origin", policy)
	}
}

func TestOnlyTheCurrentVersionIsCached(t *testing.T) {
	script := regexp.MustCompile(`/web/\w+/main\.js`).FindString(fetchPath(t, Config{}, "/").Body.String())
	for _, test := range []struct {
		path         string
		status       int
		cacheControl string
	}{
		{"/", http.StatusOK, "no-cache"},
		{script, http.StatusOK, "public, max-age=31536000, immutable"},
		{"/web/other/main.js", http.StatusOK, "no-store"},
		{script + ".missing", http.StatusNotFound, ""},
		{"/missing", http.StatusNotFound, ""},
	} {
		response := fetchPath(t, Config{}, test.path)
		if cacheControl := response.Header().Get("Cache-Control"); response.Code != test.status || cacheControl != test.cacheControl {
			t.Errorf("GET %s: status %d, Cache-Control %q; expected %d, %q", test.path, response.Code, cacheControl, test.status, test.cacheControl)
		}
	}
}
