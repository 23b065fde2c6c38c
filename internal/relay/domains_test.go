package relay_test

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestBanOfADomainCoversPresentAndFutureHosts(t *testing.T) {
	directory := identitytest.Start(t)
	server := hosttest.Start(t, directory.URL, func(h *hosttest.Host) { h.Config.PublicURL = strings.Replace(h.URL, "localhost", "big.club.test", 1) })
	hostURL := server.Config.PublicURL
	n := &network{t: t, directory: directory, host: server}
	n.relay = daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: directory.URL, HostURLs: []string{hostURL}})
	}, func(config *daemon.Config) {
		config.Archive = archivetest.NewLocation()
		config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) { // Every name is on loopback.
			_, port, _ := net.SplitHostPort(address)
			return new(net.Dialer).DialContext(ctx, network, "127.0.0.1:"+port)
		}
	})
	setBan := func(domain string, isBanned bool) (list relay.DomainList, err error) {
		client := n.relay.Client()
		client.Token, _ = daemon.ReadSecretFile(filepath.Join(n.relay.Config.DataDir, daemon.AdminTokenFileName))
		err = client.Procedure(t.Context(), relay.MethodUpdateDomain, relay.DomainUpdate{Domain: domain, Banned: &isBanned}, &list)
		return list, err
	}
	alice := server.CreateAccount("alice")
	firstRev := n.post(alice)
	n.waitForHead(alice.DID, firstRev)

	for domain, expected := range map[string]string{"https://club.test": "InvalidRequest", "club.test:443": "InvalidRequest", "": "InvalidRequest", "other.test": "DomainNotFound"} {
		if _, err := setBan(domain, false); !xrpc.HasErrorName(err, expected) {
			t.Errorf("domain=%q: error = %v, expected %s", domain, err, expected)
		}
	}
	_, _ = setBan("lub.test", true) // The next list shows a failure.
	list, err := setBan(" *.Club.test.", true)
	if expected := []relay.BannedDomain{{Domain: "club.test", HostCount: 1}, {Domain: "lub.test"}}; err != nil || !slices.Equal(list.Domains, expected) {
		t.Fatalf("the bans are %+v, with error %v; expected %+v", list, err, expected)
	}
	n.relay.Restart()
	n.relay.WaitUntilReady()
	bannedRev := n.post(alice)
	for _, hostname := range []string{hostURL, "club.test", "a.new.club.test:8443", "\uff43lub.test", "new\u3002club.test"} {
		if err := n.requestCrawl(hostname); !xrpc.HasErrorName(err, "HostBanned") {
			t.Errorf("requestCrawl of %s: error = %v, expected HostBanned", hostname, err)
		}
	}
	if head, _ := n.getAPI().GetLatestCommit(t.Context(), alice.DID); head.Rev > firstRev {
		t.Errorf("the relay has rev=%s of the banned host, expected %s", head.Rev, firstRev)
	}
	if _, err := setBan("club.test", false); err != nil {
		t.Fatal(err)
	}
	n.waitForHead(alice.DID, bannedRev)
}
