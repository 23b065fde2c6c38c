package archive

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/test/s3server"
)

// uploadDelay precedes each upload. The upload of a process that is killed meanwhile is dropped, so a change that was
// acknowledged before its upload is lost.
const uploadDelay = 30 * time.Millisecond

// deployment is a network whose processes are started with the commands of the manual. They share one archive location.
type deployment struct {
	t                *testing.T
	http             *http.Client
	binary, endpoint string
	prefix           string
	// key is the content of keyFile, which is also the secret of each group.
	key, keyFile string
}

// service is one process, or the members of a group.
type service struct {
	*deployment
	role, url string
	flags     []string
	members   []*member
	// storeURL is this service's own path to the S3 server.
	storeURL        string
	isStoreRefusing atomic.Bool
}

type member struct {
	url, port, dataDirectory, witnessDirectory string
	command                                    *exec.Cmd // Nil while stopped.
}

func newDeployment(t *testing.T, binary, endpoint string) *deployment {
	d := &deployment{
		t: t, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}}, binary: binary, endpoint: endpoint, prefix: rand.Text(),
		key: rand.Text() + rand.Text(), keyFile: filepath.Join(t.TempDir(), "archive-key"),
	}
	t.Cleanup(d.http.CloseIdleConnections)
	requireNoError(t, os.WriteFile(d.keyFile, []byte(d.key+"\n"), 0o600))
	return d
}

// newService reserves the addresses of a service, and starts nothing.
func (d *deployment) newService(role string, memberCount int, flags ...string) *service {
	s := &service{deployment: d, role: role, flags: flags}
	for range memberCount {
		reservation, err := freeport.Reserve()
		requireNoError(d.t, err)
		d.t.Cleanup(reservation.Release)
		s.members = append(s.members, &member{
			url: "http://localhost:" + reservation.String(), port: reservation.String(), dataDirectory: d.t.TempDir(), witnessDirectory: d.t.TempDir(),
		})
	}
	s.url = s.members[0].url
	target, err := url.Parse(d.endpoint)
	requireNoError(d.t, err)
	server := httputil.NewSingleHostReverseProxy(target)
	server.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			time.Sleep(uploadDelay)
		}
		if s.isStoreRefusing.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		server.ServeHTTP(w, r)
	}))
	s.storeURL = proxy.URL
	d.t.Cleanup(proxy.Close)
	d.t.Cleanup(s.kill)
	return s
}

// newCommand returns a command of the binary with the flags that name the service in its archive.
func (s *service) newCommand(name string, flags ...string) *exec.Cmd {
	common := []string{name, "--archive", "s3://" + s3server.Bucket + "/" + s.prefix, "--archive-key-file", s.keyFile, "--public-url", s.url}
	command := exec.Command(s.binary, append(common, flags...)...)
	command.Env = append(os.Environ(), "AWS_ENDPOINT_URL="+s.storeURL)
	command.Stdout, command.Stderr = s.t.Output(), s.t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// start runs every member, and waits until all are ready.
func (s *service) start() {
	s.t.Helper()
	for _, m := range s.members {
		flags := []string{
			"--listen", m.port, "--data-dir", m.dataDirectory, "--witness-dir", m.witnessDirectory,
			"--allow-private-network", "--loopback-only", "--log-level", "error",
		}
		if len(s.members) > 1 {
			// No request may fail before the kill, so a loaded machine must not cause an election.
			flags = append(flags, "--member-url", m.url, "--group-secret-file", s.keyFile, "--election-timeout", "2s")
			for _, peer := range s.members {
				flags = append(flags, "--member", peer.url)
			}
		}
		command := s.newCommand(s.role, append(flags, s.flags...)...)
		requireNoError(s.t, command.Start())
		m.command = command
	}
	for _, m := range s.members {
		daemontest.WaitUntil(s.t, fmt.Sprintf("the %s at %s is ready", s.role, m.url), func() error {
			_, err := cluster.ProbeReadiness(s.t.Context(), s.http, m.url)
			return err
		})
	}
}

// kill sends SIGKILL to all members at once.
func (s *service) kill() {
	s.isStoreRefusing.Store(true)
	for _, m := range s.members {
		if m.command != nil {
			_ = m.command.Process.Kill() // It fails only for a process that has ended.
		}
	}
	for _, m := range s.members {
		if m.command != nil {
			_ = m.command.Wait() // Reports the signal.
			m.command = nil
		}
	}
	time.Sleep(2 * uploadDelay) // The uploads in flight are dropped.
	s.isStoreRefusing.Store(false)
}

// restore replaces the disk and the memory of every killed member, and runs the one command for the last of them.
func (s *service) restore() {
	s.t.Helper()
	for _, m := range s.members {
		requireNoError(s.t, os.RemoveAll(m.dataDirectory))
		m.dataDirectory, m.witnessDirectory = s.t.TempDir(), s.t.TempDir()
	}
	requireNoError(s.t, s.newCommand("restore", "--role", s.role, "--data-dir", s.members[len(s.members)-1].dataDirectory).Run())
}

// newClient returns a client of one member, without failover or retries. memberIndex wraps around.
func (s *service) newClient(memberIndex int) xrpc.Client {
	return xrpc.Client{HTTP: s.http, BaseURL: s.members[memberIndex%len(s.members)].url}
}

func (s *service) newAdminClient() (xrpc.Client, error) {
	token, err := os.ReadFile(filepath.Join(s.members[0].dataDirectory, daemon.AdminTokenFileName))
	client := s.newClient(0)
	client.Token = strings.TrimSpace(string(token))
	return client, err
}
