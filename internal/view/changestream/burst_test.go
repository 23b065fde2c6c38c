package changestream

import (
	"fmt"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/indexer"
)

func TestJetstreamResumesAfterABurstOf200000Events(t *testing.T) {
	if err := resumeAfterBurst(t, 200_000); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueJetstreamCursorFromABurstSkipsEvents(t *testing.T) {
	knownissue.ExpectFailure(t, resumeAfterBurst(t, renumberingInterval.Microseconds()/eventTimeStride))
}

// resumeAfterBurst returns an error if a cursor that follows over eventCount events skips one. The indexer's clock is
// stopped during the burst, so the event rate does not depend on the machine.
func resumeAfterBurst(t *testing.T, eventCount int64) error {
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
			readPostTimes(1, f.createPost())
		}
	}
	cursorKey, nextKey := f.createPost(), f.createPost()
	times := readPostTimes(1, nextKey)
	time.Sleep(time.Until(time.UnixMicro(times[nextKey])))
	stoppedTime.Store(nil)
	var violation error
	if readPostTimes(times[cursorKey], f.createPost())[nextKey] == 0 {
		violation = fmt.Errorf("cursor=%d skips the event with time_us=%d", times[cursorKey], times[nextKey])
	}
	return violation
}
