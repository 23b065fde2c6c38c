package changestream

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/indexer"
)

// createPost returns the record key of a new post.
func (f *fixture) createPost() string {
	post, err := f.Accounts[0].Post(f.t.Context(), "text")
	if err != nil {
		f.t.Fatal(err)
	}
	return path.Base(post.URI)
}

// readUntilPost returns the times of the events from cursor up to the post with lastKey, by record key.
func (f *fixture) readUntilPost(cursor int64, lastKey string) map[string]int64 {
	times := make(map[string]int64)
	f.readEvents(url.Values{"cursor": {fmt.Sprint(cursor)}}, "", func(event jetstreamEvent) bool {
		times[event.Commit.RKey] = event.Time
		return event.Commit.RKey == lastKey
	})
	return times
}

func TestJetstreamCursorFromAClockThatWasAheadSkipsNoEvent(t *testing.T) {
	f := startFixture(t)
	var offset atomic.Int64
	member := daemontest.Start(t, "indexer", func(node *daemon.Node) (*indexer.Indexer, error) {
		node.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		return indexer.Open(node, indexer.Config{DirectoryURL: f.Directory.URL, Relays: []string{f.Host.URL}, Indexes: f.Indexes, Slots: ids.AllSlots, CacheBytes: 32 << 20})
	})
	t.Cleanup(func() { _ = f.node.Stop() })
	if err := f.routing.Publish(member.Service); err != nil {
		t.Fatal(err)
	}
	createAndRead := func() (key string, eventTime int64) {
		key = f.createPost()
		return key, f.readUntilPost(1, key)[key]
	}
	createAndRead()
	offset.Store(int64(time.Hour))
	_, cursor := createAndRead()
	offset.Store(0)
	var missedKeys []string
	for range 16 { // A binary search then finds only times below the cursor.
		key, _ := createAndRead()
		missedKeys = append(missedKeys, key)
	}
	offset.Store(int64(2 * time.Hour)) // The last post follows the cursor in any case.
	lastKey, _ := createAndRead()
	times := f.readUntilPost(cursor, lastKey)
	for index, key := range missedKeys {
		if times[key] == 0 {
			t.Errorf("post %d after the correction of the clock was skipped", index)
		}
	}
}

func TestKnownIssueJetstreamSkipsTheChangesBeforeARebuild(t *testing.T) {
	f := startFixture(t)
	firstKey := f.createPost()
	cursor := f.readUntilPost(1, firstKey)[firstKey]
	missedKey := f.createPost()
	f.replacePartitions(ids.AllSlots)
	var violation error
	if f.readUntilPost(cursor, f.createPost())[missedKey] == 0 {
		violation = errors.New("a subscription resumed after the rebuild, without an earlier post and without an error")
	}
	knownissue.ExpectFailure(t, violation)
}
