package repostore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

// backfillAccount gives a new account its first snapshot.
func (r *modelRun) backfillAccount(did ids.DID) {
	repository := r.model.AddRepository(did)
	r.mutate(repository, 40)
	r.submit(r.newUpdate(did, r.diffRecords(did, repository.ListRecords())...))
}

// Commands of every kind meet bundles before, between and after the steps that build the buckets.
func TestBackfillWithBundlesMatchesTheModel(t *testing.T) {
	const alphabet = "234567abcdefghijklmnopqrstuvwxyz"
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			model := indexertest.NewModel()
			run := &modelRun{harness: newUnpublishedHarness(t, model.Indexes), random: rand.New(rand.NewPCG(seed, 0)), model: model}
			run.isFollower = seed%2 == 0
			for _, did := range modelDIDs {
				run.backfillAccount(did)
			}
			for _, character := range alphabet { // No later command changes these.
				for _, last := range "345" {
					run.backfillAccount(ids.DID(fmt.Sprintf("did:plc:%czaaaaaaaaaaaaaaaaaaaaa%c", character, last)))
				}
			}
			if bundleCount, recordCount := run.countRows(tableBundle), run.countRows(tableRecord); bundleCount < 3*len(alphabet) || recordCount > 2*40 {
				t.Fatalf("the store has %d bundles and %d records, expected a bundle for each did:plc", bundleCount, recordCount)
			}
			if seed%3 == 0 { // The bundles then have distinct rows of another schema.
				model.Indexes[0].Version++
				slices.Reverse(model.Indexes)
			}
			run.restart(model.Indexes)
			run.beginTerm(false)
			run.machine.limits = limits{budget: 1, maxRunBytes: 4096, minIngestedBytes: 2048, workerCount: 3}
			for range bucketCount / bucketsPerCommand {
				for range seed {
					run.applyRandomCommand()
				}
				run.execute(&Command{Control: &Control{BuildLists: true}})
			}
			run.publish()
			run.machine.limits.budget = commandBudget
			run.finishIndexWork()
			for did, repository := range model.Repositories {
				run.submit(run.newUpdate(did, run.mutate(repository, int(seed%2)*20)...))
			}
			run.check(model.Check(run.random, run.fill))
			if bundleCount := run.countRows(tableBundle); bundleCount != 0 {
				t.Errorf("%d bundles remain, expected none", bundleCount)
			}
		})
	}
}

func TestDuplicatesAreFoundAmongManyNewEntries(t *testing.T) {
	const keyCount = 2 * maxScannedHolders
	h := newUnpublishedHarness(t, []viewstate.Index{{Name: "keys", Collections: indexertest.Collections, Distinct: true, Extract: func(record viewstate.Record, emit func(string, []byte)) {
		emit(dagcbor.Value(record.Value).Get("key").Text(), nil)
	}}})
	var writes []Write
	for number := range 2 * keyCount {
		writes = append(writes, h.newPut(alice, fmt.Sprintf("test.mumble.note/%04d", number), map[string]any{"key": fmt.Sprint(number % keyCount)}))
	}
	h.submit(h.newUpdate(alice, writes...))
	h.publish()
	if count := h.query(viewstate.Query{Kind: viewstate.QuerySourceCount, DID: alice}).Count; count != keyCount {
		t.Errorf("the account has %d entries, expected %d", count, keyCount)
	}
}
