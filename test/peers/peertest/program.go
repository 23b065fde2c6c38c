//go:build linux

package peertest

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/freeport"
)

// Program is a peer's process, with a fixed port and a directory of its own.
type Program struct {
	Name, Port, URL, Directory string
	Command                    *exec.Cmd // Nil while the program is stopped.
	t                          *testing.T
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ReservePort returns a port that is free until the test ends.
func ReservePort(t *testing.T) string {
	reservation, err := freeport.Reserve()
	requireNoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation.String()
}

// NewProgram returns a stopped program. The test's cleanup stops it, and prints the end of its log after a failure.
func NewProgram(t *testing.T, name string) *Program {
	p := &Program{t: t, Name: name, Port: ReservePort(t), Directory: t.TempDir()}
	p.URL = "http://localhost:" + p.Port
	t.Cleanup(func() {
		p.Stop()
		if content, _ := os.ReadFile(p.LocateFile("log")); t.Failed() {
			t.Logf("end of the log of %s:\n%s", name, content[max(0, len(content)-3000):])
		}
	})
	return p
}

// LocateFile returns the path of a file in the program's directory.
func (p *Program) LocateFile(name string) string { return filepath.Join(p.Directory, name) }

// Launch starts command in the program's directory. It inherits no environment variable.
func (p *Program) Launch(command *exec.Cmd) {
	log, err := os.OpenFile(p.LocateFile("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireNoError(p.t, err)
	defer log.Close()
	command.Dir, command.Stdout, command.Stderr = p.Directory, log, log
	command.Env = append(command.Env, "GOMAXPROCS="+os.Getenv("GOMAXPROCS"))
	if command.SysProcAttr == nil {
		command.SysProcAttr = new(syscall.SysProcAttr)
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	requireNoError(p.t, command.Start())
	p.Command = command
}

// Start launches the executable at path, and waits until healthPath answers.
func (p *Program) Start(healthPath string, environment []string, path string, args ...string) {
	command := exec.Command(path, args...)
	command.Env = environment
	p.Launch(command)
	daemontest.WaitUntil(p.t, p.Name+" to start", func() error {
		response, err := http.Get(p.URL + healthPath)
		if err != nil {
			return err
		}
		defer xrpc.DiscardBody(response)
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("status %d", response.StatusCode)
		}
		return nil
	})
}

// Stop kills the process, if it runs.
func (p *Program) Stop() {
	if p.Command != nil {
		_ = p.Command.Process.Kill()
		_ = p.Command.Wait() // Reports the kill.
		p.Command = nil
	}
}

// StartReferenceHost runs the reference PDS. Its handles end in .reference.test.
func StartReferenceHost(t *testing.T, directoryURL, relayURL, viewURL, viewDID string) *Program {
	p := NewProgram(t, "reference PDS")
	script, err := filepath.Abs("../peers/pds.js")
	requireNoError(t, err)
	p.Start("/xrpc/_health", []string{
		"PDS_HOSTNAME=localhost", "PDS_PORT=" + p.Port, "PDS_SERVICE_HANDLE_DOMAINS=.reference.test",
		"PDS_DATA_DIRECTORY=" + p.Directory, "PDS_BLOBSTORE_DISK_LOCATION=" + p.LocateFile("blobs"),
		"PDS_DID_PLC_URL=" + directoryURL, "PDS_CRAWLERS=" + relayURL,
		"PDS_BSKY_APP_VIEW_URL=" + viewURL, "PDS_BSKY_APP_VIEW_DID=" + viewDID,
		"PDS_DEV_MODE=true", "PDS_DISABLE_SSRF_PROTECTION=true", // Its documented settings for loopback URLs.
		"PDS_INVITE_REQUIRED=false", "PDS_JWT_SECRET=" + rand.Text(), "PDS_ADMIN_PASSWORD=" + rand.Text(),
		"PDS_PLC_ROTATION_KEY_K256_PRIVATE_KEY_HEX=" + hex.EncodeToString(signing.GenerateK256().Bytes()[1:]),
	}, GetNodePath(), script)
	return p
}
