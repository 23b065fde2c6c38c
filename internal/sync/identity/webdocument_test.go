package identity

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/store"
)

func TestWebDocumentWithEntriesOfOtherProtocols(t *testing.T) {
	key := signing.GenerateK256().Public()
	var did ids.DID
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"id": %q, "alsoKnownAs": [7, "at://not_a_handle", "at://alice.test"],
			"verificationMethod": ["#other", {"id": "#atproto", "type": "Multikey", "controller": %[1]q, "publicKeyMultibase": %q}],
			"service": [{"id": "#domains", "type": ["LinkedDomains"], "serviceEndpoint": {"origins": []}},
				{"id": "#atproto_pds", "type": "AtprotoPersonalDataServer", "serviceEndpoint": "https://host.test"}]}`, did, key.Multibase())
	}))
	defer server.Close()
	did = ids.DID(netclient.WebDID(strings.Replace(server.URL, "127.0.0.1", "localhost", 1)))
	resolved, err := NewResolver(netclient.NewUnguarded(), "").Resolve(t.Context(), did)
	if err != nil || resolved.SigningKey != key || resolved.Host != "https://host.test" || resolved.Handle != "alice.test" {
		t.Errorf("Resolve() = %+v, %v", resolved, err)
	}
}

func TestWebIdentitiesTakeNoPermanentHostID(t *testing.T) {
	options := store.Options{FS: vfs.NewMem(), Dir: "/mirror", Logger: slog.New(slog.DiscardHandler)}
	d, err := openDatabase(options, ids.AllSlots, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	earlier := record{history: history{Identity: Identity{DID: "did:web:earlier.test", Epoch: cid.SumCBOR(nil), Host: "https://earlier.test", KeyReused: true, Rotated: true}}}
	batch := d.pebble.NewBatch()
	d.hosts.addAccounts("https://"+strings.Repeat("a", 60_000), 1)
	d.hosts.addAccounts(earlier.Host, 1)
	err = errors.Join(batch.Set([]byte("w"+earlier.DID), earlier.encode(d.hosts), nil), d.hosts.saveChanges(batch), batch.Commit(pebble.Sync))
	for index := range 100 {
		moved := Identity{DID: "did:web:moving.test", Epoch: cid.SumCBOR(nil), Host: fmt.Sprintf("https://%d.test", index)}
		err = errors.Join(err, (&Replica{database: d, slots: ids.AllSlots}).StoreWebIdentity(moved))
	}
	if err := errors.Join(err, d.close()); err != nil {
		t.Fatal(err)
	}
	if d, err = openDatabase(options, ids.AllSlots, 1<<20); err != nil {
		t.Fatal(err)
	}
	defer d.close()
	if stored, _, err := d.getIdentity(earlier.DID); err != nil || stored != earlier.Identity {
		t.Errorf("the identity of an earlier release is %+v, error = %v", stored, err)
	}
	expected := map[string]int64{earlier.Host: 1, "https://99.test": 1}
	if counts, urls := d.hosts.countAccounts(), *d.hosts.urls.Load(); !maps.Equal(counts, expected) || len(strings.Join(urls, "")) > len(earlier.Host) {
		t.Errorf("%d hosts have accounts and %d have IDs, expected the accounts %v and no long URL", len(counts), len(urls), expected)
	}
}

func TestWebDocumentIsRevalidatedByACache(t *testing.T) {
	key := signing.GenerateK256().Public()
	var did ids.DID
	cache := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hostURL := "https://former.test"
		if r.Header.Get("Cache-Control") == "no-cache" {
			hostURL = "https://current.test"
		}
		fmt.Fprintf(w, `{"id": %q, "verificationMethod": [{"id": "#atproto", "type": "Multikey", "controller": %[1]q, "publicKeyMultibase": %q}],
			"service": [{"id": "#atproto_pds", "type": "AtprotoPersonalDataServer", "serviceEndpoint": %q}]}`, did, key.Multibase(), hostURL)
	}))
	defer cache.Close()
	did = ids.DID(netclient.WebDID(strings.Replace(cache.URL, "127.0.0.1", "localhost", 1)))
	if resolved, err := NewResolver(netclient.NewUnguarded(), "").Resolve(t.Context(), did); err != nil || resolved.Host != "https://current.test" {
		t.Errorf("Resolve() = %+v, %v, expected the current host", resolved, err)
	}
}

func TestWebDocumentBypassesACacheThatIgnoresNoCache(t *testing.T) {
	key := signing.GenerateK256().Public()
	for _, test := range []struct {
		age, queryResponse, expectedHost string
		expectedRequestCount             int32
	}{
		{"30", "document", "https://current.test", 2}, {"30", "404", "https://cached.test", 2}, {"30", "page", "https://cached.test", 2},
		{"", "document", "https://cached.test", 1},
	} {
		var did ids.DID
		var requestCount atomic.Int32
		cache := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			requestCount.Add(1)
			hostURL := "https://current.test"
			switch {
			case r.URL.RawQuery == "":
				hostURL = "https://cached.test"
				w.Header().Set("Age", test.age)
			case test.queryResponse == "404":
				w.WriteHeader(http.StatusNotFound)
			case test.queryResponse == "page":
				fmt.Fprint(w, "<html>")
			}
			fmt.Fprintf(w, `{"id": %q, "verificationMethod": [{"id": "#atproto", "type": "Multikey", "controller": %[1]q, "publicKeyMultibase": %q}],
				"service": [{"id": "#atproto_pds", "type": "AtprotoPersonalDataServer", "serviceEndpoint": %q}]}`, did, key.Multibase(), hostURL)
		}))
		did = ids.DID(netclient.WebDID(strings.Replace(cache.URL, "127.0.0.1", "localhost", 1)))
		resolved, err := NewResolver(netclient.NewUnguarded(), "").Resolve(t.Context(), did)
		if cache.Close(); err != nil || resolved.Host != test.expectedHost || requestCount.Load() != test.expectedRequestCount {
			t.Errorf("%+v: host = %q after %d requests, error = %v", test, resolved.Host, requestCount.Load(), err)
		}
	}
}

// cachedWebServer has one response for the document's URL, and one for any query. A body is a host's URL, or "" for an HTML page.
type cachedWebServer struct {
	did          ids.DID
	plain, query atomic.Pointer[cannedResponse]
	encoded      atomic.Pointer[cannedResponse] // For a percent-encoded form of the path. If nil, the cache normalizes paths.
}

type cannedResponse struct {
	statusCode int // 0 closes the connection.
	hostURL    string
	header     string // "Name: value", or "".
}

func startCachedWebServer(t *testing.T) *cachedWebServer {
	web, key := new(cachedWebServer), signing.GenerateK256().Public()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response := web.plain.Load()
		if r.URL.RawQuery != "" {
			response = web.query.Load()
		} else if encoded := web.encoded.Load(); encoded != nil && r.URL.Path == "/.well-known/did.json" && r.URL.RawPath != "" {
			response = encoded
		}
		if response.statusCode == 0 {
			panic(http.ErrAbortHandler)
		}
		if name, value, found := strings.Cut(response.header, ": "); found {
			w.Header().Set(name, value)
		}
		if w.WriteHeader(response.statusCode); response.hostURL == "" {
			fmt.Fprint(w, "<html>")
			return
		}
		fmt.Fprintf(w, `{"id": %q, "verificationMethod": [{"id": "#atproto", "type": "Multikey", "controller": %[1]q, "publicKeyMultibase": %q}],
			"service": [{"id": "#atproto_pds", "type": "AtprotoPersonalDataServer", "serviceEndpoint": %q}]}`, web.did, key.Multibase(), response.hostURL)
	}))
	web.did = ids.DID(netclient.WebDID(strings.Replace("http://"+server.Listener.Addr().String(), "127.0.0.1", "localhost", 1)))
	server.Start()
	t.Cleanup(server.Close)
	return web
}

func TestCachedWebResponseCountsOnlyIfTheServerRefusesQueries(t *testing.T) {
	const former, current, unavailable, absent = "https://former.test", "https://current.test", "unavailable", "absent"
	hit, document := cannedResponse{200, former, "Age: 30"}, cannedResponse{200, current, ""}
	web := startCachedWebServer(t)
	resolve := func(resolver *Resolver, plain, query cannedResponse) string {
		web.plain.Store(&plain)
		web.query.Store(&query)
		switch resolved, err := resolver.Resolve(t.Context(), web.did); {
		case errors.Is(err, ErrNotFound):
			return absent
		case err != nil:
			return unavailable
		default:
			return resolved.Host
		}
	}
	for _, test := range []struct {
		plain, query cannedResponse
		// The second result is that of a resolver to which a query has returned the document before.
		expected, expectedAfterBypass string
	}{
		{hit, cannedResponse{statusCode: 502}, unavailable, unavailable},
		{hit, cannedResponse{statusCode: 429}, unavailable, unavailable},
		{hit, cannedResponse{statusCode: 0}, unavailable, unavailable},
		{cannedResponse{200, former, "X-Cache: MISS, HIT"}, cannedResponse{statusCode: 503}, unavailable, unavailable},
		{hit, cannedResponse{statusCode: 404}, former, unavailable},
		{hit, cannedResponse{statusCode: 403}, former, unavailable},
		{hit, cannedResponse{statusCode: 200}, former, unavailable},
		{cannedResponse{200, former, "X-Proxy-Cache: HIT"}, document, current, current},
		{cannedResponse{200, current, "Cf-Cache-Status: DYNAMIC"}, cannedResponse{statusCode: 500}, current, current},
		{cannedResponse{200, current, "Age: 0"}, cannedResponse{statusCode: 404}, current, current},
		{cannedResponse{200, current, "Cache-Control: no-store"}, cannedResponse{200, former, ""}, current, current},
		{cannedResponse{404, "", "Age: 30"}, document, current, current},
		{cannedResponse{410, "", "Age: 0"}, document, current, current},
		{cannedResponse{502, "", "Age: 3"}, document, current, current},
		{cannedResponse{200, "", "Age: 30"}, document, current, current},
		{cannedResponse{404, "", "Age: 30"}, cannedResponse{statusCode: 502}, unavailable, unavailable},
		{cannedResponse{404, "", "Age: 30"}, cannedResponse{statusCode: 404}, absent, absent},
	} {
		resolver := NewResolver(netclient.NewUnguarded(), "")
		actual := resolve(resolver, test.plain, test.query)
		resolve(resolver, hit, document)
		if actualAfterBypass := resolve(resolver, test.plain, test.query); actual != test.expected || actualAfterBypass != test.expectedAfterBypass {
			t.Errorf("%+v: got %s, and %s after a bypass", test, actual, actualAfterBypass)
		}
	}

	resolver, refusal := NewResolver(netclient.NewUnguarded(), ""), cannedResponse{statusCode: 403}
	resolve(resolver, hit, document)
	resolve(resolver, cannedResponse{200, former, "Age: 0"}, refusal)
	if actual := resolve(resolver, hit, refusal); actual != former {
		t.Errorf("after the server has begun to refuse queries: got %s, expected %s", actual, former)
	}
}

func TestCachedAbsenceHasItsAge(t *testing.T) {
	web := startCachedWebServer(t)
	web.plain.Store(&cannedResponse{404, "", "Age: 3600"})
	web.query.Store(web.plain.Load())
	_, err := NewResolver(netclient.NewUnguarded(), "").Resolve(t.Context(), web.did)
	if cached, ok := errors.AsType[*CachedAbsenceError](err); !ok || !errors.Is(err, ErrNotFound) || time.Since(cached.StoredAt) < time.Hour {
		t.Errorf("error = %#v, expected a CachedAbsenceError that is an hour old", err)
	}
}

func TestServerThatFailsEveryQueryIsAskedAtAnEquivalentPath(t *testing.T) {
	const former, current = "https://former.test", "https://current.test"
	hit, miss := cannedResponse{200, former, "X-Cache: HIT"}, cannedResponse{200, current, "X-Cache: MISS"}
	web := startCachedWebServer(t)
	web.plain.Store(&hit)
	for _, test := range []struct {
		queryStatusCode int
		encoded         cannedResponse
		expectedHost    string // "" for an error that is not ErrNotFound.
	}{
		{502, miss, current}, {0, miss, current},
		{502, hit, ""}, {502, cannedResponse{200, former, ""}, ""}, {502, cannedResponse{404, "", "X-Cache: MISS"}, ""}, {429, miss, ""},
	} {
		web.query.Store(&cannedResponse{statusCode: test.queryStatusCode})
		web.encoded.Store(&test.encoded)
		resolved, err := NewResolver(netclient.NewUnguarded(), "").Resolve(t.Context(), web.did)
		if resolved.Host != test.expectedHost || errors.Is(err, ErrNotFound) {
			t.Errorf("%+v: host = %q, error = %v", test, resolved.Host, err)
		}
	}
}
