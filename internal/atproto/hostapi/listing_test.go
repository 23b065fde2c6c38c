package hostapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestResponseWithoutAListIsNotAnEmptyHost(t *testing.T) {
	for body, isValid := range map[string]bool{
		`{"repos":[]}`: true, `{"repos":null}`: true, `{"repos":[{"did":"did:web:a.test"}]}`: true,
		`{}`: false, `null`: false, `{"error":"Overloaded"}`: false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) }))
		_, err := Client{XRPC: xrpc.Client{HTTP: server.Client(), BaseURL: server.URL}}.ListRepos(t.Context(), "", 0)
		if server.Close(); (err == nil) != isValid {
			t.Errorf("%s: error = %v, expected valid=%t", body, err, isValid)
		}
	}
}
