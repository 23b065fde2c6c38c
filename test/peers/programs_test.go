//go:build linux

package peers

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
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/freeport"
	"mumble.social/mumble/internal/platform/netclient"
)

// program is a peer's process, with a fixed port and a directory of its own.
type program struct {
	t         *testing.T
	name      string
	port      string
	url       string
	directory string
	command   *exec.Cmd // Nil while the program is stopped.
}

func reservePort(t *testing.T) string {
	reservation, err := freeport.Reserve()
	requireNoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation.String()
}

func newProgram(t *testing.T, name string) *program {
	p := &program{t: t, name: name, port: reservePort(t), directory: t.TempDir()}
	p.url = "http://localhost:" + p.port
	t.Cleanup(func() {
		p.stop()
		if content, _ := os.ReadFile(p.locateFile("log")); t.Failed() {
			t.Logf("end of the log of %s:\n%s", name, content[max(0, len(content)-3000):])
		}
	})
	return p
}

func (p *program) locateFile(name string) string {
	return filepath.Join(p.directory, name)
}

// start waits until healthPath answers. The program inherits no environment variable.
func (p *program) start(healthPath string, environment []string, path string, args ...string) {
	log, err := os.OpenFile(p.locateFile("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireNoError(p.t, err)
	defer log.Close()
	command := exec.Command(path, args...)
	command.Dir, command.Stdout, command.Stderr = p.directory, log, log
	command.Env = append(environment, "GOMAXPROCS="+os.Getenv("GOMAXPROCS"))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(p.t, command.Start())
	p.command = command
	daemontest.WaitUntil(p.t, p.name+" to start", func() error {
		response, err := http.Get(p.url + healthPath)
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

func (p *program) stop() {
	if p.command != nil {
		_ = p.command.Process.Kill()
		_ = p.command.Wait() // Reports the kill.
		p.command = nil
	}
}

// runSQL runs a statement on one of the program's SQLite files, and returns the first value.
func (p *program) runSQL(fileName, statement string, parameters ...string) string {
	output, err := readOutput(exec.Command(os.Getenv(nodeVariable), append([]string{"sqlite.js", p.locateFile(fileName), statement}, parameters...)...))
	requireNoError(p.t, err)
	return output
}

func startReferenceHost(t *testing.T, n *network) *program {
	p := newProgram(t, "reference PDS")
	script, err := filepath.Abs("pds.js")
	requireNoError(t, err)
	p.start("/xrpc/_health", []string{
		"PDS_HOSTNAME=localhost", "PDS_PORT=" + p.port, "PDS_SERVICE_HANDLE_DOMAINS=.reference.test",
		"PDS_DATA_DIRECTORY=" + p.directory, "PDS_BLOBSTORE_DISK_LOCATION=" + p.locateFile("blobs"),
		"PDS_DID_PLC_URL=" + n.directory.URL, "PDS_CRAWLERS=" + n.relay.URL,
		"PDS_BSKY_APP_VIEW_URL=" + n.view.URL, "PDS_BSKY_APP_VIEW_DID=" + n.view.DID,
		"PDS_DEV_MODE=true", "PDS_DISABLE_SSRF_PROTECTION=true", // Its documented settings for loopback URLs.
		"PDS_INVITE_REQUIRED=false", "PDS_JWT_SECRET=" + rand.Text(), "PDS_ADMIN_PASSWORD=" + rand.Text(),
		"PDS_PLC_ROTATION_KEY_K256_PRIVATE_KEY_HEX=" + hex.EncodeToString(signing.GenerateK256().Bytes()[1:]),
	}, os.Getenv(nodeVariable), script)
	return p
}

// startIndigoRelay lists the hosts in the relay's database, because its requestCrawl takes only public hosts.
func startIndigoRelay(p *program, directoryURL string, hosts []cluster.Node) {
	start := func() {
		p.start("/xrpc/_health", []string{"LOG_LEVEL=warn"}, filepath.Join(os.Getenv(indigoVariable), "relay"), "--plc-host", directoryURL,
			"serve", "--bind", "127.0.0.1:"+p.port, "--metrics-listen", "127.0.0.1:"+reservePort(p.t),
			"--db-url", "sqlite://"+p.locateFile("relay.sqlite"), "--persist-dir", p.locateFile("events"), "--trusted-domains", "localhost")
	}
	start() // Creates the tables.
	p.stop()
	for _, host := range hosts {
		p.runSQL("relay.sqlite", "INSERT INTO host (hostname, no_ssl, trusted, status, account_limit, last_seq) VALUES (?, true, true, 'active', 1000000, -1)",
			netclient.Hostname(host.URL))
	}
	start()
	for _, host := range hosts { // The relay reads only events that follow its connection.
		waitForMetric(p.t, host.URL, "mumble_stream_subscribers", 2)
	}
}

func startTap(t *testing.T, n *network) *program {
	p := newProgram(t, "tap")
	p.start("/health", nil, filepath.Join(os.Getenv(indigoVariable), "tap"), "run", "--bind", "127.0.0.1:"+p.port,
		"--db-url", "sqlite://"+p.locateFile("tap.sqlite"), "--plc-url", n.directory.URL, "--relay-url", n.relay.URL,
		"--full-network", "--disable-acks", "--log-level", "warn")
	return p
}
