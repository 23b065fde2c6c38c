package host_test

import (
	"testing"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/testing/knownissue"
)

// The new host and the directory have the disks and flags of a new network.
func TestKnownIssueNewHostSignsUpInTheSecondLogOfADirectory(t *testing.T) {
	f := newFixture(t)
	var bob *hosttest.Account
	f.runWithEmptyDirectory(func() { bob = hosttest.Start(t, f.directory.URL).CreateAccount("bob") })
	_, err := f.directory.PLC.FetchHead(t.Context(), bob.DID)
	knownissue.ExpectFailure(t, err)
}
