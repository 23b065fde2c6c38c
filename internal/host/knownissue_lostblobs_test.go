package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueAccountStatusCountsTheBlobsOfALostArchive(t *testing.T) {
	f, _ := newFixtureWithBlobStore(t)
	f.referenceBlob(f.alice, "key", "text/plain", generateContent(100))
	f.check(f.host.Stop())
	f.host.Config.Archive, f.host.Config.IsNewService = archivetest.NewLocation(), true
	f.host.Start()
	f.host.WaitUntilReady()
	var violation error
	if count := f.query(f.alice.Client, "com.atproto.server.checkAccountStatus", nil)["importedBlobs"]; count != 0.0 {
		violation = fmt.Errorf("importedBlobs = %v, expected 0", count)
	}
	knownissue.ExpectFailure(t, violation)
}
