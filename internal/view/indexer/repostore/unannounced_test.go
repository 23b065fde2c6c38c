package repostore

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestRecordsOfAnAccountThatCountedAsDeletedAreRepeated(t *testing.T) {
	const recordCount = 2*commandBudget + 1
	for formatVersion, expectedCount := range map[int]int{3: 0, 4: recordCount} {
		h := newHarness(t, indexertest.Indexes())
		h.formatVersion, h.isFollower = formatVersion, true
		var writes []Write
		for index := range recordCount + 1 {
			writes = append(writes, h.newPut(alice, fmt.Sprint("test.mumble.other/", index), map[string]any{}))
		}
		h.submit(h.newUpdate(alice, writes...))
		h.execute(&Command{Control: &Control{Takedown: &Takedown{DID: alice, Path: "test.mumble.other/0", IsApplied: true}}})
		createdCounts := make(map[string]int)
		h.onChange = func(change viewstate.Change) {
			for _, record := range change.Records {
				if change.Account.Active && !record.IsUpdate && !record.Deleted && record.Value != nil {
					createdCounts[record.Path]++
				}
			}
		}
		for _, status := range []repostate.AccountStatus{repostate.StatusDeleted, repostate.StatusDeactivated, repostate.StatusActive} {
			h.submitHead(alice, func(head *repostate.Head) { head.Status, head.Commit = status, cid.SumCBOR(nil) })
		}
		h.finishJobs()
		for path, count := range createdCounts {
			if count != 1 || path == "test.mumble.other/0" {
				t.Errorf("%s was repeated %d times", path, count)
			}
		}
		if rowCount := h.countRows(tableResumeState); len(createdCounts) != expectedCount || rowCount != 1 {
			t.Errorf("format %d: %d records were repeated and rowCount=%d, expected %d and the takedown", formatVersion, len(createdCounts), rowCount, expectedCount)
		}
	}
}
