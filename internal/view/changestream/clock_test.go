package changestream

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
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

// rebuildWithClockOffset replaces the partitions with one whose clock is ahead by offset, in nanoseconds.
func (f *fixture) rebuildWithClockOffset(offset *atomic.Int64) {
	member := daemontest.Start(f.t, "indexer", func(node *daemon.Node) (*indexer.Indexer, error) {
		node.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		return indexer.Open(node, indexer.Config{DirectoryURL: f.Directory.URL, Relays: []string{f.Host.URL}, Indexes: f.Indexes, Slots: ids.AllSlots, CacheBytes: 32 << 20})
	})
	f.t.Cleanup(func() { _ = f.node.Stop() })
	if err := f.routing.Publish(member.Service); err != nil {
		f.t.Fatal(err)
	}
}

func TestJetstreamCursorFromAClockThatWasAheadSkipsNoEvent(t *testing.T) {
	f := startFixture(t)
	var offset atomic.Int64
	f.rebuildWithClockOffset(&offset)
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

// expectGap checks that a subscription at cursor is closed before any event, and returns the cursor in the reason.
func (f *fixture) expectGap(cursor int64) (gapEnd int64) {
	f.t.Helper()
	c, err := f.dialJetstream(url.Values{"cursor": {fmt.Sprint(cursor)}})
	if err != nil {
		f.t.Fatal(err)
	}
	defer c.conn.Close()
	event, err := wsutil.ReadServerText(c.reader)
	closure, _ := errors.AsType[wsutil.ClosedError](err)
	if _, scanErr := fmt.Sscanf(closure.Reason, "OutdatedCursor: events before cursor=%d", &gapEnd); scanErr != nil {
		f.t.Fatalf("event = %s and error = %v at cursor=%d, expected a close frame that reports the gap", event, err, cursor)
	}
	return gapEnd
}

func TestJetstreamReportsTheGapBeforeARebuild(t *testing.T) {
	f := startFixture(t)
	firstKey := f.createPost()
	cursor := f.readUntilPost(1, firstKey)[firstKey]
	f.createPost()
	f.replacePartitions(ids.AllSlots)
	laterKey := f.createPost()
	laterCursor := f.readUntilPost(f.expectGap(cursor), laterKey)[laterKey]
	f.readUntilPost(laterCursor, laterKey)
	f.readUntilPost(cursor-indexer.DefaultRetentionAge.Microseconds(), laterKey) // An expired cursor starts at the oldest change.
}

func TestJetstreamGapEndsAtTheCorrectionOfAClockThatWasAhead(t *testing.T) {
	f := startFixture(t)
	cursor := time.Now().UnixMicro()
	f.createPost()
	var offset atomic.Int64
	offset.Store(int64(2 * time.Minute))
	f.rebuildWithClockOffset(&offset)
	offset.Store(0)
	key := f.createPost()
	f.readUntilPost(f.readUntilPost(1, key)[key], key)
	f.expectGap(cursor)
}

// rebuildOtherSlots keeps the partition of the first account, and replaces the other with partitionCount empty ones.
func (f *fixture) rebuildOtherSlots(partitionCount int) {
	intact, lost := f.indexers[0].Service, f.indexers[1].Service
	if lost.Slots().Contains(f.Accounts[0].DID.Slot()) {
		intact, lost = lost, intact
	}
	ranges, slotCount := []ids.SlotRange{intact.Slots()}, ids.SlotCount/2/partitionCount
	for first := lost.Slots().First; first < lost.Slots().Last; first += slotCount {
		slots := ids.SlotRange{First: first, Last: first + slotCount - 1}
		for !slots.Contains(f.Accounts[len(f.Accounts)-1].DID.Slot()) { // A partition without accounts has no gap.
			f.CreateAccounts(1)
		}
		ranges = append(ranges, slots)
	}
	f.replacePartitions(ranges...)
	partitions := []viewstate.Partition{intact}
	for _, rebuilt := range f.indexers[len(f.indexers)-partitionCount:] {
		partitions = append(partitions, rebuilt.Service)
	}
	if err := f.routing.Publish(partitions...); err != nil {
		f.t.Fatal(err)
	}
}

// readTimesUntilPost returns the times of all events from cursor up to the post with lastKey.
func (f *fixture) readTimesUntilPost(cursor int64, lastKey string) (times []int64) {
	f.readEvents(url.Values{"cursor": {fmt.Sprint(cursor)}}, "", func(event jetstreamEvent) bool {
		times = append(times, event.Time)
		return event.Commit.RKey == lastKey
	})
	return times
}

// replayAndResume writes records, and checks that a replay from the start resumes at each of its times, and that plus 1.
func (f *fixture) replayAndResume() (times []int64) {
	f.WriteRecords(f.Accounts[0], 8, 100) // The events of one change have adjacent times.
	key := f.createPost()
	times = f.readTimesUntilPost(1, key)
	for index, eventTime := range times {
		for increment := range min(2, len(times)-index) {
			if resumed := f.readTimesUntilPost(eventTime+int64(increment), key); !slices.Equal(resumed, times[index+increment:]) {
				f.t.Errorf("times from cursor=%d+%d = %v, expected %v", eventTime, increment, resumed, times[index+increment:])
			}
		}
	}
	return times
}

func TestJetstreamResumesAtEveryCursorSinceTheLastRebuildAndAtNoOther(t *testing.T) {
	f := startFixture(t)
	var earlierTimes []int64
	for _, partitionCount := range []int{1, 1, 2} {
		earlierTimes = append(earlierTimes, f.replayAndResume()...)
		f.rebuildOtherSlots(partitionCount)
		for _, cursor := range earlierTimes {
			f.expectGap(cursor - 1)
			f.expectGap(cursor)
			f.expectGap(cursor + 1)
		}
	}
	horizon := f.expectGap(earlierTimes[0])
	if times := f.replayAndResume(); times[0] < horizon {
		t.Errorf("a replay starts at time_us=%d, before the horizon %d", times[0], horizon)
	}
}

func TestChangesOfEarlierFormatsKeepTheirEventTimes(t *testing.T) {
	var numbering eventNumbering
	var times []int64
	for _, hasSpacedTimes := range []bool{false, false, true, true, true, false} {
		times = append(times, numbering.assignTime(&viewstate.Change{Time: 101, HasSpacedTimes: hasSpacedTimes}, 1))
	}
	if expected := []int64{101, 102, 105, 110, 115, 120}; !slices.Equal(times, expected) {
		t.Errorf("times = %v, expected %v", times, expected)
	}
}

func TestEventTimeIsNotAWholeMillisecond(t *testing.T) {
	if eventTime := new(eventNumbering).assignTime(&viewstate.Change{Time: 999, HasSpacedTimes: true}, 1); eventTime != 1005 {
		t.Errorf("time = %d, expected 1005", eventTime)
	}
}
