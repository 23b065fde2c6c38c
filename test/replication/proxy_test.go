package replication_test

import (
	"context"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/view/changestream"
)

// startProxy runs nginx with deploy/nginx.conf in front of nodes, and returns a client of it.
func startProxy(t *testing.T, nodes []cluster.Node) xrpc.Client {
	reservation, err := freeport.Reserve()
	requireNoError(t, err)
	t.Cleanup(func() { reservation.Release() })
	directory, address := t.TempDir(), "127.0.0.1:"+reservation.String()
	client := xrpc.Client{HTTP: writeCertificate(t, directory), BaseURL: "https://" + address}
	supplied, err := os.ReadFile("../../deploy/nginx.conf")
	requireNoError(t, err)
	var servers string
	for _, node := range nodes {
		servers += strings.Replace(node.URL, "http://localhost", "server 127.0.0.1", 1) + "${1}\n"
	}
	site := regexp.MustCompile(`server 127\.0\.0\.1:4[13]00(.*)`).ReplaceAllString(string(supplied), servers)
	site = strings.NewReplacer("listen 443", "listen "+address, "/etc/mumble/tls", directory).Replace(site)
	if nodes[0].Role == cluster.RoleView {
		site = strings.Replace(site, "http://mumble_host", "http://mumble_view", 1)
	}
	// As on a machine with two services.
	site += strings.ReplaceAll(site, "host.example.com", "other.example.com")
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		site += module + "_temp_path temporary;\n"
	}
	config := "daemon off; master_process off; pid nginx.pid; events { worker_connections 8192; } http { access_log off;\n" + site + "}"
	requireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600))
	command := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "error.log")
	command.Stderr = t.Output()
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // Reports the signal.
		log, _ := os.ReadFile(filepath.Join(directory, "error.log"))
		for line := range strings.Lines(string(log)) {
			if t.Failed() && !strings.Contains(line, "Connection refused") {
				t.Log(line)
			}
		}
	})
	daemontest.WaitUntil(t, "nginx answers", func() error { return client.Query(t.Context(), "_health", nil, nil) })
	return client
}

// writeCertificate writes the TLS files of the configuration, and returns a client that trusts them.
func writeCertificate(t *testing.T, directory string) *http.Client {
	server := httptest.NewTLSServer(nil)
	t.Cleanup(server.Close)
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	for name, block := range map[string]*pem.Block{
		"fullchain.pem": {Type: "CERTIFICATE", Bytes: server.Certificate().Raw}, "privkey.pem": {Type: "PRIVATE KEY", Bytes: key},
	} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), pem.EncodeToMemory(block), 0o600))
	}
	server.Client().Transport.(*http.Transport).MaxIdleConnsPerHost = 4 * *writerCount
	return server.Client()
}

func TestRollingRestartBehindTheSuppliedProxyFailsNoRequest(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.HostReplicas, topology.Relays, topology.Views, topology.ViewQueryNodes = 1, 3, 1, 1, 2
	network := &service{Network: clustertest.Start(t, topology), t: t}
	members, queryNodes := network.Manifest().SelectRole(cluster.RoleHost), network.Manifest().SelectRole(cluster.RoleView)
	account := createAccount(t, members[0].URL, "alice")
	host, view := startProxy(t, members), startProxy(t, queryNodes)
	account.Client.HTTP, account.Client.BaseURL = host.HTTP, host.BaseURL
	readAccount := func() error {
		parameters := url.Values{"did": {string(account.DID)}, "actor": {string(account.DID)}}
		return errors.Join(
			host.Query(t.Context(), "com.atproto.sync.getLatestCommit", parameters, nil),
			view.Query(t.Context(), "app.bsky.actor.getProfile", parameters, nil),
		)
	}
	daemontest.WaitUntil(t, "the view has the account", readAccount)

	startedAt, load := time.Now(), startPostLoad(t, account)
	for range *writerCount / 4 {
		load.repeat(readAccount)
	}
	for _, node := range slices.Concat(members, members, queryNodes) {
		requireNoError(t, errors.Join(network.Stop(node.Name), network.Start(node.Name)))
		network.waitUntilReady()
	}
	duration := time.Since(startedAt)
	load.stopAndCheck(members[0].URL, members[1].URL, members[2].URL)
	t.Logf("%d posts in %v", len(load.uris), duration)
}

func TestSuppliedProxyPassesTheLongestJetstreamURL(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	upstream := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(upstream.Close)
	proxy := startProxy(t, []cluster.Node{{URL: strings.Replace(upstream.URL, "127.0.0.1", "localhost", 1)}})
	parameters := url.Values{"wantedDids": slices.Repeat([]string{"did:plc:" + strings.Repeat("a", 24)}, changestream.MaxJetstreamDIDs)}
	response, err := proxy.HTTP.Get(proxy.BaseURL + changestream.JetstreamPath + "?" + parameters.Encode())
	requireNoError(t, errors.Unwrap(err)) // The url.Error would print the whole URL.
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Errorf("status = %d, expected the upstream's 200", response.StatusCode)
	}
}

func TestSuppliedProxySendsNoRequestToANodeThatHangs(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	for _, role := range []string{cluster.RoleHost, cluster.RoleView} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			var isPaused atomic.Bool
			var writeCount atomic.Int32
			var nodes []cluster.Node
			for index := range 5 {
				node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					if index == 0 && isPaused.Load() {
						<-t.Context().Done()
					} else if body, _ := io.ReadAll(request.Body); strings.TrimSpace(string(body)) == `"post"` {
						writeCount.Add(1)
					}
				}))
				t.Cleanup(node.Close)
				nodes = append(nodes, cluster.Node{Role: role, URL: strings.Replace(node.URL, "127.0.0.1", "localhost", 1)})
			}
			proxy := startProxy(t, nodes)
			isPaused.Store(true)
			const readerCount = 40
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			var requests errgroup.Group
			for index := range readerCount {
				reader := proxy
				reader.Token = "e30." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"iss":"did:plc:%03daaaaaaaaaaaaaaaaaaaaa","aud":"did:web:view.test"}`, index))
				requests.Go(func() error { return reader.Procedure(ctx, "com.atproto.repo.createRecord", "post", nil) })
				requests.Go(func() error { return reader.Query(ctx, "app.bsky.feed.getTimeline", nil, nil) })
			}
			if err := requests.Wait(); err != nil || writeCount.Load() != readerCount {
				t.Errorf("error = %v, and the nodes received %d writes; expected each of %d once", err, writeCount.Load(), readerCount)
			}
		})
	}
}

func TestSuppliedProxyDividesTheReadersOfOneHostByDID(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	var nodes []cluster.Node
	for index := range 3 {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = xrpc.WriteJSON(w, index) }))
		t.Cleanup(node.Close)
		nodes = append(nodes, cluster.Node{Role: cluster.RoleView, URL: strings.Replace(node.URL, "127.0.0.1", "localhost", 1)})
	}
	proxy, key := startProxy(t, nodes), signing.GenerateK256()
	for format, issueToken := range map[string]func(did ids.DID, method string, issuedAt int64) string{
		"Mumble": func(did ids.DID, method string, issuedAt int64) string {
			token, err := servicetoken.Sign(servicetoken.Claims{Issuer: did, Audience: "did:web:view.test", Method: method, IssuedAt: issuedAt}, key)
			requireNoError(t, err)
			return token
		},
		"reference PDS": func(did ids.DID, method string, issuedAt int64) string {
			claims := fmt.Appendf(nil, `{"iat":%d,"iss":%q,"aud":"did:web:view.test","lxm":%q}`, issuedAt, did, method)
			return "e30." + base64.RawURLEncoding.EncodeToString(claims) + ".signature"
		},
	} {
		usedNodes := make(map[int]bool)
		for reader := range 60 {
			var indexes [2]int
			for attempt, method := range []string{"app.bsky.feed.getTimeline", "app.bsky.actor.getProfile"} {
				proxy.Token = issueToken(ids.DID(fmt.Sprintf("did:plc:%03daaaaaaaaaaaaaaaaaaaaa", reader)), method, 1_800_000_000+int64(1_234_567*attempt))
				requireNoError(t, proxy.Query(t.Context(), method, nil, &indexes[attempt]))
			}
			if usedNodes[indexes[0]] = true; indexes[0] != indexes[1] {
				t.Errorf("%s: two tokens of reader %d reached the nodes %v, expected one", format, reader, indexes)
			}
		}
		if len(usedNodes) != len(nodes) {
			t.Errorf("%s: the readers reached the nodes %v, expected all", format, usedNodes)
		}
	}
}
