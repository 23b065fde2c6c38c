package relay_test

import (
	"net/url"
	"testing"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestRelayThatWaitsForTheDirectoryReportsItsStoredCursor(t *testing.T) {
	directory := identitytest.Start(t)
	n := &network{t: t, host: hosttest.Start(t, directory.URL)}
	alice := n.host.CreateAccount("alice")
	n.relay = daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: directory.URL, HostURLs: []string{n.host.URL}})
	})
	n.waitForHostStatus("active")
	n.waitForHead(alice.DID, n.post(alice))
	for _, stopNode := range []func() error{n.relay.Stop, directory.Stop} {
		if err := stopNode(); err != nil {
			t.Fatal(err)
		}
	}
	n.relay.Start()
	var status relay.HostStatus
	err := n.relay.Client().Query(t.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {n.host.URL}}, &status)
	if err != nil || status.Seq == 0 {
		t.Errorf("seq = %d, error = %v; expected the stored cursor", status.Seq, err)
	}
}
