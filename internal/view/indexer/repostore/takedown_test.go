package repostore

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/view/indexer/indexertest"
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
