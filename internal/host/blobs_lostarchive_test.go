package host_test

import (
	"fmt"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestBlobsOfALostArchiveAreListedAsMissing(t *testing.T) {
	f, _ := newFixtureWithBlobStore(t)
	contents := [][]byte{generateContent(100), generateContent(200), generateContent(300)}
	for index, content := range contents {
		f.referenceBlob(f.alice, fmt.Sprint("key", index), "text/plain", content)
	}
	f.check(f.host.Stop())
	f.host.Config.Archive, f.host.Config.IsNewService = archivetest.NewLocation(), true
	f.host.Start()
	expectMissing := func(expectedCount int) error {
		missingCount := 0
		for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
			page := f.query(f.alice.Client, "com.atproto.repo.listMissingBlobs", url.Values{"limit": {"2"}, "cursor": {cursor}})
			missingCount += len(page["blobs"].([]any))
			cursor, _ = page["cursor"].(string)
		}
		if missingCount != expectedCount {
			return fmt.Errorf("%d blobs are missing, expected %d", missingCount, expectedCount)
		}
		return nil
	}
	daemontest.WaitUntil(t, "the host has registered in the new archive", func() error { return expectMissing(len(contents)) })
	f.referenceBlob(f.alice, "", "text/plain", contents[1])
	f.check(expectMissing(len(contents) - 1))
}
