package repostore

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestCountsAreMarkedWhileAHiddenAccountLeavesThemInParts(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	var offset int64
	h.onChange = func(change viewstate.Change) { offset = change.Offset }
	var writes []Write
	for index := range 2 * commandBudget {
		writes = append(writes, h.newPut(alice, fmt.Sprint("test.mumble.note/", index), map[string]any{"tags": []any{fmt.Sprint(index)}}))
	}
	expectState := func(expectedCount int64, isPartial bool) {
		t.Helper()
		count := h.query(viewstate.Query{Kind: viewstate.QueryCount, Key: "999"}).Count
		if count != expectedCount || h.machine.HasPartialCounts(offset) != isPartial || h.machine.HasUnknownAccounts(offset) {
			t.Errorf("count=%d and HasPartialCounts=%t, expected %d and %t without unknown accounts", count, h.machine.HasPartialCounts(offset), expectedCount, isPartial)
		}
	}
	h.submit(h.newUpdate(alice, writes...))
	expectState(1, false)
	deactivation := h.newUpdate(alice)
	deactivation.Head.Status = repostate.StatusDeactivated
	h.submit(deactivation)
	expectState(1, true)
	h.restart(indexertest.Indexes())
	expectState(1, true)
	h.finishJobs()
	expectState(0, false)
}

func TestListedDuplicateIsIndependentOfTheOrderOfArrival(t *testing.T) {
	list := bsky.FormatURI(alice, bsky.ListCollection+"/list")
	recordKeys := []string{"3jzfcijpj2z2a", "3kzfcijpj2z2a", "other"}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, isBackfill := range []bool{false, true} {
			h := newUnpublishedHarness(t, bsky.Indexes())
			var writes []Write
			for _, index := range order {
				writes = append(writes, h.newPut(alice, bsky.ListItemCollection+"/"+recordKeys[index], map[string]any{"list": list, "subject": string(bob)}))
			}
			if isBackfill {
				h.submit(h.newUpdate(alice, writes...))
				writes = nil
			}
			h.publish()
			for write := range slices.Chunk(writes, 1) {
				h.submit(h.newUpdate(alice, write...))
			}
			for _, recordKey := range recordKeys {
				path := bsky.ListItemCollection + "/" + recordKey
				entries := h.query(viewstate.Query{Kind: viewstate.QueryList, Index: bsky.IndexListItems, Key: bsky.GetListKey(list), Limit: 10}).Entries
				if len(entries) != 1 || entries[0].Path != path {
					t.Fatalf("order=%v and isBackfill=%t: entries = %v, expected only %s", order, isBackfill, entries, path)
				}
				h.submit(h.newUpdate(alice, NewDelete(path)))
			}
		}
	}
}

func TestCountsAreMarkedWhileAnAccountReturnsToThemInParts(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	var offset int64
	h.onChange = func(change viewstate.Change) { offset = change.Offset }
	var writes []Write
	for index := range 2 * commandBudget {
		writes = append(writes, h.newPut(alice, fmt.Sprint("test.mumble.note/", index), map[string]any{"tags": []any{fmt.Sprint(index)}}))
	}
	expectMark := func(expected bool) {
		t.Helper()
		if actual := h.machine.HasPartialCounts(offset); actual != expected {
			t.Errorf("HasPartialCounts = %t, expected %t", actual, expected)
		}
	}
	h.submit(h.newUpdate(alice, writes...))
	deactivation := h.newUpdate(alice)
	deactivation.Head.Status = repostate.StatusDeactivated
	h.submit(deactivation)
	h.finishJobs()
	expectMark(false)
	reactivation := h.newUpdate(alice)
	reactivation.Head.Status = repostate.StatusActive
	h.submit(reactivation)
	expectMark(true)
	h.restart(indexertest.Indexes())
	expectMark(true)
	h.finishJobs()
	expectMark(false)
}

func TestCountsAreMarkedDuringALargeRepairButNotAFirstFetch(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	var offset int64
	h.onChange = func(change viewstate.Change) { offset = change.Offset }
	for round, isRepair := range []bool{false, true} {
		var writes []Write
		for index := range 3 * commandBudget {
			writes = append(writes, h.newPut(alice, fmt.Sprint("test.mumble.note/", round, "-", index), map[string]any{"tags": []any{fmt.Sprint(index)}}))
		}
		update := h.newUpdate(alice, writes...)
		h.execute(&Command{Stage: &Stage{DID: alice, Writes: update.Writes}})
		update.Writes, update.UsesStaged = nil, true
		h.submit(update)
		for partIndex := range 2 {
			if hasJobs, err := HasJobs(h.db); err != nil || !hasJobs {
				t.Fatalf("HasJobs = %t, error = %v in part %d, expected an unfinished job", hasJobs, err, partIndex)
			}
			if actual := h.machine.HasPartialCounts(offset); actual != isRepair {
				t.Errorf("HasPartialCounts = %t in part %d with isRepair=%t", actual, partIndex, isRepair)
			}
			h.advanceJobs()
		}
		if h.finishJobs(); h.machine.HasPartialCounts(offset) {
			t.Errorf("HasPartialCounts = true after the last part with isRepair=%t", isRepair)
		}
	}
}

// HasPartialCounts marks every response of a view, although this account has entries in only one list.
func TestKnownIssueLargeReactivationMarksUnrelatedCounts(t *testing.T) {
	h := newHarness(t, indexertest.Indexes())
	var offset int64
	h.onChange = func(change viewstate.Change) { offset = change.Offset }
	var writes []Write
	for index := range 2 * commandBudget {
		writes = append(writes, h.newPut(alice, fmt.Sprint("test.mumble.vote/", index), map[string]any{"tags": []any{"a"}}))
	}
	h.submit(h.newUpdate(alice, writes...))
	h.submitHead(alice, func(head *repostate.Head) { head.Status = repostate.StatusDeactivated })
	h.finishJobs()
	reactivation := h.newUpdate(alice)
	reactivation.Head.Status = repostate.StatusActive
	h.submit(reactivation)
	h.check(h.machine.UpdateWithheldKeys(h.db, time.Now().Add(time.Hour)))
	if hasJobs, err := HasJobs(h.db); err != nil || !hasJobs {
		t.Fatalf("HasJobs = %t, error = %v, expected an unfinished reactivation", hasJobs, err)
	}
	var violation error
	if h.machine.HasPartialCounts(offset) {
		violation = errors.New("the feed marks all counts during the reactivation of an account that has entries in one list")
	}
	knownissue.ExpectFailure(t, violation)
}
