package repostore

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func newAuthorIndexes(isUnlisted bool) []viewstate.Index {
	indexes := indexertest.Indexes()[2:]
	indexes[0].Unlisted = isUnlisted
	return indexes
}

// countEntryVersions returns the number of rows and tombstones of tableEntry that a scan passes.
func (h *harness) countEntryVersions() uint64 {
	iterator, err := h.db.NewIter(store.PrefixBounds([]byte{tableEntry}))
	h.check(err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
	}
	count := iterator.TakeVisitedCount()
	h.check(iterator.Close())
	return count
}

func (h *harness) expectSourceCount(expected int64) {
	h.t.Helper()
	if count := h.query(viewstate.Query{Kind: viewstate.QuerySourceCount, DID: alice}).Count; count != expected {
		h.t.Errorf("source count = %d, expected %d", count, expected)
	}
}

func TestUnlistedIndexWritesNoRowsOrTombstones(t *testing.T) {
	h, entryCount := newHarness(t, newAuthorIndexes(true)), 0
	h.onChange = func(change viewstate.Change) { entryCount += len(change.Entries) }
	h.submit(h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{})))
	h.expectSourceCount(1)
	h.submit(h.newUpdate(alice, NewDelete(notePath)))
	h.expectSourceCount(0)
	if versionCount := h.countEntryVersions(); versionCount != 0 || entryCount != 2 {
		t.Errorf("the store has %d versions of entries and the feed %d changes, expected 0 and 2", versionCount, entryCount)
	}
	if _, err := h.fill(viewstate.Query{Kind: viewstate.QueryList, Key: string(alice), Limit: 1}); !errors.Is(err, viewstate.ErrInvalidQuery) {
		t.Errorf("error = %v for a list, expected ErrInvalidQuery", err)
	}
}

// The store passes between members of two releases, of which the earlier one stores the list.
func TestUnlistedIndexRemovesRowsOfAnEarlierRelease(t *testing.T) {
	const secondPath, thirdPath = notePath + "2", notePath + "3"
	h := newHarness(t, newAuthorIndexes(true))
	h.submit(h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{})))
	h.restart(newAuthorIndexes(false))
	h.submit(h.newUpdate(alice, h.newPut(alice, secondPath, map[string]any{})))
	h.restart(newAuthorIndexes(true))
	h.submit(h.newUpdate(alice, h.newPut(alice, thirdPath, map[string]any{})))
	h.expectSourceCount(3)
	if rowCount := h.countRows(tableEntry); rowCount != 1 || h.loadMetadata().HasIndexWork() {
		t.Errorf("the list has %d rows, expected 1 and no rebuild", rowCount)
	}
	h.submit(h.newUpdate(alice, NewDelete(notePath), NewDelete(secondPath), NewDelete(thirdPath)))
	h.expectSourceCount(0)
	if rowCount := h.countRows(tableEntry); rowCount != 0 {
		t.Errorf("the list has %d rows after all records were deleted", rowCount)
	}
}
