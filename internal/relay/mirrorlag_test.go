package relay_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
)

func TestMirrorReportsHowFarItIsBehindItsRelay(t *testing.T) {
	checkMirrorStaleness(t, func(r *http.Request) bool { return r.URL.Query().Has("cursor") })
}

func TestMirrorWhoseProbesFailReportsStaleness(t *testing.T) {
	checkMirrorStaleness(t, func(r *http.Request) bool { return !r.URL.Query().Has("cursor") })
}

// checkMirrorStaleness expects staleness only while a proxy drops the requests for which isDropped is true.
func checkMirrorStaleness(t *testing.T, isDropped func(*http.Request) bool) {
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	relayURL, err := url.Parse(n.relay.URL)
	if err != nil {
		t.Fatal(err)
	}
	var deliversEvents atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if deliversEvents.Load() || !isDropped(r) {
			httputil.NewSingleHostReverseProxy(relayURL).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	mirror := daemontest.New(t, "mirror", func(node *daemon.Node) (*relay.Mirror, error) {
		return relay.OpenMirror(node, relay.MirrorConfig{RelayURL: proxy.URL})
	})
	mirror.Start()
	pattern := regexp.MustCompile(`sync_staleness_seconds{cause="backlog"} (\S+)`)
	for _, expectsLag := range []bool{true, false} {
		deliversEvents.Store(!expectsLag)
		daemontest.WaitUntil(t, fmt.Sprint("staleness above 0.5 s is ", expectsLag), func() error {
			response := httptest.NewRecorder()
			promhttp.HandlerFor(mirror.Node.Metrics, promhttp.HandlerOpts{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
			match := pattern.FindStringSubmatch(response.Body.String())
			if match == nil {
				t.Fatalf("the mirror exports no sync_staleness_seconds: %d %.300s", response.Code, response.Body)
			}
			if seconds, _ := strconv.ParseFloat(match[1], 64); (seconds > 0.5) != expectsLag {
				return fmt.Errorf("staleness = %v s", seconds)
			}
			return nil
		})
	}
}

func TestMirrorWithoutItsRelayReportsStaleness(t *testing.T) {
	checkMirrorStaleness(t, func(*http.Request) bool { return true })
}
