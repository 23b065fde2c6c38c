//go:build linux

// Package limits tests the limits in docs/limits.md on both sides of each boundary, and the defaults
// of standalone daemons. It takes the values from that page, not from the constants in the code.
// Every process that it starts runs under a memory cap, and every request under a timeout.
package limits

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/platform/daemon"
)

const (
	requestTimeout = time.Minute
	// maxResidentKiB bounds each node's peak resident memory.
	maxResidentKiB = 768 << 10
	// maxDataBytes makes a runaway allocation fail. It also counts untouched pages, such as thread stacks.
	maxDataBytes = 3 << 30

	invalidRequest = "InvalidRequest"
	tooLarge       = "PayloadTooLarge"
	rateLimited    = "RateLimitExceeded"
)

type object = map[string]any

// skipUnlessLargeTestsEnabled uses the same variable as the test of the largest export in package reposync.
func skipUnlessLargeTestsEnabled(t *testing.T, reason string) {
	if os.Getenv("TEST_LARGE_EXPORT") == "" {
		t.Skipf("%s; set TEST_LARGE_EXPORT=1 to run it", reason)
	}
}

// network has one process of each role. Its clients send no token.
type network struct {
	*clustertest.Network
	t                            *testing.T
	directory, host, relay, view xrpc.Client
}

// startNetwork starts the nodes of `mumble up`, without the flags in omittedFlags.
func startNetwork(t *testing.T, viewCount int, omittedFlags ...string) *network {
	return startEditedNetwork(t, viewCount, func(node *cluster.NodeSpec) {
		node.Args = slices.DeleteFunc(node.Args, func(arg string) bool { return slices.Contains(omittedFlags, arg) })
	})
}

// startEditedNetwork starts the nodes of `mumble up`, after editNode has changed the arguments of each.
func startEditedNetwork(t *testing.T, viewCount int, editNode func(*cluster.NodeSpec)) *network {
	topology := cluster.DefaultTopology()
	topology.Hosts, topology.Relays, topology.Views = 1, 1, viewCount
	n := &network{t: t, Network: clustertest.Start(t, topology, func(plan *cluster.Plan) {
		for _, node := range plan.Nodes {
			editNode(node)
			node.Args = append(node.Args, "--cache-bytes", "64MiB", "--log-level", "debug")
		}
	})}
	httpClient := &http.Client{Timeout: requestTimeout, Transport: new(http.Transport)}
	t.Cleanup(httpClient.CloseIdleConnections)
	clients := map[string]*xrpc.Client{
		cluster.RoleDirectory: &n.directory, cluster.RoleHost: &n.host, cluster.RoleRelay: &n.relay, cluster.RoleView: &n.view,
	}
	for _, node := range n.Manifest().Nodes {
		*clients[node.Role] = xrpc.Client{HTTP: httpClient, BaseURL: node.URL}
		n.check(unix.Prlimit(node.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: maxDataBytes, Max: maxDataBytes}, nil))
		t.Cleanup(func() { n.checkPeakMemory(node) })
	}
	return n
}

// checkPeakMemory also fails if the process has exited.
func (n *network) checkPeakMemory(node cluster.Node) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	_, peakText, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	if _, scanErr := fmt.Sscan(peakText, &peakKiB); scanErr != nil || peakKiB > maxResidentKiB {
		n.t.Errorf("%s: peak resident memory = %d KiB (error %v), expected a running process with at most %d", node.Name, peakKiB, err, maxResidentKiB)
	}
	n.t.Logf("%s: peak resident memory = %d MiB", node.Name, peakKiB>>10)
}

func (n *network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) addAdminToken(client xrpc.Client) xrpc.Client {
	token, err := daemon.ReadSecretFile(n.Plan.AdminTokenFile)
	n.check(err)
	client.Token = token
	return client
}

func (n *network) call(client xrpc.Client, nsid string, input any) error {
	return client.Procedure(n.t.Context(), nsid, input, nil)
}

func (n *network) query(client xrpc.Client, nsid string, params url.Values) error {
	return client.Query(n.t.Context(), nsid, params, nil)
}

// send returns an *xrpc.Error unless the status is 200.
func (n *network) send(client xrpc.Client, method, path, body string) error {
	return n.sendStream(client, method, path, http.Header{}, strings.NewReader(body))
}

// sendStream is send with additional headers, and a body of any length.
func (n *network) sendStream(client xrpc.Client, method, path string, header http.Header, body io.Reader) error {
	request, err := http.NewRequestWithContext(n.t.Context(), method, client.BaseURL+path, body)
	n.check(err)
	request.Header = header
	request.Header.Set("Content-Type", "application/json")
	if client.Token != "" {
		request.Header.Set("Authorization", "Bearer "+client.Token)
	}
	response, err := client.HTTP.Do(request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return xrpc.ReadError(response)
	}
	xrpc.DiscardBody(response)
	return nil
}

// postPadded sends input as JSON, with white space up to byteCount bytes.
func (n *network) postPadded(client xrpc.Client, path string, input any, byteCount int) error {
	body, err := json.Marshal(input)
	n.check(err)
	return n.send(client, http.MethodPost, path, string(body)+strings.Repeat(" ", byteCount-len(body)))
}

// limitSocketBuffers makes the server block on an unread response after far less than 1 MB. Linux
// derives the size of the server's send buffer from the segment size.
func limitSocketBuffers(_, _ string, conn syscall.RawConn) error {
	var optionErr error
	err := conn.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 4096),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1024))
	})
	return errors.Join(err, optionErr)
}

// dial returns a connection that stays open until t ends, after it has sent text on it.
func dial(t *testing.T, client xrpc.Client, text string) net.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
	defer cancel()
	dialer := net.Dialer{Control: limitSocketBuffers}
	conn, err := dialer.DialContext(ctx, "tcp4", strings.TrimPrefix(client.BaseURL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(requestTimeout))
	_, _ = conn.Write([]byte(text)) // A server that refuses the request may not read all of it.
	return conn
}

// sendHead sends a request without its body, and returns the first response, which can be an interim one.
func sendHead(t *testing.T, client xrpc.Client, method, path, headers string) *http.Response {
	t.Helper()
	if client.Token != "" {
		headers += "Authorization: Bearer " + client.Token + "\r\n"
	}
	conn := dial(t, client, method+" "+path+" HTTP/1.1\r\nHost: localhost\r\n"+headers+"\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatalf("%s %s: %v", method, path, err)
	}
	return response
}

// announceBody starts a procedure and withholds its body. Status 100 shows that the handler has
// admitted the request and waits for the body.
func announceBody(t *testing.T, client xrpc.Client, nsid string, byteCount int64) *http.Response {
	t.Helper()
	headers := fmt.Sprintf("Content-Type: application/json\r\nContent-Length: %d\r\nExpect: 100-continue\r\n", byteCount)
	return sendHead(t, client, http.MethodPost, xrpc.PathPrefix+nsid, headers)
}

type account struct {
	DID        string `json:"did"`
	AccessJWT  string `json:"accessJwt"`
	RefreshJWT string `json:"refreshJwt"`
	client     xrpc.Client
}

// signUp adds the handle for name to input, and creates the account.
func (n *network) signUp(name string, input object) (*account, error) {
	input["handle"] = name + "." + strings.Replace(strings.TrimPrefix(n.host.BaseURL, "http://"), ":", "-", 1) + ".test"
	created := &account{client: n.host}
	err := n.host.Procedure(n.t.Context(), "com.atproto.server.createAccount", input, created)
	created.client.Token = created.AccessJWT
	return created, err
}

func (n *network) createAccount(name string) *account {
	n.t.Helper()
	created, err := n.signUp(name, object{})
	n.check(err)
	return created
}

// boundary is a limit on the size that send takes.
type boundary struct {
	name      string
	limit     int
	errorName string
	send      func(size int) error
}

func checkBoundaries(t *testing.T, boundaries []boundary) {
	t.Helper()
	for _, b := range boundaries {
		if err := b.send(b.limit + 1); !xrpc.HasErrorName(err, b.errorName) {
			t.Errorf("%s = %d: error = %.300v, expected %s", b.name, b.limit+1, err, b.errorName)
		}
		if err := b.send(b.limit); err != nil {
			t.Errorf("%s = %d: error = %.300v, expected none", b.name, b.limit, err)
		}
	}
}

// ignoreError returns nil for the error that an admitted request is expected to end in.
func ignoreError(err error, name string) error {
	if xrpc.HasErrorName(err, name) {
		return nil
	}
	return err
}
