package host_test

import (
	"fmt"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/testing/knownissue"
)

// startWithALostBlob returns a host whose new archive has one of the account's two blobs.
func startWithALostBlob(t *testing.T) (*fixture, *objectstoretest.Faulty) {
	f, _ := newFixtureWithBlobStore(t)
	f.referenceBlob(f.alice, "lost", "text/plain", generateContent(100))
	f.check(f.host.Stop())
	location, store := archivetest.NewFaultyLocation()
	f.host.Config.Archive, f.host.Config.IsNewService = location, true
	f.host.Start()
	f.host.WaitUntilReady()
	f.referenceBlob(f.alice, "stored", "text/plain", generateContent(100))
	return f, store
}

func TestAccountStatusOmitsTheBlobsOfALostArchive(t *testing.T) {
	f, _ := startWithALostBlob(t)
	if status := f.query(f.alice.Client, "com.atproto.server.checkAccountStatus", nil); status["importedBlobs"] != 1.0 || status["expectedBlobs"] != 2.0 {
		t.Errorf("status = %v, expected importedBlobs=1 and expectedBlobs=2", status)
	}
}

func TestKnownIssueAccountStatusCountsTheLostBlobsThatItCannotCheck(t *testing.T) {
	f, store := startWithALostBlob(t)
	store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		return objectstoretest.Fault{IsRefused: strings.Contains(request.Key, "blobs/")}
	})
	var violation error
	if count := f.query(f.alice.Client, "com.atproto.server.checkAccountStatus", nil)["importedBlobs"]; count != 1.0 {
		violation = fmt.Errorf("importedBlobs = %v, expected 1", count)
	}
	knownissue.ExpectFailure(t, violation)
}
