package host_test

import (
	"fmt"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
)

func TestRestartedRelayLearnsTheMembersOfAHostAgain(t *testing.T) {
	f := newRestoreFixture(t, 3)
	f.check(f.cluster.Members[0].Stop())
	f.cluster.WaitForLeader()
	secondRelay := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: f.directory.URL, HostURLs: []string{f.cluster.URL}})
	})
	checkConnection := func() error {
		var status relay.HostStatus
		err := secondRelay.Client().Query(t.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {f.cluster.URL}}, &status)
		if err == nil && (status.Status != "active" || status.AccountCount == 0) {
			return fmt.Errorf("status = %+v", status)
		}
		return err
	}
	daemontest.WaitUntil(t, "the relay follows the host", checkConnection)
	daemontest.WaitUntil(t, "the relay has the account", func() error {
		return secondRelay.Client().Query(t.Context(), "com.atproto.sync.getLatestCommit", url.Values{"did": {string(f.alice.DID)}}, nil)
	})
	f.check(secondRelay.Stop())
	secondRelay.Start()
	daemontest.WaitUntil(t, "the restarted relay follows the host", checkConnection)
}
