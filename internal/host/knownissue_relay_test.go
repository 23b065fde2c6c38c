package host_test

import (
	"errors"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueEmptyRelayKnowsOnlyTheHostMemberThatIsDown(t *testing.T) {
	f := newRestoreFixture(t, 3)
	f.check(f.relayInstance.Stop())
	identitytest.CreatePopulation(t, f.directory.URL, f.cluster.URL, 1) // It lacks the host's key.
	knownissue.ExpectFailure(t, readFromEmptyRelay(t, f, 3*time.Second))
}

func TestEmptyRelayLearnsTheMembersOfAHostFromTheDirectory(t *testing.T) {
	f := newRestoreFixture(t, 3)
	f.check(f.relayInstance.Stop())
	f.check(readFromEmptyRelay(t, f, 2*daemontest.Timeout)) // A lost announcement is repeated after 30 s.
}

func TestEmptyRelayLearnsTheMembersOfAHostFromAnotherRelay(t *testing.T) {
	f := newRestoreFixture(t, 3)
	f.check(readFromEmptyRelay(t, f, 30*time.Second))
}

func TestEmptyRelayLearnsTheMembersOfAHostThatRequestsACrawl(t *testing.T) {
	f := newRestoreFixture(t, 3)
	restartRelayWithoutTheFirstMember(f)
}

func TestEmptyRelayTakesTheMembersOfAHostFromItsArchive(t *testing.T) {
	f := newRestoreFixture(t, 3, func(f *restoreFixture) {
		f.relayInstance.Config.Archive = archivetest.NewLocation()
		f.relayInstance.Restart()
	})
	identitytest.CreatePopulation(t, f.directory.URL, f.cluster.URL, 1) // It lacks the host's key.
	restartRelayWithoutTheFirstMember(f)
}

// restartRelayWithoutTheFirstMember returns once the fixture's relay, which lacks --host, has the account on an empty disk.
func restartRelayWithoutTheFirstMember(f *restoreFixture) {
	f.check(errors.Join(f.relayInstance.Stop(), f.cluster.Members[0].Stop()))
	f.cluster.WaitForLeader()
	f.relayInstance.Config.DataDir = f.TempDir()
	f.relayInstance.Start()
	daemontest.WaitUntil(f, "the relay has the account", func() error {
		_, err := f.relay.GetLatestCommit(f.Context(), f.alice.DID)
		return err
	})
}

// readFromEmptyRelay stops the member at the host's URL, starts a relay, and returns its last error for the account.
func readFromEmptyRelay(t *testing.T, f *restoreFixture, timeout time.Duration) error {
	f.check(f.cluster.Members[0].Stop())
	f.cluster.WaitForLeader()
	emptyRelay := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: f.directory.URL, HostURLs: []string{f.cluster.URL}})
	})
	var err error
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, err = (hostapi.Client{XRPC: emptyRelay.Client()}).GetLatestCommit(t.Context(), f.alice.DID); err == nil {
			break
		}
	}
	return err
}
