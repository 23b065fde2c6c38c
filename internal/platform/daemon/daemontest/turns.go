package daemontest

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/scrape"
)

// AnonymousRequest is one request that every public route of a role accepts, as far as that is possible.
type AnonymousRequest struct {
	Params url.Values
	Body   any
	// PathValues replaces the wildcards of a pattern.
	PathValues *strings.Replacer
}

// commonUnscheduledRoutes are those of every node and every group. Each costs a constant, or is for members only.
var commonUnscheduledRoutes = []string{"GET /healthz", "_health", "GET /readyz", "GET /metrics"}

// CheckRoutesTakeTurns sends request to every route. One that does not require credentials must take a turn of the scheduler,
// unless it is among unscheduledRoutes. So a new route fails the test until it is scheduled, or known to cost little.
func (i *Instance[S]) CheckRoutesTakeTurns(t *testing.T, request AnonymousRequest, unscheduledRoutes ...string) {
	t.Helper()
	countTurns := func() float64 {
		metrics, err := scrape.Fetch(t.Context(), i.Client().HTTP, i.URL)
		if err != nil {
			t.Fatal(err)
		}
		return metrics.Sum("scheduler_turns_total")
	}
	routes, postRoutes := i.Node.Router.ListRoutes(), i.Node.Router.ListPostRoutes()
	for _, route := range unscheduledRoutes {
		if !slices.Contains(routes, route) {
			t.Errorf("the node has no route %q", route)
		}
	}
	for _, route := range slices.Sorted(slices.Values(routes)) {
		if slices.Contains(unscheduledRoutes, route) || slices.Contains(commonUnscheduledRoutes, route) {
			continue
		}
		method, path, isPattern := strings.Cut(route, " ")
		if !isPattern {
			if method, path = http.MethodGet, route; slices.Contains(postRoutes, route) {
				method = http.MethodPost
			}
			if !strings.HasPrefix(route, "/") {
				path = xrpc.PathPrefix + route
			}
		}
		if request.PathValues != nil {
			path = request.PathValues.Replace(path)
		}
		turnCount := countTurns()
		if status := i.sendAnonymously(t, method, path, request); status != http.StatusUnauthorized && countTurns() == turnCount {
			t.Errorf("%q answers an anonymous client with status %d, and takes no turn", route, status)
		}
	}
}

func (i *Instance[S]) sendAnonymously(t *testing.T, method, path string, request AnonymousRequest) (status int) {
	var body []byte
	if method == http.MethodPost {
		body, _ = json.Marshal(request.Body) // A handler refuses an empty body.
	}
	sent, err := http.NewRequestWithContext(t.Context(), method, i.URL+path+"?"+request.Params.Encode(), bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	sent.Header.Set("Content-Type", "application/json")
	response, err := i.Client().HTTP.Do(sent)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		t.Fatal(err)
	}
	return response.StatusCode
}
