package changestream

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestJetstreamResumesAfterABurstOf200000Events(t *testing.T) {
	resumeAfterBurst(t, 200_000)
}

func TestJetstreamCursorFromABurstSkipsNoEvent(t *testing.T) {
	resumeAfterBurst(t, renumberingInterval.Microseconds()/eventTimeStride)
}

// resumeAfterBurst checks that a cursor that follows over eventCount events skips none. The indexer's clock is
// stopped during the burst, so the event rate does not depend on the machine.
func resumeAfterBurst(t *testing.T, eventCount int64) {
	const writesPerCommit = 200
	f := startFixture(t)
	var stoppedTime atomic.Pointer[time.Time]
	member := daemontest.Start(t, "indexer", func(node *daemon.Node) (*indexer.Indexer, error) {
		node.Now = func() time.Time {
			if now := stoppedTime.Load(); now != nil {
				return *now
			}
			return time.Now()
		}
		return indexer.Open(node, indexer.Config{DirectoryURL: f.Directory.URL, Relays: []string{f.Host.URL}, Indexes: f.Indexes, Slots: ids.AllSlots, CacheBytes: 32 << 20})
	})
	t.Cleanup(func() { _ = f.node.Stop() })
	if err := f.routing.Publish(member.Service); err != nil {
		t.Fatal(err)
	}
	readPostTimes := func(cursor int64, lastKey string) map[string]int64 {
		times := make(map[string]int64)
		f.readEvents(url.Values{"cursor": {fmt.Sprint(cursor)}, "wantedCollections": {"app.bsky.feed.post"}}, "", func(event jetstreamEvent) bool {
			times[event.Commit.RKey] = event.Time
			return event.Commit.RKey == lastKey
		})
		return times
	}
	readPostTimes(1, f.createPost())
	burstTime := time.Now()
	stoppedTime.Store(&burstTime)
	for commitIndex := range eventCount/writesPerCommit + 10 {
		var writes []any
		for index := range writesPerCommit {
			write := map[string]any{"$type": "com.atproto.repo.applyWrites#delete", "collection": "test.example.item", "rkey": fmt.Sprint(index)}
			if commitIndex%2 == 0 {
				write["$type"], write["value"] = "com.atproto.repo.applyWrites#create", map[string]any{"$type": "test.example.item"}
			}
			writes = append(writes, write)
		}
		if _, err := f.Accounts[0].Write(t.Context(), "applyWrites", map[string]any{"writes": writes}); err != nil {
			t.Fatal(err)
		}
		if commitIndex%50 == 49 { // The repair of a backlog would omit events.
			f.waitForNewPost()
		}
	}
	cursorKey, nextKey := f.createPost(), f.createPost()
	times := readPostTimes(1, nextKey)
	time.Sleep(time.Until(time.UnixMicro(times[nextKey])))
	stoppedTime.Store(nil)
	lastKey := f.createPost()
	if resumed := readPostTimes(times[cursorKey], lastKey); len(resumed) != 3 || resumed[nextKey] != times[nextKey] {
		t.Errorf("times from cursor=%d = %v, expected 3 posts, with %s at %d", times[cursorKey], resumed, nextKey, times[nextKey])
	}
	if err := f.routing.Publish(trimmedPartition{member.Service, eventCount / writesPerCommit / 2}); err != nil {
		t.Fatal(err)
	}
	if readPostTimes(times[cursorKey], lastKey)[nextKey] == 0 {
		t.Errorf("cursor=%d in a trimmed feed skips the event with time_us=%d", times[cursorKey], times[nextKey])
	}
}

// waitForNewPost creates a post, and returns once a live subscription has received it.
func (f *fixture) waitForNewPost() {
	f.t.Helper()
	c, err := f.dialJetstream(url.Values{"wantedCollections": {"app.bsky.feed.post"}})
	if err != nil {
		f.t.Fatal(err)
	}
	defer c.conn.Close()
	var event jetstreamEvent
	for key := f.createPost(); event.Commit.RKey != key; {
		payload, err := wsutil.ReadServerText(c.reader)
		if err := errors.Join(err, json.Unmarshal(payload, &event)); err != nil {
			f.t.Fatalf("waiting for the post %s: %v", key, err)
		}
	}
}

// trimmedPartition retains only the changes after trimmedOffset.
type trimmedPartition struct {
	*indexer.Indexer
	trimmedOffset int64
}

func (p trimmedPartition) SeekFeed(ctx context.Context, unixMicroseconds int64) (viewstate.SeekResult, error) {
	result, err := p.Indexer.SeekFeed(ctx, unixMicroseconds)
	result.Offset, result.IsTrimmed = max(result.Offset, p.trimmedOffset), result.Offset <= p.trimmedOffset
	return result, err
}
