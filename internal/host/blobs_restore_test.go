package host_test

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

func TestRestoreToAnEarlierTimeFindsItsBlobs(t *testing.T) {
	f, store := newFixtureWithBlobStore(t)
	earlier, later := generateContent(3<<20), generateContent(100)
	earlierParams := f.referenceBlob(f.alice, "key", "text/plain", earlier)
	f.check(f.host.Service.GetGroup().WaitUntilArchived(t.Context()))
	time.Sleep(10 * time.Millisecond)
	restoredAt := time.Now()
	time.Sleep(10 * time.Millisecond)
	laterParams := f.referenceBlob(f.alice, "key", "text/plain", later)
	f.check(f.host.Service.CollectBlobs(t.Context(), time.Now().Add(blobs.GracePeriod+time.Minute)))
	f.expectError(f.tryReference(f.alice, earlier, len(earlier)), "BlobNotFound")

	f.check(f.host.Stop())
	f.check(os.RemoveAll(f.host.Config.DataDir))
	log := logarchive.New(f.host.Config.Archive.OpenService("host", f.host.URL, ""), logarchive.Options{}, time.Now)
	_, err := replication.RestoreArchive(t.Context(), vfs.Default, f.host.Config.DataDir, "host", log, restoredAt)
	f.check(err)
	f.host.Restart()
	f.expectBlob(earlierParams, earlier)
	_, err = f.download(f.host.API.XRPC, getBlob, laterParams)
	f.expectError(err, "BlobNotFound")

	// The restored state knows neither the later object nor the mark of the earlier one.
	f.check(f.host.Service.MarkOrphanedBlobs(t.Context(), time.Now().Add(blobs.GracePeriod+time.Minute)))
	f.check(f.host.Service.CollectBlobs(t.Context(), time.Now().Add(beyondRetention)))
	store.expectCount(1)
	f.expectBlob(earlierParams, earlier)
}
