package changestream

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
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

func TestJetstreamResumesAReplayThatBeganAfterARebuild(t *testing.T) {
	f := startFixture(t)
	key := f.createPost()
	f.readUntilPost(1, key)
	f.WriteRecords(f.Accounts[0], 8, 100) // The events of one change have adjacent times.
	key = f.createPost()
	readTimes := func(cursor int64) (times []int64) {
		f.readEvents(url.Values{"cursor": {fmt.Sprint(cursor)}}, "", func(event jetstreamEvent) bool {
			times = append(times, event.Time)
			return event.Commit.RKey == key
		})
		return times
	}
	expectResumption := func(times []int64) {
		for index, eventTime := range times[:len(times)-1] {
			for increment := range 2 {
				if resumed := readTimes(eventTime + int64(increment)); !slices.Equal(resumed, times[index+increment:]) {
					t.Errorf("times from cursor=%d+%d = %v, expected %v", eventTime, increment, resumed, times[index+increment:])
				}
			}
		}
		if last := times[len(times)-1:]; !slices.Equal(readTimes(last[0]), last) {
			t.Errorf("times from cursor=%d differ from %v", last[0], last)
		}
	}
	earlierTimes := readTimes(1)
	expectResumption(earlierTimes)
	f.rebuildOtherSlots(1)
	replayedTimes := readTimes(1)
	expectResumption(replayedTimes)
	unusedReplayTime := replayedTimes[len(replayedTimes)-1] + eventTimeStride
	for _, cursor := range append(earlierTimes, unusedReplayTime) {
		f.expectGap(cursor - 1)
		f.expectGap(cursor)
		f.expectGap(cursor + 1)
	}
}

func TestChangesOfEarlierFormatsKeepTheirEventTimes(t *testing.T) {
	numbering := eventNumbering{gapEnd: 115}
	var times []int64
	for _, hasSpacedTimes := range []bool{false, false, true, true, true, false} {
		times = append(times, numbering.assignTime(&viewstate.Change{Time: 101, HasSpacedTimes: hasSpacedTimes}, 1))
	}
	if expected := []int64{101, 102, 107, 112, 115, 120}; !slices.Equal(times, expected) {
		t.Errorf("times = %v, expected %v", times, expected)
	}
}

func TestEventTimeIsNotAWholeMillisecond(t *testing.T) {
	if eventTime := new(eventNumbering).assignTime(&viewstate.Change{Time: 999, HasSpacedTimes: true}, 1); eventTime != 1005 {
		t.Errorf("time = %d, expected 1005", eventTime)
	}
}

func TestJetstreamResumesAReplayThatBeganAfterTwoRebuilds(t *testing.T) {
	f := startFixture(t)
	key := f.createPost()
	liveCursor := f.readUntilPost(1, key)[key]
	f.rebuildOtherSlots(2)
	f.readUntilPost(f.readUntilPost(1, key)[key], key)
	f.expectGap(liveCursor)
}

// replayBetweenRebuilds returns a post, and its time in a replay that precedes a second rebuild into partitionCount partitions.
func (f *fixture) replayBetweenRebuilds(partitionCount int) (key string, cursor int64) {
	key = f.createPost()
	f.readUntilPost(1, key)
	f.rebuildOtherSlots(1)
	cursor = f.readUntilPost(1, key)[key]
	f.rebuildOtherSlots(partitionCount)
	return key, cursor
}

func TestJetstreamReportsARebuildDuringAReplay(t *testing.T) {
	for _, partitionCount := range []int{1, 2} {
		t.Run(fmt.Sprint(partitionCount), func(t *testing.T) {
			f := startFixture(t)
			_, cursor := f.replayBetweenRebuilds(partitionCount)
			f.expectGap(cursor)
			f.expectGap(cursor + 1)
		})
	}
}

func TestKnownIssueJetstreamRefusesADeliveredCursorAfterAReplayBetweenTwoRebuilds(t *testing.T) {
	f := startFixture(t)
	key, _ := f.replayBetweenRebuilds(1)
	c, err := f.dialJetstream(url.Values{"cursor": {fmt.Sprint(f.readUntilPost(1, key)[key])}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.conn.Close()
	if _, err = wsutil.ReadServerText(c.reader); err != nil && !strings.Contains(err.Error(), "resume there or at 1, and fetch the repositories again") {
		t.Fatalf("error = %v, expected an event or a close reason that names cursor 1", err)
	}
	knownissue.ExpectFailure(t, err)
}
