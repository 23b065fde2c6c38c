//go:build linux

// Package reference sends the same requests to Mumble and to the reference AppView and PDS, and
// accepts only the differences that docs/reference.md lists.
package reference

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/test/peers/peertest"
)

const (
	postgresVariable = "REFERENCE_POSTGRESQL_DIRECTORY"
	password         = "correct horse battery"
	referenceDomain  = ".reference.test"
)

var httpClient = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

func TestMain(m *testing.M) {
	peertest.RunIsolated(m, func() ([]string, error) {
		_, packagesErr := peertest.InstallPackages("test/reference")
		directory, postgresErr := peertest.ReadOutput(exec.Command("../../scripts/require-postgresql"))
		return []string{postgresVariable + "=" + directory}, errors.Join(packagesErr, postgresErr)
	})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// network has a host and a view of each implementation. Both views read Mumble's relay, which reads both hosts.
type network struct {
	t                                            *testing.T
	host, view                                   cluster.Node
	hostDomain                                   string
	referenceHostURL, referenceViewURL, indexURL string
	// servicesDID has the services #bsky_appview, which is the reference AppView, and #echo.
	servicesDID string
	// services is the handler of that DID's other services.
	services *http.ServeMux
}

func startNetwork(t *testing.T) *network {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 1, 1, 1
	manifest := clustertest.Start(t, topology).Manifest()
	directory, relay := manifest.SelectRole(cluster.RoleDirectory)[0], manifest.SelectRole(cluster.RoleRelay)[0]
	databaseURL := startPostgreSQL(t)
	appView, controlPort := peertest.NewProgram(t, "reference AppView"), peertest.ReservePort(t)
	n := &network{
		t: t, host: manifest.SelectRole(cluster.RoleHost)[0], view: manifest.SelectRole(cluster.RoleView)[0],
		referenceViewURL: appView.URL, indexURL: "http://127.0.0.1:" + controlPort,
	}
	server, err := hostapi.NewClient(httpClient, n.host.URL).DescribeServer(t.Context())
	requireNoError(t, err)
	n.hostDomain = server.AvailableUserDomains[0]
	n.servicesDID, n.services = startServices(t, appView.URL)
	n.referenceHostURL = peertest.StartReferenceHost(t, directory.URL, relay.URL, appView.URL, n.servicesDID).URL
	// The reference PDS announces its name without the port.
	crawlInput := map[string]string{"hostname": netclient.Hostname(n.referenceHostURL)}
	requireNoError(t, (&xrpc.Client{HTTP: httpClient, BaseURL: relay.URL}).Procedure(t.Context(), "com.atproto.sync.requestCrawl", crawlInput, nil))

	script, err := filepath.Abs("appview.js")
	requireNoError(t, err)
	appView.Start("/xrpc/_health", []string{
		"DATABASE_URL=" + databaseURL, "RELAY_URL=" + strings.Replace(relay.URL, "http", "ws", 1), "CONTROL_PORT=" + controlPort,
		fmt.Sprintf("HOSTS_BY_DOMAIN={%q: %q, %q: %q}", n.hostDomain, n.host.URL, referenceDomain, n.referenceHostURL),
		"BSKY_PORT=" + appView.Port, "BSKY_PUBLIC_URL=" + appView.URL, "BSKY_SERVER_DID=" + n.servicesDID, "BSKY_DID_PLC_URL=" + directory.URL,
		"BSKY_DATAPLANE_URLS=http://localhost:" + peertest.ReservePort(t), "BSKY_DATAPLANE_HTTP_VERSION=1.1",
		"BSKY_BSYNC_URL=http://localhost:" + peertest.ReservePort(t), "BSKY_BSYNC_HTTP_VERSION=1.1", "BSKY_BSYNC_API_KEY=test",
		"BSKY_BLOB_CACHE_LOC=" + appView.LocateFile("blobs"), "MOD_SERVICE_DID=did:web:moderation.test",
		"BSKY_DISABLE_SSRF_PROTECTION=true", // Its setting for loopback URLs.
		"NODE_ENV=production", "LOG_ENABLED=true", "LOG_LEVEL=error",
	}, peertest.GetNodePath(), script)
	return n
}

// startPostgreSQL returns the URL of an empty database.
func startPostgreSQL(t *testing.T) string {
	p := peertest.NewProgram(t, "PostgreSQL")
	newCommand := func(name string, args ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(os.Getenv(postgresVariable), name), args...)
		// PostgreSQL needs an unprivileged user, and the test is the root of its namespace.
		mapping := []syscall.SysProcIDMap{{ContainerID: 1, HostID: 0, Size: 1}}
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: mapping, GidMappings: mapping}
		return command
	}
	_, err := peertest.ReadOutput(newCommand("initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--locale=C", p.LocateFile("data")))
	requireNoError(t, err)
	p.Launch(newCommand("postgres", "-D", p.LocateFile("data"), "-h", "127.0.0.1", "-p", p.Port, "-k", "", "-F"))
	t.Cleanup(func() { // Unlike SIGKILL, this also ends its child processes and frees their shared memory.
		_ = p.Command.Process.Signal(syscall.SIGQUIT)
		_, _ = p.Command.Process.Wait()
	})
	databaseURL := "postgresql://test@127.0.0.1:" + p.Port + "/postgres"
	daemontest.WaitUntil(t, "PostgreSQL to start", func() error { return newCommand("pg_isready", "--dbname", databaseURL).Run() })
	return databaseURL
}

// startServices serves the document of a did:web that names the AppView, and mux as its other services.
func startServices(t *testing.T, appViewURL string) (did string, mux *http.ServeMux) {
	mux = http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	serverURL := strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	did = netclient.WebDID(serverURL)
	mux.HandleFunc("/.well-known/did.json", func(w http.ResponseWriter, _ *http.Request) {
		_ = xrpc.WriteJSON(w, object{"id": did, "service": []object{
			{"id": "#bsky_appview", "type": "BskyAppView", "serviceEndpoint": appViewURL},
			{"id": "#bsky_fg", "type": "BskyFeedGenerator", "serviceEndpoint": serverURL},
			{"id": "#echo", "type": "Echo", "serviceEndpoint": serverURL},
		}})
	})
	return did, mux
}

type account struct {
	*client.Client
	name, did, handle string
}

func (n *network) signUp(hostURL, name string) *account {
	domain := n.hostDomain
	if hostURL == n.referenceHostURL {
		domain = referenceDomain
	}
	user, err := client.SignUp(n.t.Context(), hostURL, client.SignUpInput{Handle: name + domain, Password: password, Email: name + "@mumble.test"}, client.Options{})
	requireNoError(n.t, err)
	return &account{user, name, user.Session().DID, name + domain}
}

// waitForReferenceView waits until the reference AppView has indexed a commit or, without parameters, all private state.
func (n *network) waitForReferenceView(params url.Values) {
	response, err := httpClient.Get(n.indexURL + "/?" + params.Encode())
	requireNoError(n.t, err)
	xrpc.DiscardBody(response)
}

func mustEncodeJSON(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(encoded)
}
