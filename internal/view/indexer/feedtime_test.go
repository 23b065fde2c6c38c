package indexer

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestSeekReportsTrimmedChanges(t *testing.T) {
	view := newTestView(t)
	config := Config{DirectoryURL: view.Directory.URL, Relays: []string{view.Host.URL}, Indexes: view.Indexes, Slots: ids.AllSlots, CacheBytes: 32 << 20, RetentionBytes: 32 << 10}
	partition := daemontest.Start(t, "indexer", func(node *daemon.Node) (*Indexer, error) { return Open(node, config) }).Service
	checkSeek := func(unixMicroseconds int64, isTrimmed bool) error {
		if result, err := partition.SeekFeed(t.Context(), unixMicroseconds); err != nil || result.IsTrimmed != isTrimmed {
			return fmt.Errorf("SeekFeed(%d) = %+v and error = %v, expected IsTrimmed=%t", unixMicroseconds, result, err, isTrimmed)
		}
		return nil
	}
	view.CreateAccounts(1)
	requireNoError(t, checkSeek(1, false))
	daemontest.WaitUntil(t, "the feed is trimmed", func() error {
		view.WriteCommits(20)
		return checkSeek(1, true)
	})
	view.waitUntilMatching(partition)
	requireNoError(t, checkSeek(time.Now().UnixMicro(), false))
}
