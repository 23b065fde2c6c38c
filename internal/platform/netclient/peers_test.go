package netclient_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
)

// peer answers with its name and the request's body, unless it has a handler.
type peer struct {
	*httptest.Server
	handler atomic.Pointer[http.HandlerFunc]
}

func (p *peer) setHandler(handler http.HandlerFunc) { p.handler.Store(&handler) }

// startService starts the members "first", at the service's URL, and "leader", and returns a client that knows them.
func startService(t *testing.T, config netclient.Config) (client *netclient.Client, first, leader *peer) {
	start := func(name string) *peer {
		member := new(peer)
		member.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Connection", "close")
			if handler := member.handler.Load(); handler != nil {
				(*handler)(w, r)
				return
			}
			w.Header().Set(netclient.MembersHeader, first.URL+","+leader.URL)
			w.Header().Set(netclient.LeaderHeader, leader.URL)
			w.Header().Set("Mumble-Service", first.URL+" group")
			if "http://"+r.Host != member.URL {
				w.WriteHeader(http.StatusNotFound)
				return
			}
			body, _ := io.ReadAll(r.Body)
			fmt.Fprintf(w, "%s:%s", name, body)
		}))
		t.Cleanup(member.Close)
		return member
	}
	first, leader = start("first"), start("leader")
	config.AllowPrivateNetwork = true
	client = netclient.New(config)
	t.Cleanup(client.Close)
	expectResponse(t, client, http.MethodGet, first.URL, "first:body")
	expectResponse(t, client, http.MethodGet, first.URL, "leader:body")
	return client, first, leader
}

func expectResponse(t *testing.T, client *netclient.Client, method, url, expected string) {
	t.Helper()
	if body, err := send(t.Context(), client, method, url); body != expected || err != nil {
		t.Fatalf("%s %s = %q, %v; expected %q", method, url, body, err, expected)
	}
}

func TestRequestNamesTheMemberInHost(t *testing.T) {
	client, first, _ := startService(t, netclient.Config{})
	expectResponse(t, client, http.MethodPost, first.URL, "leader:body")
}

// failAsProxy answers with status, as a reverse proxy does for a stopped member.
func failAsProxy(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		io.WriteString(w, "proxy error")
	}
}

func TestProxyErrorIsAFailedMember(t *testing.T) {
	for _, status := range []int{http.StatusBadGateway, http.StatusGatewayTimeout} {
		for method, expected := range map[string]string{http.MethodGet: "first:body", http.MethodPost: "proxy error"} {
			client, first, leader := startService(t, netclient.Config{})
			leader.setHandler(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/healthz" {
					failAsProxy(status)(w, r)
				}
			})
			expectResponse(t, client, method, first.URL, expected)
			expectResponse(t, client, http.MethodPost, first.URL, "first:body")
		}
	}
}

func TestFirstWriteOfAProcessAvoidsAStoppedOrPausedMember(t *testing.T) {
	for _, handler := range []http.HandlerFunc{failAsProxy(http.StatusBadGateway), func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}} {
		config := netclient.Config{AllowPrivateNetwork: true, MembersFile: filepath.Join(t.TempDir(), "members.json")}
		_, first, _ := startService(t, config)
		first.setHandler(handler)
		expectResponse(t, netclient.New(config), http.MethodPost, first.URL, "leader:body")
	}
}

func TestResponseOfAnotherServiceIsDiscarded(t *testing.T) {
	for name, names := range map[string]string{"single node": "", "group": "https://other.test other"} {
		t.Run(name, func(t *testing.T) {
			client, first, leader := startService(t, netclient.Config{})
			leader.setHandler(func(w http.ResponseWriter, _ *http.Request) {
				if names != "" {
					w.Header().Set(netclient.MembersHeader, first.URL+","+leader.URL)
					w.Header().Set("Mumble-Service", names)
				}
				io.WriteString(w, "other")
			})
			expectResponse(t, client, http.MethodGet, first.URL, "first:body")
		})
	}
}

func TestMembersAreForgottenOnceTheServiceNamesNone(t *testing.T) {
	config := netclient.Config{AllowPrivateNetwork: true, MembersFile: filepath.Join(t.TempDir(), "members.json")}
	_, first, _ := startService(t, config)
	first.setHandler(func(http.ResponseWriter, *http.Request) {})
	restarted := netclient.New(config)
	daemontest.WaitUntil(t, "the members are forgotten", func() error {
		_, memberCount := restarted.SelectMember(first.URL)
		if content, err := os.ReadFile(config.MembersFile); memberCount != 1 || string(content) != "{}" {
			return fmt.Errorf("%d members are known, and the file has %q, %v", memberCount, content, err)
		}
		return nil
	})
}

func TestWellKnownDocumentComesFromItsOwnURL(t *testing.T) {
	client, first, _ := startService(t, netclient.Config{})
	expectResponse(t, client, http.MethodGet, first.URL+"/.well-known/did.json", "first:body")
}

func TestMemberTableIsBounded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "members.json")
	client := netclient.New(netclient.Config{MembersFile: path, Resolver: netclient.LoopbackNetwork{}})
	defer client.Close()
	client.ObserveHeaders("https://large.test", http.Header{netclient.MembersHeader: {strings.Repeat("<", 60_000)}})
	if _, err := os.Stat(path); err == nil {
		t.Fatal("an oversized list was stored")
	}
	var versionCount int
	var previous []byte
	for index := range 1000 {
		client.ObserveHeaders("https://changing.test", http.Header{netclient.MembersHeader: {fmt.Sprintf("https://%d.test", index)}})
		if content, _ := os.ReadFile(path); string(content) != string(previous) {
			versionCount, previous = versionCount+1, content
		}
	}
	if client.Close(); versionCount > 100 {
		t.Errorf("1,000 changes wrote the file %d times", versionCount)
	}
	if content, _ := os.ReadFile(path); !strings.Contains(string(content), "https://999.test") {
		t.Errorf("after Close, the file has %q, expected the last list", content)
	}
	for index := range 10_001 {
		client.ObserveHeaders(fmt.Sprintf("https://%d.test", index), http.Header{netclient.MembersHeader: {"https://member.test"}})
	}
	if _, memberCount := client.SelectMember("https://10000.test"); memberCount != 2 {
		t.Error("a full table does not learn a new service")
	}
}

type closeCounter struct {
	io.Reader
	closeCount atomic.Int64
}

func (c *closeCounter) Close() error {
	c.closeCount.Add(1)
	return nil
}

func TestStreamedBodyMovesFromAStoppedMember(t *testing.T) {
	client, first, leader := startService(t, netclient.Config{})
	leader.Close()
	upload := &closeCounter{Reader: strings.NewReader("upload")}
	response, err := client.HTTP().Post(first.URL, "", upload)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); string(body) != "first:upload" {
		t.Errorf("response = %q, expected the whole upload at the first member", body)
	}
	daemontest.WaitUntil(t, "the body is closed once", func() error {
		if count := upload.closeCount.Load(); count != 1 {
			return fmt.Errorf("it was closed %d times", count)
		}
		return nil
	})
}

func TestRedirectNeverChangesTheMethod(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var status int
		if _, err := fmt.Sscanf(r.URL.Path, "/%d", &status); err == nil {
			w.Header().Set("Location", "/target")
			w.WriteHeader(status)
			return
		}
		io.WriteString(w, r.Method)
	}))
	defer server.Close()
	client := netclient.NewUnguarded()
	for status, expected := range map[int]string{301: "", 302: "", 303: "", 307: "POST", 308: "POST"} {
		expectResponse(t, client, http.MethodPost, fmt.Sprint(server.URL, "/", status), expected)
		expectResponse(t, client, http.MethodGet, fmt.Sprint(server.URL, "/", status), "GET")
	}
}

func TestPeerCannotRedirectToAConfiguredService(t *testing.T) {
	configured := httptest.NewServer(http.NotFoundHandler())
	defer configured.Close()
	other := httptest.NewServer(http.RedirectHandler(configured.URL, http.StatusTemporaryRedirect))
	defer other.Close()
	client := netclient.NewUnguarded()
	client.Trust(configured.URL)
	if _, err := send(t.Context(), client, http.MethodPost, other.URL); !errors.Is(err, netclient.ErrForbiddenAddress) {
		t.Errorf("error = %v, expected a refusal", err)
	}
}

func TestUnrequestedUpgradeIsAnError(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: other\r\n\r\n")
		io.Copy(io.Discard, conn)
	}))
	defer server.Close()
	client := netclient.NewUnguarded()
	for _, httpClient := range []*http.Client{client.HTTP(), client.DirectHTTP()} {
		if response, err := httpClient.Get(server.URL); err == nil {
			response.Body.Close()
			t.Errorf("status = %d, expected an error", response.StatusCode)
		}
	}
}

func TestWriteWithARequestIDLeavesAPausedMember(t *testing.T) {
	client, first, leader := startService(t, netclient.Config{})
	leader.setHandler(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	})
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, first.URL, strings.NewReader("body"))
	request.Header.Set(hostapi.RequestIDHeader, "id")
	if _, err := client.HTTP().Do(request); err == nil || netclient.IsDialError(err) || ctx.Err() != nil {
		t.Fatalf("error = %v, expected an unknown outcome before the timeout", err)
	}
	expectResponse(t, client, http.MethodPost, first.URL, "first:body")
}
