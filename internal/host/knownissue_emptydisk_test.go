package host_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueHostOnAnEmptyDiskDeniesTheAccountsThatItsRelayHas(t *testing.T) {
	f := newFixture(t)
	relayClient := f.attachRelay()
	f.waitForRelay(relayClient, f.alice.DID, f.post(f.alice).Commit.CID)
	f.check(f.host.Stop())
	f.host.Config.DataDir = t.TempDir()
	f.host.Start()
	var violation error
	for deadline := time.Now().Add(30 * time.Second); violation == nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if _, err := hostapi.NewClient(http.DefaultClient, f.host.URL).GetRepoStatus(t.Context(), f.alice.DID); xrpc.HasErrorName(err, "RepoNotFound") {
			violation = fmt.Errorf("getRepoStatus of an account that the directory and the relay place on this host: %w", err)
		}
	}
	knownissue.ExpectFailure(t, violation)
}

// The new host and the directory have the disks and flags of a new network.
func TestKnownIssueNewHostSignsUpInTheSecondLogOfADirectory(t *testing.T) {
	f := newFixture(t)
	var bob *hosttest.Account
	f.runWithEmptyDirectory(func() { bob = hosttest.Start(t, f.directory.URL).CreateAccount("bob") })
	_, err := f.directory.PLC.FetchHead(t.Context(), bob.DID)
	knownissue.ExpectFailure(t, err)
}
