package xrpc_test

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const bodyLimit = 32

func startServer(t *testing.T) xrpc.Client {
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	router.Procedure("test.echo", func(w http.ResponseWriter, r *http.Request) error {
		var text string
		if err := xrpc.ReadJSON(r, bodyLimit, &text); err != nil {
			return err
		}
		return xrpc.WriteJSON(w, text)
	})
	router.Query("test.limit", func(w http.ResponseWriter, r *http.Request) error {
		limit, err := xrpc.ParseLimit(r.URL.Query(), 50, 100)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, limit)
	})
	router.Query("test.notYet", func(http.ResponseWriter, *http.Request) error {
		return &xrpc.Error{Status: 412, Name: "NotYet", Message: "behind", RetryAfter: 1500 * time.Millisecond, Fields: map[string]any{"rev": nil}}
	})
	router.Query("test.internal", func(http.ResponseWriter, *http.Request) error { return errors.New("secret path") })
	router.HandleFunc("GET /page", func(w http.ResponseWriter, _ *http.Request) error {
		http.Error(w, "<html>down</html>", http.StatusBadGateway)
		return nil
	})
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	return xrpc.Client{HTTP: server.Client(), BaseURL: server.URL}
}

func TestErrorSurvivesTheRoundTrip(t *testing.T) {
	err := startServer(t).Query(t.Context(), "test.notYet", nil, nil)
	expected := &xrpc.Error{Status: 412, Name: "NotYet", Message: "behind", RetryAfter: 2 * time.Second, Fields: map[string]any{"rev": nil}}
	if diff := cmp.Diff(expected, xrpc.ToError(err)); diff != "" {
		t.Fatal(diff)
	}
}

func TestBadRequestsGetNamedErrors(t *testing.T) {
	client := startServer(t)
	quote := func(length int) string { return `"` + strings.Repeat("a", length-2) + `"` }
	post := func(body io.Reader) xrpc.Request { return xrpc.Request{Method: "POST", NSID: "test.echo", Body: body} }
	limit := func(text string) xrpc.Request {
		return xrpc.Request{NSID: "test.limit", Params: url.Values{"limit": {text}}}
	}
	for name, test := range map[string]struct {
		request        xrpc.Request
		expectedStatus int
	}{
		"body at the limit":            {post(strings.NewReader(quote(bodyLimit))), 200},
		"body above the limit":         {post(strings.NewReader(quote(bodyLimit + 1))), 413},
		"chunked body above the limit": {post(io.MultiReader(strings.NewReader(quote(bodyLimit + 1)))), 413},
		"malformed JSON":               {post(strings.NewReader("{")), 400},
		"GET of a procedure":           {xrpc.Request{NSID: "test.echo"}, 405},
		"unknown method":               {xrpc.Request{NSID: "test.unknown"}, 501},
		"maximum limit":                {limit("100"), 200},
		"limit above the maximum":      {limit("101"), 400},
		"zero limit":                   {limit("0"), 400},
		"internal error":               {xrpc.Request{NSID: "test.internal"}, 500},
	} {
		status := 200
		if response, err := client.Send(t.Context(), test.request); err == nil {
			xrpc.DiscardBody(response)
		} else if status = xrpc.ToError(err).Status; strings.Contains(err.Error(), "secret path") {
			t.Errorf("%s: the response contains the internal error: %v", name, err)
		}
		if status != test.expectedStatus {
			t.Errorf("%s: status = %d, expected %d", name, status, test.expectedStatus)
		}
	}
}

func TestReadErrorAcceptsAPageThatIsNotJSON(t *testing.T) {
	client := startServer(t)
	response, err := client.HTTP.Get(client.BaseURL + "/page")
	if err != nil {
		t.Fatal(err)
	}
	if actual := xrpc.ReadError(response); actual.Name != "BadGateway" || !strings.Contains(actual.Message, "down") {
		t.Fatalf("ReadError = %v, expected BadGateway with the page's text", actual)
	}
}

func TestPreflightAllowsTheRequestedHeaders(t *testing.T) {
	request := httptest.NewRequest(http.MethodOptions, "/xrpc/test.echo", nil)
	request.Header.Set("Origin", "https://app.example")
	request.Header.Set("Access-Control-Request-Headers", "authorization,mumble-min-rev")
	response := httptest.NewRecorder()
	xrpc.NewRouter(slog.New(slog.DiscardHandler)).ServeHTTP(response, request)
	if header := response.Header(); header.Get("Access-Control-Allow-Origin") != "*" || header.Get("Access-Control-Allow-Headers") != "authorization,mumble-min-rev" {
		t.Fatalf("preflight headers = %v", header)
	}
}
