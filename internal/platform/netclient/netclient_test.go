package netclient_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/netclient"
)

func TestNormalizeURL(t *testing.T) {
	for input, expected := range map[string]string{
		" HTTPS://Host.Example:443/ ": "https://host.example",
		"host.example":                "https://host.example",
		"wss://host.example:8443":     "https://host.example:8443",
		"localhost:4100":              "http://localhost:4100",
		"[::1]:4100":                  "http://[::1]:4100",
		"http://localhost:8080/":      "http://localhost:8080",
		"":                            "",
		"ftp://host.example":          "",
		"https://host.example/xrpc":   "",
		"https://user@host.example":   "",
	} {
		if actual, err := netclient.NormalizeURL(input); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("NormalizeURL(%q) = %q, %v; expected %q", input, actual, err, expected)
		}
	}
}

// fakeNetwork resolves every name to fixed addresses, and records dials without opening a socket.
type fakeNetwork struct {
	netclient.LoopbackNetwork
	addresses []netip.Addr
	dialed    []string
}

var errNotDialed = errors.New("the fake network opens no socket")

func (n *fakeNetwork) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return n.addresses, nil
}

func (n *fakeNetwork) Dial(_ context.Context, _, address string) (net.Conn, error) {
	n.dialed = append(n.dialed, address)
	return nil, errNotDialed
}

func TestGuardDialsOnlyPublicAddresses(t *testing.T) {
	network := &fakeNetwork{}
	for _, text := range strings.Fields(`127.0.0.1 0.0.0.0 10.1.2.3 172.16.0.1 192.168.1.1 169.254.1.1 100.64.0.1 198.18.0.1 224.0.0.1
		255.255.255.255 :: ::1 fe80::1 fd00::1 ::ffff:10.0.0.1 64:ff9b::a00:1 2002:a00:1:: 2001::1`) {
		network.addresses = append(network.addresses, netip.MustParseAddr(text))
	}
	client := netclient.New(netclient.Config{Resolver: network, Dial: network.Dial})
	for _, url := range []string{"https://private.example", "http://private.example"} {
		if _, err := client.HTTP().Get(url); !errors.Is(err, netclient.ErrForbiddenAddress) || len(network.dialed) > 0 {
			t.Fatalf("GET %s: error = %v, dialed %v; expected a refusal and no dial", url, err, network.dialed)
		}
	}
	network.addresses = append(network.addresses, netip.MustParseAddr("11.0.0.1"))
	if _, err := client.HTTP().Get("http://public.example"); !errors.Is(err, netclient.ErrForbiddenAddress) {
		t.Fatalf("GET without TLS: error = %v, expected a refusal", err)
	}
	if _, err := client.HTTP().Get("https://public.example"); !errors.Is(err, errNotDialed) || !slices.Equal(network.dialed, []string{"11.0.0.1:443"}) {
		t.Fatalf("error = %v, dialed %v; expected one dial of the public address", err, network.dialed)
	}
}

func TestGuardAppliesToRedirectsAndMembersOfATrustedService(t *testing.T) {
	var privateRequestCount atomic.Int64
	private := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { privateRequestCount.Add(1) }))
	defer private.Close()
	trusted := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(netclient.MembersHeader, private.URL)
		w.Header().Set(netclient.LeaderHeader, private.URL)
		if r.URL.Path == "/redirect" {
			http.Redirect(w, r, private.URL, http.StatusFound)
		}
	}))
	defer trusted.Close()
	client := netclient.New(netclient.Config{})
	client.Trust(trusted.URL)
	if _, err := client.HTTP().Get(trusted.URL + "/redirect"); !errors.Is(err, netclient.ErrForbiddenAddress) {
		t.Errorf("redirect: error = %v, expected a refusal", err)
	}
	if _, err := send(t.Context(), client, "GET", trusted.URL); err != nil || privateRequestCount.Load() != 0 {
		t.Errorf("error = %v, private server got %d requests; expected neither", err, privateRequestCount.Load())
	}
}

func send(ctx context.Context, client *netclient.Client, method, url string) (string, error) {
	request, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader("body"))
	response, err := client.HTTP().Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

// startMembers starts two members, "a" and "b". Member a hangs on /hang and drops the connection on /drop.
func startMembers(t *testing.T) (a, b *httptest.Server) {
	start := func(name string) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if name == "a" && r.URL.Path == "/hang" {
				<-r.Context().Done()
			}
			if name == "a" && r.URL.Path != "/" && r.URL.Path != "/healthz" {
				panic(http.ErrAbortHandler)
			}
			w.Header().Set(netclient.MembersHeader, a.URL+","+b.URL)
			w.Header().Set("Connection", "close")
			io.WriteString(w, name+":"+string(body))
		}))
		t.Cleanup(server.Close)
		return server
	}
	a, b = start("a"), start("b")
	return a, b
}

func TestFailover(t *testing.T) {
	for name, test := range map[string]struct {
		method, path string
		stopMember   bool
		expected     string // Empty for an error.
	}{
		"a write that was never sent moves to another member":      {"POST", "/", true, "b:body"},
		"a write with an unknown outcome is not sent again":        {"POST", "/drop", false, ""},
		"a read with an unknown outcome moves to another member":   {"GET", "/drop", false, "b:body"},
		"a timeout fails, and later requests use the other member": {"GET", "/hang", false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := startMembers(t)
			config := netclient.Config{AllowPrivateNetwork: true, MembersFile: filepath.Join(t.TempDir(), "members.json")}
			if body, err := send(t.Context(), netclient.New(config), "GET", a.URL); body != "a:body" {
				t.Fatalf("first response = %q, %v", body, err)
			}
			restarted := netclient.New(config)
			if test.stopMember {
				a.Close()
			}
			ctx := t.Context()
			if test.path == "/hang" {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, 50*time.Millisecond)
				defer cancel()
			}
			if body, err := send(ctx, restarted, test.method, a.URL+test.path); body != test.expected {
				t.Fatalf("response = %q, %v; expected %q", body, err, test.expected)
			}
			if body, err := send(t.Context(), restarted, "POST", a.URL); body != "b:body" {
				t.Fatalf("next response = %q, %v; expected it from member b", body, err)
			}
		})
	}
}
