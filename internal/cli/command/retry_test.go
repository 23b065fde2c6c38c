package command

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

func TestPostThatIsRepeatedAfterLostResponsesIsPublishedOnce(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell := userShell{t, t.TempDir()}
	shell.expect(0, "", "account", "create", "alice", "--host", host.URL)

	hostURL, _ := url.Parse(host.URL)
	forwarder := httputil.NewSingleHostReverseProxy(hostURL)
	var isRepaired atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isRepaired.Load() {
			defer w.WriteHeader(http.StatusBadGateway)
			w = httptest.NewRecorder()
		}
		forwarder.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	path := filepath.Join(shell.configDirectory, "accounts.json")
	content, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, bytes.ReplaceAll(content, []byte(host.URL), []byte(proxy.URL)), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}

	shell.expect(exitFailure, "may have been saved", "post", "only once")
	isRepaired.Store(true)
	shell.expect(0, "at://", "post", "only once")
	shell.waitForOutput("only once", "timeline")
	if timeline := shell.expect(0, "", "timeline"); strings.Count(timeline, "only once") != 1 {
		t.Errorf("timeline = %q, expected one post", timeline)
	}
}

// snapshotWriter copies the file at path when it is written to.
type snapshotWriter struct {
	path            string
	output, content []byte
}

func (w *snapshotWriter) Write(output []byte) (_ int, err error) {
	w.output = append(w.output, output...)
	w.content, err = os.ReadFile(w.path)
	return len(output), err
}

func TestPostThatIsKilledBeforeItsOutputIsPublishedOnce(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell := userShell{t, t.TempDir()}
	shell.expect(0, "", "account", "create", "alice", "--host", host.URL)
	root, writer := newRootCommand(), &snapshotWriter{path: filepath.Join(shell.configDirectory, "accounts.json")}
	root.Writer = writer
	if status := run(t.Context(), root, []string{"mumble", "post", "hello"}); status != 0 {
		t.Fatalf("status = %d, expected 0", status)
	}
	requireNoError(t, os.WriteFile(writer.path, writer.content, 0o600))
	shell.expect(0, string(writer.output), "post", "hello")
}
