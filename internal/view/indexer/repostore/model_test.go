package repostore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

// modelDIDs has three accounts with one 32-bit prefix, and two that are not did:plc.
var modelDIDs = []ids.DID{
	"did:plc:mmmmmmmm2222222222222222", "did:plc:mmmmmmmmaaaaaaaaaaaaaaaa", "did:plc:mmmmmmmmzzzzzzzzzzzzzzzz",
	"did:plc:222222222222222222222222", "did:plc:zzzzzzzzzzzzzzzzzzzzzzzz", "did:web:a.test", "did:web:a.test.example",
}

const modelKeyCount = 16

// modelRun applies random commands to a harness and to the model. The budget is so small that most
// snapshots and status changes are jobs, which the other commands interrupt.
type modelRun struct {
	*harness
	random  *rand.Rand
	model   *indexertest.Model
	replica *indexertest.Replica
}

func newModelRun(t *testing.T, seed uint64) *modelRun {
	model := indexertest.NewModel()
	run := &modelRun{harness: newHarness(t, model.Indexes), random: rand.New(rand.NewPCG(seed, 0)), model: model, replica: indexertest.NewReplica()}
	run.machine.limits.budget, run.isFollower = 2+run.random.IntN(20), seed%2 == 0
	run.machine.limits.workerCount = 1 + int(seed%4)
	run.onChange = func(change viewstate.Change) {
		run.check(run.replica.Apply(change))
		// No reader may see a part of a commit, of a snapshot or of a reactivation.
		if change.Account.Visible() {
			run.check(run.replica.CheckRepository(model, change.Account.DID))
		}
	}
	return run
}

// mutate changes distinct paths of the model's repository, and returns the writes.
func (r *modelRun) mutate(repository *indexertest.Repository, attemptCount int) (writes []Write) {
	for range attemptCount {
		path := indexertest.NewPath(r.random, modelKeyCount)
		_, exists := repository.Records[path]
		switch {
		case slices.ContainsFunc(writes, func(write Write) bool { return write.path == path }):
		case exists && r.random.IntN(2) == 0:
			delete(repository.Records, path)
			writes = append(writes, NewDelete(path))
		default:
			writes = append(writes, r.schema.NewPut(repository.Put(path, indexertest.NewRecord(r.random, path)), !exists))
		}
	}
	return writes
}

func (r *modelRun) applySnapshot(repository *indexertest.Repository) {
	for errors.Is(DiffRecords(r.db, repository.DID, yieldRecords(nil), func(*Write, int) error { return nil }), ErrDraining) {
		r.advanceJobs()
	}
	if r.random.IntN(8) == 0 {
		clear(repository.Records)
	}
	r.mutate(repository, r.random.IntN(60))
	update := r.newUpdate(repository.DID, r.diffRecords(repository.DID, repository.ListRecords())...)
	if r.random.IntN(3) > 0 {
		for chunk := range slices.Chunk(update.Writes, 10) {
			r.execute(&Command{Stage: &Stage{DID: repository.DID, Writes: chunk}})
		}
		update.Writes, update.UsesStaged = nil, true
	}
	r.submit(update)
}

func (r *modelRun) applyRandomCommand() {
	did := modelDIDs[r.random.IntN(len(modelDIDs))]
	repository := r.model.Repositories[did]
	if repository == nil {
		repository = r.model.AddRepository(did)
		r.submit(r.newUpdate(did))
	}
	switch choice := r.random.IntN(20); {
	case choice < 9:
		r.submit(r.newUpdate(did, r.mutate(repository, 1+r.random.IntN(8))...))
	case choice < 11:
		r.applySnapshot(repository)
	case choice < 13:
		update := r.newUpdate(did)
		repository.IsActive = r.random.IntN(3) > 0
		update.Head.Status = repostate.ParseAccountStatus(repository.IsActive, "takendown")
		r.submit(update)
	case choice < 14:
		r.check(r.machine.Reload(r.db))
		r.beginTerm(false)
	case choice < 16:
		r.loadFilter()
	default:
		r.advanceJobs()
	}
}

func TestRandomCommandsMatchTheModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run := newModelRun(t, seed)
			for range 6 {
				for range 80 {
					run.applyRandomCommand()
				}
				run.finishJobs()
				run.check(run.model.Check(run.random, run.fill))
				run.check(run.replica.Check(run.model))
				run.check(errors.Join(run.db.Drain(t.Context()), run.db.Database().Flush()))
			}
			for did, repository := range run.model.Repositories {
				clear(repository.Records)
				run.submit(run.newUpdate(did, run.diffRecords(did, nil)...))
			}
			run.check(run.db.Compact(t.Context(), []byte{0}, []byte{0xff}))
			run.check(run.model.Check(run.random, run.fill))
			for _, table := range []byte{tableRecord, tableDistinct, tableDuplicate, tableStaged, tableJob} {
				if rowCount := run.countRows(table); rowCount != 0 {
					t.Errorf("table %q has %d rows after all records were deleted", table, rowCount)
				}
			}
		})
	}
}

func TestLargeBatchesMatchTheModel(t *testing.T) {
	run := newModelRun(t, 2)
	run.onChange = func(change viewstate.Change) { run.check(run.replica.Apply(change)) }
	for range 200 {
		run.applyRandomCommand()
	}
	// Such a batch has several writers, and its later updates read what earlier ones wrote.
	for range 20 {
		var updates []Update
		for range 30 {
			repository := run.model.Repositories[modelDIDs[run.random.IntN(len(modelDIDs))]]
			update := run.newUpdate(repository.DID, run.mutate(repository, 8)...)
			update.PreviousHash = 0
			updates = append(updates, update)
		}
		run.submit(updates...)
	}
	run.finishJobs()
	run.check(run.model.Check(run.random, run.fill))
	run.check(run.replica.Check(run.model))
}

func TestListFilterHasEveryStoredList(t *testing.T) {
	run := newModelRun(t, 3)
	for range 200 {
		run.applyRandomCommand()
	}
	run.finishJobs()
	filter, counts := NewListFilter(1<<16), map[ListID]int64{}
	for bucket, minEntryCount := 0, 1; bucket < ListFilterBuckets; minEntryCount++ {
		lists, nextBucket, err := filter.AddStored(run.db, bucket, minEntryCount)
		run.check(err)
		for _, list := range lists {
			counts[list.ListID] = list.Count
		}
		bucket = nextBucket
	}
	if !filter.IsEmpty(&viewstate.Query{Kind: viewstate.QueryCounts, Index: 1, Key: "absent"}, run.loadMetadata().Layout) {
		t.Error("the filter has a key that no record has")
	}
	run.check(run.model.Check(run.random, func(query viewstate.Query) (viewstate.Result, error) {
		if filter.IsEmpty(&query, run.loadMetadata().Layout) {
			return viewstate.Result{}, nil
		}
		if query.Kind == viewstate.QueryCount {
			return viewstate.Result{Count: counts[NewListID(run.loadMetadata().Layout.StoredIDs[query.Index], query.Key)]}, nil
		}
		return run.fill(query)
	}))
}
