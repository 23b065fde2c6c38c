package host_test

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueEmptyRelayKnowsOnlyTheHostMemberThatIsDown(t *testing.T) {
	f := newRestoreFixture(t, 3)
	f.check(f.cluster.Members[0].Stop())
	f.cluster.WaitForLeader()
	emptyRelay := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: f.directory.URL, HostURLs: []string{f.cluster.URL}})
	})
	var err error
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, err = (hostapi.Client{XRPC: emptyRelay.Client()}).GetLatestCommit(t.Context(), f.alice.DID); err == nil {
			break
		}
	}
	knownissue.ExpectFailure(t, err)
}
