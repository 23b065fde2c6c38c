package indexer

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

type closeRecorder struct {
	pebble.Reader
	onClose func()
}

func (r closeRecorder) Close() error {
	r.onClose()
	return nil
}

func TestRetainedStatesAnswerFromTheEarliestAndCloseEachOnce(t *testing.T) {
	var retained retainedStates
	var closed []int64
	start := time.Now()
	// A state is opened at as many milliseconds as its offset.
	expectSelection := func(offset, minOffset int64, unconfirmed string, expected int64) (release func()) {
		t.Helper()
		minPosition, now := viewstate.FeedPosition{FeedID: 1, Offset: minOffset}, start.Add(time.Duration(offset)*time.Millisecond)
		selected, release := retained.findState(minPosition, now)
		if release == nil {
			selected, release = retained.selectState(fillSnapshot{
				BranchedSnapshot: replication.BranchedSnapshot{Snapshot: writeback.WrapReader(closeRecorder{onClose: func() { closed = append(closed, offset) }})},
				position:         viewstate.FeedPosition{FeedID: 1, Offset: offset}, layout: new(repostore.Layout), unconfirmed: []byte(unconfirmed),
			}, minPosition, now)
		}
		if selected.position.Offset != expected {
			t.Errorf("offset=%d, minOffset=%d: selected %d, expected %d", offset, minOffset, selected.position.Offset, expected)
		}
		return release
	}
	expectClosed := func(expected ...int64) {
		t.Helper()
		if !slices.Equal(closed, expected) {
			t.Errorf("closed states = %v, expected %v", closed, expected)
		}
		closed = nil
	}
	expectSelection(10, 0, "", 10)()
	expectSelection(20, 0, "", 10)()
	expectSelection(200, 0, "", 10)()
	expectClosed()
	release := expectSelection(900, 11, "", 200)
	retained.expireStates(start.Add(1500*time.Millisecond), false)
	expectClosed(10)
	expectSelection(1600, 0, "host", 1600)()
	expectClosed(900)
	release()
	retained.expireStates(start, true)
	expectSelection(1700, 0, "host", 1700)()
	expectClosed(200, 1600, 1700)
}
