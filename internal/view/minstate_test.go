package view

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/viewstate"
)

var wildcardPattern = regexp.MustCompile(`\{[^}]*\}`)

// It enumerates the routes, so a new one is covered too.
func TestEveryRouteChecksTheMinimumRevision(t *testing.T) {
	v := startTestView(t, newItemApp(10))
	v.CreateAccounts(1)
	futureRev, procedures := ids.NewTID(time.Now().Add(time.Minute), 0), v.Node.Router.ListPostRoutes()
	for _, route := range v.Node.Router.ListRoutes() {
		method, path := http.MethodGet, xrpc.PathPrefix+route
		if slices.Contains(procedures, route) {
			method = http.MethodPost
		} else if prefix, pattern, isPattern := strings.Cut(route, "/"); isPattern {
			path = "/" + wildcardPattern.ReplaceAllString(pattern, "x")
			if prefix != "" {
				method = strings.TrimSpace(prefix)
			}
		}
		request := httptest.NewRequestWithContext(t.Context(), method, v.URL+path, nil)
		request.RequestURI = ""
		request.Header.Set("Mumble-Min-Rev", string(v.Accounts[0].DID)+"="+futureRev.String())
		request.Header.Set("Mumble-Min-Rev-Timeout-Ms", "0")
		response, err := v.Client().HTTP.Do(request)
		if err != nil {
			t.Fatalf("%s: %v", route, err)
		}
		if response.Body.Close(); response.StatusCode != http.StatusPreconditionFailed {
			t.Errorf("%s returned status %d, expected 412", route, response.StatusCode)
		}
	}
}

// exporterStub records when it takes its snapshot.
type exporterStub struct{ events *[]string }

func (e exporterStub) GetHeads(context.Context, []ids.DID) ([]hostapi.SignedHead, error) {
	*e.events = append(*e.events, "snapshot")
	return nil, nil
}

func (e exporterStub) WriteExport(_ context.Context, _ ids.DID, output io.Writer) error {
	*e.events = append(*e.events, "snapshot")
	_, err := io.WriteString(output, "export")
	return err
}

func TestExportIsNotRevealedBeforeTheCacheHasItsState(t *testing.T) {
	var events []string
	exporter := monotonicExporter{exporterStub{&events}, func(context.Context, ids.DID) error {
		events = append(events, "catch-up")
		return viewstate.ErrUnavailable
	}}
	var output strings.Builder
	_, headsError := exporter.GetHeads(t.Context(), []ids.DID{"did:web:alice.test"})
	exportError := exporter.WriteExport(t.Context(), "did:web:alice.test", &output)
	if expected := []string{"snapshot", "catch-up", "snapshot", "catch-up"}; headsError == nil || exportError == nil || output.Len() > 0 || !slices.Equal(events, expected) {
		t.Errorf("events=%v output=%q, errors %v and %v; expected %v, no output and two errors", events, output.String(), headsError, exportError, expected)
	}
}
