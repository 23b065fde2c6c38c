package repostore

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

// Commits, snapshots, status changes and their jobs fall between takedowns of the same paths.
func TestRecordTakedownsMatchTheModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run := newModelRun(t, seed)
			for range 400 {
				run.applyRandomCommand()
				if repository := run.model.Repositories[modelDIDs[run.random.IntN(len(modelDIDs))]]; repository != nil {
					takedown := &Takedown{DID: repository.DID, Path: indexertest.NewPath(run.random, modelKeyCount), IsApplied: run.random.IntN(3) > 0}
					repository.SetTakenDown(takedown.Path, takedown.IsApplied)
					run.execute(&Command{Control: &Control{Takedown: takedown}})
				}
			}
			run.finishJobs()
			run.check(run.model.Check(run.random, run.fill))
			run.check(run.replica.Check(run.model))
		})
	}
}

func TestTakedownsOfALabelerApplyToAccountsThatArriveLater(t *testing.T) {
	for _, isBackfill := range []bool{false, true} {
		h := newUnpublishedHarness(t, indexertest.Indexes())
		if !isBackfill {
			h.publish()
		}
		h.execute(&Command{Control: &Control{LabelTakedowns: []viewstate.LabelTakedown{{DID: alice}, {DID: bob, Path: notePath}}}})
		for _, did := range []ids.DID{alice, bob} {
			h.submit(h.newUpdate(did, h.newPut(did, notePath, map[string]any{"tags": []any{"tag"}})))
		}
		if isBackfill {
			h.publish()
		}
		for _, expectedCount := range []int64{0, 2} {
			if count := h.query(viewstate.Query{Kind: viewstate.QueryCount, Key: "tag"}).Count; count != expectedCount {
				t.Errorf("isBackfill=%t: count=%d, expected %d", isBackfill, count, expectedCount)
			}
			h.execute(&Command{Control: &Control{LabelTakedowns: []viewstate.LabelTakedown{{DID: alice, State: viewstate.LabelEnded}, {DID: bob, Path: notePath, State: viewstate.LabelEnded}}}})
		}
	}
}
