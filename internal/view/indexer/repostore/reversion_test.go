package repostore

import (
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestSnapshotThatUndoesWritesOfAFormerEpochLosesTheirRevisions(t *testing.T) {
	previous := reposync.Head{Rev: 200, Data: cid.SumCBOR(nil), State: reposync.AwaitingHost}
	newPath := func(key ids.TID) string { return "test.mumble.note/" + key.String() }
	for _, test := range []struct {
		write    Write
		rev      ids.TID
		expected viewstate.RevRange
	}{
		{Write{path: newPath(250), isNew: true}, 300, viewstate.RevRange{}},
		{Write{path: newPath(100), isNew: true}, 300, viewstate.RevRange{First: 200, Last: 200}},
		{Write{path: "test.mumble.note/self"}, 300, viewstate.RevRange{First: 200, Last: 200}},
		{NewDelete(newPath(100)), 300, viewstate.RevRange{First: 100, Last: 200}},
		{NewDelete(newPath(100)), 150, viewstate.RevRange{First: 100, Last: 149}},
	} {
		var reversion Reversion
		reversion.AddWrite(&test.write)
		h := newHarness(t, indexertest.Indexes())
		h.isFollower = true
		var published viewstate.RevRange
		h.onChange = func(change viewstate.Change) { published = change.Account.LostRevs }
		update := h.newUpdate(alice)
		update.LostRevs = reversion.FindLostRevs(previous, test.rev)
		h.submit(update)
		if h.submit(h.newUpdate(alice)); published != test.expected {
			t.Errorf("%+v at rev=%d: LostRevs = %+v, expected %+v", test.write, test.rev, published, test.expected)
		}
	}
}
