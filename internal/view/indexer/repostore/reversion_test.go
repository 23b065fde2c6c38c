package repostore

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestSnapshotThatUndoesWritesOfAFormerEpochLosesTheirRevisions(t *testing.T) {
	newTID := func(seconds int64) ids.TID { return ids.NewTID(time.Unix(seconds, 0), 0) }
	newPath := func(seconds int64) string { return "test.mumble.note/" + newTID(seconds).String() }
	previous := repostate.Head{Rev: newTID(200), Data: cid.SumCBOR(nil), State: repostate.AwaitingHost}
	lastRev := viewstate.RevRange{First: previous.Rev, Last: previous.Rev}
	for _, test := range []struct {
		write    Write
		keptPath string
		rev      ids.TID
		expected viewstate.RevRange
	}{
		{Write{path: newPath(250), isNew: true}, newPath(50), newTID(300), viewstate.RevRange{}},
		{Write{path: newPath(100), isNew: true}, newPath(100), newTID(300), lastRev},
		{Write{path: "test.mumble.note/self"}, newPath(50), newTID(300), lastRev},
		{Write{path: "test.mumble.note/self"}, newPath(200), newTID(300), viewstate.RevRange{}},
		{NewDelete(newPath(100)), newPath(200), newTID(300), viewstate.RevRange{}},
		{NewDelete(newPath(100)), newPath(50), newTID(300), viewstate.RevRange{First: newTID(100), Last: previous.Rev}},
		{NewDelete(newPath(100)), newPath(50), newTID(150), viewstate.RevRange{First: newTID(100), Last: newTID(150) - 1}},
	} {
		reversion := NewReversion(previous)
		for range reversion.ObserveRecords(yieldRecords([]viewstate.Record{{Path: test.keptPath}})) {
			reversion.AddWrite(&test.write)
		}
		h := newHarness(t, indexertest.Indexes())
		h.isFollower = true
		var published viewstate.RevSet
		h.onChange = func(change viewstate.Change) { published = change.Account.LostRevs }
		update := h.newUpdate(alice)
		update.LostRevs = reversion.FindLostRevs(test.rev)
		h.submit(update)
		if h.submit(h.newUpdate(alice)); published != viewstate.NewRevSet(test.expected) {
			t.Errorf("%+v at rev=%d: LostRevs = %+v, expected %+v", test.write, test.rev, published.ListRanges(), test.expected)
		}
	}
}

func TestRevisionBetweenTwoLossesIsNotLost(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.isFollower = true
	var published viewstate.RevSet
	h.onChange = func(change viewstate.Change) { published = change.Account.LostRevs }
	for _, rev := range []ids.TID{10, 30} {
		update := h.newUpdate(alice)
		update.LostRevs = viewstate.NewRevSet(viewstate.RevRange{First: rev, Last: rev})
		h.submit(update)
	}
	if !published.Contains(10) || published.Contains(20) || !published.Contains(30) {
		t.Errorf("LostRevs = %v, expected 10 and 30", published.ListRanges())
	}
}
