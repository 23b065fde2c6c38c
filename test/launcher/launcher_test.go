// Package launcher tests `mumble up` and the inspection commands from outside, as an operator runs them.
package launcher

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/cluster/clustertest"
	"mumble.social/mumble/internal/cli/seed"
	"mumble.social/mumble/internal/cli/trace"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// launcher is a running `mumble up`. Its data directory is passed as an environment variable.
type launcher struct {
	t               *testing.T
	binary, dataDir string
	process         *exec.Cmd
	manifest        cluster.Manifest
}

func newLauncher(t *testing.T) *launcher {
	return &launcher{t: t, binary: clustertest.BuildBinary(t), dataDir: t.TempDir()}
}

func (l *launcher) newCommand(args ...string) *exec.Cmd {
	command := exec.Command(l.binary, args...)
	command.Env = append(os.Environ(), "MUMBLE_DATA_DIR="+l.dataDir)
	return command
}

func (l *launcher) start(args ...string) {
	previous, process := l.manifest, l.newCommand(append([]string{"up"}, args...)...)
	process.Stdout, process.Stderr = l.t.Output(), l.t.Output()
	if err := process.Start(); err != nil {
		l.t.Fatal(err)
	}
	l.process = process
	l.t.Cleanup(func() {
		if process.Process.Signal(syscall.SIGTERM) == nil {
			process.Wait()
		}
	})
	l.waitForNewProcess(previous, 0)
}

// waitForNewProcess waits until cluster.json has another process ID for a node than previous.
func (l *launcher) waitForNewProcess(previous cluster.Manifest, nodeIndex int) {
	daemontest.WaitUntil(l.t, "cluster.json is written", func() (err error) {
		l.manifest, err = cluster.ReadManifest(filepath.Join(l.dataDir, cluster.ManifestFileName))
		if err == nil && previous.Nodes != nil && l.manifest.Nodes[nodeIndex].PID == previous.Nodes[nodeIndex].PID {
			return errors.New("the process ID is unchanged")
		}
		return err
	})
}

func (l *launcher) stop(signal syscall.Signal) {
	l.process.Process.Signal(signal)
	if err := l.process.Wait(); err != nil {
		l.t.Fatalf("mumble up after %v: %v", signal, err)
	}
	for _, node := range l.manifest.Nodes {
		if syscall.Kill(node.PID, 0) == nil {
			l.t.Errorf("%s still runs after %v", node.Name, signal)
		}
	}
}

// run returns an error unless the command has the exit status and prints the text.
func (l *launcher) run(expectedStatus int, expectedText string, args ...string) error {
	command := l.newCommand(args...)
	output, _ := command.CombinedOutput()
	if status := command.ProcessState.ExitCode(); status != expectedStatus || !strings.Contains(string(output), expectedText) {
		return fmt.Errorf("mumble %v exited with %d, expected %d and %q in:\n%s", args, status, expectedStatus, expectedText, output)
	}
	return nil
}

func (l *launcher) waitForOutput(expectedStatus int, expectedText string, args ...string) {
	l.t.Helper()
	daemontest.WaitUntil(l.t, "a command prints "+expectedText, func() error { return l.run(expectedStatus, expectedText, args...) })
}

type session struct {
	DID, Handle, AccessJwt string
	host                   xrpc.Client
}

func (l *launcher) openSession(nsid, name string) (s session, err error) {
	s.host = xrpc.Client{HTTP: http.DefaultClient, BaseURL: l.manifest.SelectRole(cluster.RoleHost)[0].URL}
	server, err := hostapi.Client{XRPC: s.host}.DescribeServer(l.t.Context())
	if err != nil {
		return s, err
	}
	handle := name + server.AvailableUserDomains[0]
	err = s.host.Procedure(l.t.Context(), nsid, map[string]string{"handle": handle, "identifier": handle, "password": seed.Password}, &s)
	s.host.Token = s.AccessJwt
	return s, err
}

func (s session) post(t *testing.T, text string) (uri string) {
	var created struct{ URI string }
	record := map[string]string{"$type": "app.bsky.feed.post", "text": text, "createdAt": "2027-01-01T00:00:00Z"}
	input := map[string]any{"repo": s.DID, "collection": "app.bsky.feed.post", "record": record}
	if err := s.host.Procedure(t.Context(), "com.atproto.repo.createRecord", input, &created); err != nil {
		t.Fatal(err)
	}
	return created.URI
}

func TestUpRestartsNodesAndResumesFromItsDataDirectory(t *testing.T) {
	t.Parallel()
	l := newLauncher(t)
	l.start("--base-port", "0", "--hosts", "2", "--seed-accounts", "4")
	var demonstration session
	daemontest.WaitUntil(t, "a demonstration account exists", func() (err error) {
		demonstration, err = l.openSession("com.atproto.server.createSession", "otter")
		return err
	})
	for index, node := range l.manifest.Nodes {
		if node.Name == "host-0-a" || node.Name == "view-1" {
			syscall.Kill(node.PID, syscall.SIGKILL)
			l.waitForNewProcess(l.manifest, index)
		}
	}
	l.waitForOutput(0, "view-1", "status")
	uri := demonstration.post(t, "before the restart")
	l.stop(syscall.SIGINT)
	l.waitForOutput(1, "8 of 8 nodes are not ready", "status")

	l.start("--seed-accounts", "0")
	demonstration.post(t, "the session and the addresses survive")
	l.waitForOutput(0, "up to date", "trace", uri)
	l.waitForOutput(0, "matches", "audit", "@"+strings.ToUpper(demonstration.Handle))
	l.stop(syscall.SIGTERM)
}

func TestInspectionCommandsFindProblems(t *testing.T) {
	t.Parallel()
	l := newLauncher(t)
	l.start("--base-port", "0", "--hosts", "1", "--relays", "1", "--views", "1", "--seed-accounts", "0")
	alice, err := l.openSession("com.atproto.server.createAccount", "alice")
	if err != nil {
		t.Fatal(err)
	}
	uri := alice.post(t, "the signed text")
	l.waitForOutput(0, "1 records, 1 feed items", "audit", alice.DID)
	l.waitForOutput(1, "deleted or never written", "trace", uri+"x")

	view := l.manifest.SelectRole(cluster.RoleView)[0]
	for expected, replacement := range map[string][2]string{
		"does not hash to its CID": {"the signed text", "an altered text"},
		"the view lacks":           {`"path":"app.bsky.feed.post/`, `"path":"app.bsky.feed.like/`},
	} {
		l.waitForOutput(1, expected, "audit", alice.DID, "--view", startAlteringProxy(t, view.URL, replacement[0], replacement[1]))
	}

	// Without the directory a view applies nothing. The trace resolves the account through a copy of the directory's answer.
	directory := l.manifest.SelectRole(cluster.RoleDirectory)[0]
	directoryCopy := startStaticCopy(t, directory.URL+"/"+alice.DID+"/log/audit")
	syscall.Kill(directory.PID, syscall.SIGSTOP)
	daemontest.WaitUntil(t, "the directory has stopped", func() error { // Its threads run until one of them takes the signal.
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", directory.PID))
		if err == nil && !strings.Contains(string(status), "T (stopped)") {
			err = fmt.Errorf("process %d is still running", directory.PID)
		}
		return err
	})
	alice.post(t, "not visible yet")
	l.waitForOutput(1, "the first hop that is behind is relay-0", "trace", alice.DID, "--directory", directoryCopy, "--cluster", filepath.Join(l.dataDir, cluster.ManifestFileName))
	l.waitForOutput(1, "a repair needs the directory", "trace", alice.DID, "--directory", directoryCopy, "--cluster", filepath.Join(l.dataDir, cluster.ManifestFileName), "--repair")
	if page := fetchText(t, l.manifest.Dashboard); !strings.Contains(page, "✕ directory-a") || !strings.Contains(page, view.URL) {
		t.Errorf("the dashboard does not show the paused directory and the view:\n%s", page)
	}
	syscall.Kill(directory.PID, syscall.SIGCONT)
	l.waitForOutput(0, "up to date", "trace", alice.Handle)

	client := xrpc.Client{HTTP: http.DefaultClient, BaseURL: view.URL}
	if err := trace.RequestRepair(t.Context(), client, ids.DID(alice.DID)); !xrpc.HasErrorName(err, "AuthenticationRequired") {
		t.Errorf("requestRepair without a token: error = %v", err)
	}
	client.Token, _ = l.manifest.ReadAdminToken()
	daemontest.WaitUntil(t, "a repair is accepted", func() error { return trace.RequestRepair(t.Context(), client, ids.DID(alice.DID)) })
}

func fetchText(t *testing.T, url string) string {
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func startStaticCopy(t *testing.T, url string) string {
	text := fetchText(t, url)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, text) }))
	t.Cleanup(server.Close)
	return server.URL
}

// startAlteringProxy replaces text in responses by other text of the same length.
func startAlteringProxy(t *testing.T, targetURL, text, replacement string) string {
	target, _ := url.Parse(targetURL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(text), []byte(replacement))))
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestExitStatuses(t *testing.T) {
	t.Parallel()
	l := newLauncher(t)
	for _, test := range []struct {
		status     int
		text, args string
	}{
		{0, "MUMBLE_HOST_REPLICAS", "up --help"},
		{2, "needs one of the commands", ""},
		{2, `unknown command "upp"`, "upp"},
		{2, "-hostz", "up --hostz 1"},
		{2, "expected 1, 3 or 5", "up --host-replicas 2"},
		{2, "directory", "relay"},
		{2, "must use http or https", "relay --directory ftp://localhost"},
		{2, "name at least one history", "check"},
		{1, "no such file", "check missing-history"},
		{1, "start a network with `mumble up`", "status"},
	} {
		if err := l.run(test.status, test.text, strings.Fields(test.args)...); err != nil {
			t.Error(err)
		}
	}
}
