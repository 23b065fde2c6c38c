package identitysync

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

func TestAbsenceOfAWebDocumentIsLookedUpAgainBeforeItIsUsed(t *testing.T) {
	const hostURL = "https://host.test"
	var hasDocument atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !hasDocument.Load() {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		_ = json.NewEncoder(w).Encode(map[string]any{
			"id":      netclient.WebDID("http://" + r.Host),
			"service": []map[string]any{{"id": "#atproto_pds", "type": "AtprotoPersonalDataServer", "serviceEndpoint": hostURL}},
		})
	}))
	defer server.Close()
	did := ids.DID(netclient.WebDID(strings.Replace(server.URL, "127.0.0.1", "localhost", 1)))
	network := netclient.New(netclient.Config{AllowPrivateNetwork: true})
	defer network.Close()
	resolver := identity.NewResolver(network, server.URL)

	var accounts UnknownAccounts
	accounts.findHost(resolver, did)
	accounts.Wait()
	lookup := accounts.current[did]
	if lookup.hostURL != "" || !lookup.hasResult() {
		t.Fatalf("lookup = %+v, expected an absent document", lookup)
	}
	hasDocument.Store(true)
	lookup.startedAt = lookup.startedAt.Add(-lookupRetryDelay - time.Second)
	lookup.resolvedAt = lookup.startedAt
	accounts.findHost(resolver, did)
	if accounts.Wait(); lookup.hostURL != hostURL {
		t.Errorf("hostURL = %q after %s, expected %q", lookup.hostURL, lookupRetryDelay, hostURL)
	}
}
