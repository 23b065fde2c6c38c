package repostore

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/viewstate"
)

// runMixedBatches applies batches with commits and status changes of all accounts, and returns the
// feed and the stored rows.
func runMixedBatches(t *testing.T, workerCount int) (feed []viewstate.Change, rows []string) {
	run := newModelRun(t, 2)
	run.machine.limits.workerCount, run.machine.limits.budget = workerCount, 100
	run.onChange = func(change viewstate.Change) { feed = append(feed, change) }
	for _, did := range modelDIDs {
		run.model.AddRepository(did)
	}
	for range 40 {
		var updates []Update
		for range 20 {
			repository := run.model.Repositories[modelDIDs[run.random.IntN(len(modelDIDs))]]
			update := run.newUpdate(repository.DID, run.mutate(repository, 8)...)
			repository.IsActive = run.random.IntN(8) > 0
			update.PreviousHash, update.Head.Status = 0, repostate.ParseAccountStatus(repository.IsActive, "takendown")
			updates = append(updates, update)
		}
		run.submit(updates...)
		run.advanceJobs()
	}
	run.finishJobs()
	run.check(run.model.Check(run.random, run.fill))
	run.check(store.Scan(run.db, &pebble.IterOptions{}, func(key, value []byte) error {
		rows = append(rows, fmt.Sprintf("%x %x", key, value))
		return nil
	}))
	return feed, rows
}

func TestStateAndFeedDoNotDependOnTheWriterCount(t *testing.T) {
	expectedFeed, expectedRows := runMixedBatches(t, 1)
	for _, workerCount := range []int{2, 5, maxWorkers} {
		feed, rows := runMixedBatches(t, workerCount)
		if !reflect.DeepEqual(feed, expectedFeed) || !slices.Equal(rows, expectedRows) {
			t.Errorf("%d writers give %d changes and %d rows, which differ from the %d and %d of one", workerCount, len(feed), len(rows), len(expectedFeed), len(expectedRows))
		}
	}
}

func TestRejectedUpdateLeavesTheOthersApplied(t *testing.T) {
	for _, workerCount := range []int{1, 2} {
		h := newModelRun(t, 0).harness
		h.machine.limits.workerCount, h.onChange = workerCount, func(viewstate.Change) {}
		stale, valid := h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{})), h.newUpdate(bob, h.newPut(bob, notePath, map[string]any{}))
		stale.PreviousHash++
		rejection := h.apply(&Command{Batch: &Batch{Number: 1, Updates: []Update{stale, valid}}}).Rejection
		if !errors.Is(rejection, ErrRejected) || h.readRecord(alice, notePath) != nil || h.readRecord(bob, notePath) == nil {
			t.Errorf("%d writers: rejection = %v, expected one that affects only the stale update", workerCount, rejection)
		}
	}
}

func TestBatchOfManyTakedownsLeavesTheirEntriesToJobs(t *testing.T) {
	for _, test := range []struct{ formatVersion, accountCount, expectedJobCount int }{
		{7, minBudgetDivisor + 1, minBudgetDivisor + 1},
		{7, minBudgetDivisor, 0},
		{6, minBudgetDivisor + 1, 0}, // A member of that format removes them at once.
	} {
		run := newModelRun(t, 2)
		run.formatVersion, run.machine.limits.budget = test.formatVersion, commandBudget
		var takedowns []Update
		for index := range test.accountCount {
			repository := run.model.AddRepository(ids.DID(fmt.Sprintf("did:web:spammer%d.test", index)))
			run.submit(run.newUpdate(repository.DID, run.mutate(repository, 8)...))
			update := run.newUpdate(repository.DID)
			repository.IsActive, update.Head.Status = false, repostate.StatusTakendown
			takedowns = append(takedowns, update)
		}
		hiddenCount, checkChange := 0, run.onChange
		run.onChange = func(change viewstate.Change) {
			if checkChange(change); !change.Account.Visible() {
				hiddenCount++
			}
		}
		run.submit(takedowns...)
		if jobCount := run.countRows(tableJob); hiddenCount != test.accountCount || jobCount != test.expectedJobCount {
			t.Errorf("%+v: the batch hides %d accounts and leaves %d jobs", test, hiddenCount, jobCount)
		}
		if hasPartialCounts := run.machine.HasPartialCounts(run.lastSeq); hasPartialCounts != (test.expectedJobCount > 0) {
			t.Errorf("%+v: HasPartialCounts() = %t after the batch", test, hasPartialCounts)
		}
		run.finishJobs()
		run.check(run.model.Check(run.random, run.fill))
	}
}
