//go:build linux

package peers

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/test/peers/peertest"
)

// program adds the checks of this package to a peer's process.
type program struct {
	*peertest.Program
	t *testing.T
}

func newProgram(t *testing.T, name string) *program { return &program{peertest.NewProgram(t, name), t} }

func startReferenceHost(t *testing.T, n *network) *program {
	return &program{peertest.StartReferenceHost(t, n.directory.URL, n.relay.URL, n.view.URL, n.view.DID), t}
}

// runSQL runs a statement on one of the program's SQLite files, and returns the first value.
func (p *program) runSQL(fileName, statement string, parameters ...string) string {
	output, err := peertest.ReadOutput(exec.Command(peertest.GetNodePath(), append([]string{"sqlite.js", p.LocateFile(fileName), statement}, parameters...)...))
	requireNoError(p.t, err)
	return output
}

// startIndigoRelay lists the hosts in the relay's database, because its requestCrawl takes only public hosts.
func startIndigoRelay(p *program, directoryURL string, hosts []cluster.Node) {
	start := func() {
		p.Start("/xrpc/_health", []string{"LOG_LEVEL=warn"}, filepath.Join(os.Getenv(indigoVariable), "relay"), "--plc-host", directoryURL,
			"serve", "--bind", "127.0.0.1:"+p.Port, "--metrics-listen", "127.0.0.1:"+peertest.ReservePort(p.t),
			"--db-url", "sqlite://"+p.LocateFile("relay.sqlite"), "--persist-dir", p.LocateFile("events"), "--trusted-domains", "localhost")
	}
	start() // Creates the tables.
	p.Stop()
	for _, host := range hosts {
		p.runSQL("relay.sqlite", "INSERT INTO host (hostname, no_ssl, trusted, status, account_limit, last_seq) VALUES (?, true, true, 'active', 1000000, -1)",
			netclient.Hostname(host.URL))
	}
	start()
	for _, host := range hosts { // The relay reads only events that follow its connection.
		waitForMetric(p.t, host.URL, "mumble_stream_subscribers", 2)
	}
}

func startTap(t *testing.T, n *network) *program { return startTapWith(t, n, "--full-network") }

// startTapWith takes the flag that selects the repositories.
func startTapWith(t *testing.T, n *network, selectionFlag string) *program {
	p := newProgram(t, "tap")
	p.Start("/health", nil, filepath.Join(os.Getenv(indigoVariable), "tap"), "run", "--bind", "127.0.0.1:"+p.Port,
		"--db-url", "sqlite://"+p.LocateFile("tap.sqlite"), "--plc-url", n.directory.URL, "--relay-url", n.relay.URL,
		selectionFlag, "--disable-acks", "--log-level", "warn")
	return p
}
