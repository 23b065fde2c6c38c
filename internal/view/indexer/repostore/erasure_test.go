package repostore

import (
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/indexertest"
)

func TestPurgeOfAnEmptiedAccountReclaimsItsRecordsAndEntries(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	creation := h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{"tags": []any{"tag0"}}))
	creation.Head.Commit = cid.SumCBOR(nil)
	h.submit(creation)
	h.submit(h.newUpdate(alice, NewDelete(notePath)))
	if h.reclaimedPrefixes != nil {
		t.Fatalf("reclaimed prefixes = %q for an active account, expected none", h.reclaimedPrefixes)
	}
	// The engine reports the status first, and then a head without a commit.
	for _, commit := range []cid.CID{creation.Head.Commit, {}} {
		deletion := h.newUpdate(alice)
		deletion.Head.Status, deletion.Head.Commit = repostate.StatusDeleted, commit
		h.submit(deletion)
	}
	if !slices.Contains(h.reclaimedPrefixes, string(newDIDKey(tableRecord, alice))) {
		t.Errorf("reclaimed prefixes = %q, expected that of the account's records", h.reclaimedPrefixes)
	}
	if erased := h.machine.metadata.ErasedEntries; !erased.IsDue(time.UnixMicro(erased.FirstTime).Add(maxEntryErasureDelay), 1<<30) {
		t.Errorf("ErasedEntries = %+v is not due after maxEntryErasureDelay", erased)
	}
	h.reclaimedPrefixes = nil
	if h.submit(h.newUpdate(alice)); h.reclaimedPrefixes != nil {
		t.Errorf("reclaimed prefixes = %q for an update after the purge, expected none", h.reclaimedPrefixes)
	}
}

func TestMigrationToFormat4ReclaimsDeletedAccounts(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	runMigration := func(tx Transaction) error {
		_, err := h.machine.MigrateToFormat4(tx)
		return err
	}
	h.submit(h.newUpdate(bob))
	if h.runTransaction(runMigration); h.reclaimedPrefixes != nil {
		t.Errorf("reclaimed prefixes = %q without a deleted account, expected none", h.reclaimedPrefixes)
	}
	deletion := h.newUpdate(alice)
	deletion.Head.Status = repostate.StatusDeleted
	h.submit(deletion)
	h.reclaimedPrefixes = nil
	h.runTransaction(runMigration)
	for prefix, expected := range map[string]bool{string(newDIDKey(tableRecord, alice)): true, string([]byte{tableEntry}): true, string(newDIDKey(tableRecord, bob)): false} {
		if isReclaimed := slices.Contains(h.reclaimedPrefixes, prefix); isReclaimed != expected {
			t.Errorf("prefix %q has isReclaimed=%t, expected %t", prefix, isReclaimed, expected)
		}
	}
}
