package repostore

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestPartitionHasUnknownAccountsUntilTheLastWithheldOneReturns(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	h.isFollower = true
	var offset int64
	h.onChange = func(change viewstate.Change) { offset = change.Offset }
	setState := func(did ids.DID, state repostate.SyncState, expected bool) {
		t.Helper()
		update := h.newUpdate(did)
		update.Head.State = state
		if h.submit(update); h.machine.HasUnknownAccounts(offset) != expected {
			t.Errorf("HasUnknownAccounts(%d) = %t, expected %t", offset, !expected, expected)
		}
	}
	setState(alice, repostate.Synchronized, false)
	setState(alice, repostate.AwaitingHost, true)
	setState(bob, repostate.AwaitingHost, true)
	h.restart(indexertest.Indexes())
	setState(alice, repostate.Synchronized, true)
	setState(bob, repostate.Synchronized, false)
	if !h.machine.HasUnknownAccounts(offset - 1) {
		t.Errorf("HasUnknownAccounts(%d) = false, although an account was withheld at that offset", offset-1)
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
