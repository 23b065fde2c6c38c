package host_test

import (
	"errors"
	"net/url"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/relay"
)

func TestHostOnAnEmptyDiskDoesNotDenyTheAccountsThatItsRelayHas(t *testing.T) {
	f := newFixture(t)
	relayClient := f.attachRelay()
	daemontest.WaitUntil(t, "the relay has a cursor", func() error {
		var status relay.HostStatus
		err := relayClient.XRPC.Query(t.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {netclient.Hostname(f.host.URL)}}, &status)
		if status.Seq == 0 {
			f.post(f.alice)
			return errors.Join(err, errors.New("seq is 0"))
		}
		return nil
	})
	var isReachable atomic.Bool
	relayURLs := []string{f.startRelayGateway(relayClient, &isReachable)}
	f.check(f.host.Stop())
	f.host.Config.DataDir, f.host.HostConfig.RelayURLs = t.TempDir(), relayURLs
	f.host.Start()
	f.waitForRecoveryError("has not confirmed that this host is new")
	isReachable.Store(true)
	f.waitForRecoveryError("restore a backup")

	f.restartWith(func() { f.host.HostConfig.RelayURLs = nil })
	f.restartWith(func() { f.host.HostConfig.RelayURLs = relayURLs })
	bob := f.host.CreateAccount("bob")
	f.waitForRelay(relayClient, bob.DID, f.post(bob).Commit.CID)
}
