package repostore

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

// newPrefetchedBatch returns the model's next batch, whose reads have been made already.
func (r *modelRun) newPrefetchedBatch() *Batch {
	batch := new(Batch)
	for range 6 {
		repository := r.model.Repositories[modelDIDs[r.random.IntN(len(modelDIDs))]]
		update := r.newUpdate(repository.DID, r.mutate(repository, 20)...)
		update.PreviousHash = 0
		batch.Updates = append(batch.Updates, update)
	}
	r.prefetchBatch(batch)
	return batch
}

func (h *harness) prefetchBatch(batch *Batch) {
	prefetcher := h.machine.NewPrefetcher(h.db)
	for _, update := range batch.Updates {
		h.check(prefetcher.Prefetch(update.DID, update.Writes))
	}
	h.check(prefetcher.Close())
}

func TestObsoletePrefetchesAreNotUsed(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run := newModelRun(t, seed)
			run.isFollower, run.machine.options.CacheBytes, run.machine.limits.workerCount = false, 1<<20, 3
			run.onChange = func(change viewstate.Change) { run.check(run.replica.Apply(change)) }
			run.check(run.machine.Reload(run.db))
			for _, did := range modelDIDs {
				run.submit(run.newUpdate(run.model.AddRepository(did).DID))
			}
			for round := range 20 {
				run.applySnapshot(run.model.Repositories[modelDIDs[round%len(modelDIDs)]])
				// Jobs, earlier batches and a Reload come between the reads of a batch and its Apply.
				for _, batch := range []*Batch{run.newPrefetchedBatch(), run.newPrefetchedBatch(), run.newPrefetchedBatch()} {
					run.advanceJobs()
					if run.random.IntN(8) == 0 {
						run.check(run.machine.Reload(run.db))
					}
					run.batchNumber++
					batch.Number = run.batchNumber
					run.execute(&Command{Batch: batch})
				}
			}
			run.finishJobs()
			run.check(run.model.Check(run.random, run.fill))
			run.check(run.replica.Check(run.model))
		})
	}
}

func TestPrefetchStaysCurrentUntilItsRecordChanges(t *testing.T) {
	h := newModelRun(t, 0).harness
	h.isFollower, h.machine.options.CacheBytes, h.machine.limits.workerCount = false, 1<<20, 1
	h.onChange = func(viewstate.Change) {}
	h.check(h.machine.Reload(h.db))
	h.submit(h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{})))
	batch := &Batch{Updates: []Update{h.newUpdate(alice, NewDelete(notePath))}}
	h.prefetchBatch(batch)
	isCurrent := func() bool {
		return h.machine.versions.Load().isCurrent(newPathKey(tableRecord, alice, notePath), batch.Updates[0].Writes[0].prefetched)
	}
	h.submit(h.newUpdate(bob, h.newPut(bob, notePath, map[string]any{})))
	if !isCurrent() {
		t.Error("a write to another record made the prefetched record obsolete")
	}
	h.submit(h.newUpdate(alice, h.newPut(alice, notePath, map[string]any{"text": "changed"})))
	if isCurrent() {
		t.Error("the prefetched record is current after it was replaced")
	}
}

func TestPrefetchSkipsAnIndexOnlyWhileTheAccountHasNoEntryInIt(t *testing.T) {
	const recordCount = 2 * minReadsPerAccountRead
	indexes, extractionCount := indexertest.Indexes()[:1], 0
	extract := indexes[0].Extract
	indexes[0].Extract = func(record viewstate.Record, emit func(string, []byte)) { extractionCount++; extract(record, emit) }
	for _, isReactivated := range []bool{false, true} {
		h := newHarness(t, indexes)
		h.machine.options.CacheBytes = 1 << 20
		h.check(h.machine.Reload(h.db))
		var puts, deletes []Write
		for number := range recordCount {
			path := fmt.Sprint("test.mumble.vote/", number)
			puts, deletes = append(puts, h.newPut(alice, path, map[string]any{"tags": []any{fmt.Sprint(number)}})), append(deletes, NewDelete(path))
		}
		h.submit(h.newUpdate(alice, puts...))
		h.submitHead(alice, func(head *repostate.Head) { head.Status = repostate.StatusDeactivated })
		extractionCount = 0
		if h.prefetchBatch(&Batch{Updates: []Update{{DID: alice, Writes: deletes}}}); extractionCount != 0 {
			t.Errorf("%d records were extracted for an index without entries of their account", extractionCount)
		}
		if isReactivated {
			h.submitHead(alice, func(head *repostate.Head) { head.Status = repostate.StatusActive })
		}
		h.submit(h.newUpdate(alice, deletes...))
		h.submitHead(alice, func(head *repostate.Head) { head.Status = repostate.StatusActive })
		if count := h.query(viewstate.Query{Kind: viewstate.QuerySourceCount, DID: alice}).Count; count != 0 || h.countRows(tableDistinct) != 0 {
			t.Errorf("isReactivated=%t: the account has %d entries and %d holders after all deletes", isReactivated, count, h.countRows(tableDistinct))
		}
	}
}

// Each commit is too small for a read of its account. Their paths descend, and the last three repeat one.
func TestCommitsOfOneAccountShareTheirPrefetch(t *testing.T) {
	const recordCount = 2 * minReadsPerAccountRead
	h := newModelRun(t, 0).harness
	h.isFollower, h.machine.options.CacheBytes = false, 1<<20
	h.onChange = func(viewstate.Change) {}
	h.check(h.machine.Reload(h.db))
	newVote := func(path, tag string) Write { return h.newPut(alice, path, map[string]any{"tags": []any{tag}}) }
	var commits [][]Write
	var path string
	for number := recordCount; number > 0; number-- {
		path = fmt.Sprintf("test.mumble.vote/%02d", number)
		h.submit(h.newUpdate(alice, newVote(path, fmt.Sprint(number))))
		commits = append(commits, []Write{NewDelete(path)})
	}
	commits = append(commits, []Write{newVote(path, "recreated")}, []Write{NewDelete(path)})
	if h.countRows(tableDistinct) == 0 {
		t.Fatal("the records have no index entries")
	}
	prefetcher := h.machine.NewPrefetcher(h.db)
	h.check(prefetcher.PrefetchCommits(alice, commits))
	if count := len(prefetcher.scratch.keys); count < 2 || !slices.IsSortedFunc(prefetcher.scratch.keys, bytes.Compare) {
		t.Errorf("the last group has %d keys, expected those of several commits in ascending order", count)
	}
	h.check(prefetcher.Close())
	for index, writes := range commits {
		isCurrent := h.machine.versions.Load().isCurrent(newPathKey(tableRecord, alice, writes[0].path), writes[0].prefetched)
		if expected := index < recordCount; isCurrent != expected {
			t.Errorf("commit %d: isCurrent = %t, expected %t", index, isCurrent, expected)
		}
		h.submit(h.newUpdate(alice, writes...))
	}
	if count := h.query(viewstate.Query{Kind: viewstate.QuerySourceCount, DID: alice}).Count; count != 0 || h.countRows(tableDistinct) != 0 {
		t.Errorf("the account has %d entries and %d holders after all deletes", count, h.countRows(tableDistinct))
	}
}
