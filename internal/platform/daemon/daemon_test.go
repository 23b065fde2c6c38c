package daemon_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

type testService struct {
	isBehind atomic.Bool
	failures chan error
	entered  chan struct{}
}

func openTestService(node *daemon.Node) (*testService, error) {
	service := &testService{failures: make(chan error), entered: make(chan struct{})}
	node.Router.Query("test.log", func(http.ResponseWriter, *http.Request) error {
		for index := range 5000 {
			node.Logger.Error(strings.Repeat("x", index%500))
		}
		return nil
	})
	node.Router.Query("test.waitForShutdown", func(w http.ResponseWriter, r *http.Request) error {
		close(service.entered)
		<-node.Stopping
		return r.Context().Err()
	})
	return service, nil
}

func (s *testService) Run(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-s.failures:
		return err
	}
}

func (s *testService) Ready() error {
	if s.isBehind.Load() {
		return errors.New("behind")
	}
	return nil
}

func (s *testService) IsLeader() bool { return true }
func (s *testService) Close() error   { return nil }

func get(t *testing.T, url, token string) (int, string) {
	t.Helper()
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func TestCommonEndpoints(t *testing.T) {
	instance := daemontest.Start(t, "test", openTestService)
	token, err := daemon.ReadSecretFile(filepath.Join(instance.Config.DataDir, daemon.AdminTokenFileName))
	if err != nil {
		t.Fatal(err)
	}
	expect := func(path, token string, expectedStatus int, expectedText string) {
		t.Helper()
		if status, body := get(t, instance.URL+path, token); status != expectedStatus || !strings.Contains(body, expectedText) {
			t.Errorf("GET %s = %d %.200q, expected %d with %q", path, status, body, expectedStatus, expectedText)
		}
	}
	expect("/healthz", "", 200, "ok")
	expect("/readyz", "", 200, `"leader":true`)
	expect("/metrics", "", 200, "mumble_data_directory_bytes")
	expect("/debug/pprof/goroutine?debug=1", "", 401, "AuthenticationRequired")
	expect("/debug/pprof/goroutine?debug=1", token, 200, "goroutine profile")
	instance.Service.isBehind.Store(true)
	expect("/readyz", "", 503, "behind")
}

func TestDataDirectoryIsChecked(t *testing.T) {
	first := daemontest.Start(t, "test", openTestService)
	second := daemontest.New(t, "other", openTestService)
	second.Config.DataDir = first.Config.DataDir
	expectRefusal := func(expected string) {
		t.Helper()
		if err := second.TryStart(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("start error = %v, expected %q", err, expected)
		}
	}
	expectRefusal("in use by another process")
	if err := first.Stop(); err != nil {
		t.Fatal(err)
	}
	expectRefusal(`belongs to role "test", not "other"`)
	if err := os.WriteFile(filepath.Join(first.Config.DataDir, "format.json"), []byte(`{"role":"other","version":99}`), 0o600); err != nil {
		t.Fatal(err)
	}
	expectRefusal("format version 99 is unknown")
}

func TestShutdownCompletesRequestsInProgress(t *testing.T) {
	instance := daemontest.Start(t, "test", openTestService)
	result := make(chan error)
	go func() {
		result <- xrpc.Client{HTTP: http.DefaultClient, BaseURL: instance.URL}.Query(t.Context(), "test.waitForShutdown", nil, nil)
	}()
	<-instance.Service.entered
	if err := errors.Join(instance.Stop(), <-result); err != nil {
		t.Fatal(err)
	}
}

func TestShutdownEndsKeepAlivesFirst(t *testing.T) {
	instance := daemontest.Start(t, "test", openTestService, func(config *daemon.Config) { config.ShutdownDelay = 4 * time.Second })
	instance.WaitUntilReady()
	stopped := make(chan error)
	go func() { stopped <- instance.Stop() }()
	for isClosing := false; !isClosing; {
		response, err := http.Get(instance.URL + "/healthz")
		if err != nil {
			t.Fatalf("a request failed before any response had Connection: close: %v", err)
		}
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		isClosing = response.Close
	}
	if err := <-stopped; err != nil {
		t.Fatal(err)
	}
}

func TestServiceFailureEndsTheDaemon(t *testing.T) {
	instance := daemontest.Start(t, "test", openTestService)
	failure := errors.New("fsync failed")
	instance.Service.failures <- failure
	<-instance.Exited()
	if err := instance.Stop(); !errors.Is(err, failure) {
		t.Fatalf("Run = %v, expected %v", err, failure)
	}
}

func TestBlockedLogSinkDoesNotBlockRequests(t *testing.T) {
	unread, sink := io.Pipe()
	defer unread.Close()
	instance := daemontest.Start(t, "test", openTestService, func(config *daemon.Config) { config.LogOutput = sink })
	if err := instance.Client().Query(t.Context(), "test.log", nil, nil); err != nil {
		t.Fatal(err)
	}
}

func TestSecretFileAsWindowsSavesIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	for content, expected := range map[string]string{"\ufeff0123456789abcdef\r\n": "0123456789abcdef", "0123456789abcde\n": ""} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if secret, err := daemon.ReadSecretFile(path); secret != expected {
			t.Errorf("ReadSecretFile(%q) = %q, %v; expected %q", content, secret, err, expected)
		}
	}
}

func TestRestartRefusesConnectionsUntilTheServiceIsOpen(t *testing.T) {
	var acceptsDuringOpen atomic.Bool
	instance := daemontest.Start(t, "test", func(node *daemon.Node) (*testService, error) {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.PublicURL, "http://"))
		if acceptsDuringOpen.Store(err == nil); err == nil {
			_ = connection.Close()
		}
		return openTestService(node)
	})
	instance.Restart()
	instance.WaitUntilReady()
	if acceptsDuringOpen.Load() {
		t.Error("a connection was accepted while the service was opening")
	}
}
