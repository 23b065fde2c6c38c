package repostore

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestSupersededAccountLeavesItsListsOnlyOnceTheyAreNamed(t *testing.T) {
	indexes := indexertest.Indexes()
	h := newHarness(t, indexes)
	h.formatVersion, h.isFollower = 7, true
	var offset int64
	h.onChange = func(change viewstate.Change) { offset = change.Offset }
	expectState := func(stage string, expectedCount int64, isNamed, isComplete bool) {
		t.Helper()
		keys, areKeysComplete := h.machine.GetWithheldKeys(offset)
		count := h.query(viewstate.Query{Kind: viewstate.QueryCount, Key: "a"}).Count
		actual := fmt.Sprint(count, keys.ContainsList(indexes[0].Name, "a"), areKeysComplete, keys.ContainsKey("b"), h.machine.HasUnknownAccounts(offset))
		if expected := fmt.Sprint(expectedCount, isNamed, isComplete, false, false); actual != expected {
			t.Errorf("%s: count, isNamed, isComplete, names another key, HasUnknownAccounts = %s, expected %s", stage, actual, expected)
		}
	}
	setState := func(state repostate.SyncState) {
		h.submitHead(alice, func(head *repostate.Head) { head.State = state })
	}
	h.submit(h.newUpdate(alice, h.newPut(alice, "test.mumble.vote/1", map[string]any{"tags": []any{"a"}})))
	h.submit(h.newUpdate(bob, h.newPut(bob, "test.mumble.vote/1", map[string]any{"tags": []any{"a", "b"}})))
	setState(repostate.AwaitingHost)
	h.check(h.machine.UpdateWithheldKeys(h.db, time.Now().Add(-time.Hour)))
	expectState("after the change", 2, false, true)
	setState(repostate.Synchronized)
	if overdue := h.machine.ListOverdueAccounts(time.Now().Add(time.Hour)); overdue != nil {
		t.Errorf("ListOverdueAccounts() = %v after a prompt return", overdue)
	}

	setState(repostate.AwaitingHost)
	h.check(h.machine.UpdateWithheldKeys(h.db, time.Now().Add(keyLoadDelay)))
	expectState("before the removal", 2, true, true)
	h.apply(&Command{Control: &Control{Superseded: h.machine.ListOverdueAccounts(time.Now().Add(SupersededListingTime))}})
	h.finishJobs()
	expectState("after the removal", 1, true, true)
	h.restart(indexes)
	setState(repostate.AwaitingHost)
	expectState("after a restart", 1, false, false)
	h.check(h.machine.UpdateWithheldKeys(h.db, time.Now()))
	expectState("after loading the keys", 1, true, true)
	setState(repostate.Synchronized)
	expectState("after the return", 2, true, true)
	h.check(h.machine.UpdateWithheldKeys(h.db, time.Now().Add(keyRetentionTime)))
	expectState("after the retention", 2, false, true)
	if _, isComplete := h.machine.GetWithheldKeys(offset - 1); isComplete {
		t.Errorf("the keys are complete for offset=%d, at which the account was withheld", offset-1)
	}
}

func BenchmarkReloadOf100000Accounts(b *testing.B) {
	h := newHarness(b, indexertest.Indexes())
	var updates []Update
	for index := range 100_000 {
		updates = append(updates, h.newUpdate(ids.DID(fmt.Sprintf("did:web:%d.test", index))))
	}
	h.submit(updates...)
	for b.Loop() {
		h.check(h.machine.unknown.reload(h.db))
	}
}
