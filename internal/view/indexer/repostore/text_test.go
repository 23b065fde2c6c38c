package repostore

import (
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// search returns the candidates of all pages.
func (h *harness) search(index viewstate.IndexID, search viewstate.Search, limit int) (positions []viewstate.Position) {
	query := viewstate.Query{Kind: viewstate.QuerySearch, Index: index, Key: search.FormatKey(), Limit: limit}
	for hasMore := true; hasMore; {
		result := h.query(query)
		for _, entry := range result.Entries {
			positions, query.After = append(positions, entry.Position), entry.Position
		}
		hasMore = result.More
	}
	return positions
}

// countSettledPostings removes the stale postings, and returns the number of the others in index.
func (h *harness) countSettledPostings(index viewstate.IndexID) (postingCount int) {
	for h.machine.HasStalePostings() {
		h.runTransaction(h.machine.RemoveStalePostings)
	}
	if rowCount := h.countRows(tableStaleTerms); rowCount != 0 {
		h.t.Errorf("the queue has %d rows, expected none", rowCount)
	}
	h.check(store.Scan(h.db, store.PrefixBounds([]byte{tableEntry}), func(key, _ []byte) error {
		if StoredID(key[listKeyBytes-1]) == h.machine.storedIDs[index] {
			postingCount++
		}
		return nil
	}))
	return postingCount
}

// checkSearches compares searches in the last index with the model, and returns the model's number of postings.
func (r *modelRun) checkSearches() (postingCount int) {
	index, terms := r.schema.indexes[len(r.schema.indexes)-1], make(map[viewstate.Position][]string)
	var someTime int64
	for _, repository := range r.model.Repositories {
		for _, record := range repository.Records {
			index.Extract(record, func(term string, _ []byte) {
				if position := index.getTextPosition(&record); repository.IsActive && slices.Contains(index.Collections, record.Collection()) && !slices.Contains(terms[position], term) {
					terms[position], postingCount, someTime = append(terms[position], term), postingCount+1, record.SortTime
				}
			})
		}
	}
	for _, search := range []viewstate.Search{
		{Clauses: [][]string{{"tag0"}}}, {Clauses: [][]string{{"tag1"}, {"tag2"}}}, {Clauses: [][]string{{"tag0"}, {"absent"}}},
		{Clauses: [][]string{{"tag3", "absent", "tag4"}, {"tag5", "tag0"}}}, {Clauses: [][]string{{"tag1", "tag2"}}, MinSortTime: someTime},
	} {
		var expected []viewstate.Position
		for position, own := range terms {
			if position.SortTime >= search.MinSortTime && !slices.ContainsFunc(search.Clauses, func(clause []string) bool {
				return !slices.ContainsFunc(own, func(term string) bool { return slices.Contains(clause, term) })
			}) {
				expected = append(expected, position)
			}
		}
		slices.SortFunc(expected, viewstate.Position.Compare)
		actual := r.search(index.id, search, 1+r.random.IntN(9))
		if r.machine.HasStalePostings() { // An updated record is still a candidate for its former terms.
			actual = slices.DeleteFunc(actual, func(position viewstate.Position) bool {
				repository := r.model.Repositories[position.Source]
				return repository.IsActive && repository.Records[position.Path].Value != nil && !slices.Contains(expected, position)
			})
		}
		if !slices.Equal(actual, expected) {
			r.t.Fatalf("search %v:\n  actual %v\nexpected %v", search, actual, expected)
		}
	}
	return postingCount
}

func TestTextIndexBuiltBetweenCommandsMatchesTheModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run := newModelRun(t, seed)
			for range 100 {
				run.applyRandomCommand()
			}
			limits, tags := run.machine.limits, run.model.Indexes[0]
			run.restart(append(slices.Clone(run.model.Indexes), viewstate.Index{Name: "text", Collections: tags.Collections, Text: true, Extract: tags.Extract}))
			run.machine.limits = limits
			for range 4 {
				for range 80 {
					run.applyRandomCommand()
					run.runTransaction(run.machine.MaintainIndexes)
					if run.random.IntN(4) == 0 {
						run.runTransaction(run.machine.RemoveStalePostings)
					}
				}
				run.finishJobs()
				run.finishIndexWork()
				expectedCount := run.checkSearches()
				if count := run.countSettledPostings(viewstate.IndexID(len(run.model.Indexes))); count != expectedCount {
					t.Fatalf("the index has %d postings, expected %d", count, expectedCount)
				}
				run.checkSearches()
			}
		})
	}
}

func TestAccountIndexFollowsHandlesAndNames(t *testing.T) {
	h := newHarness(t, bsky.Indexes()[:1])
	setHandle := func(did ids.DID, handle string, writes ...Write) {
		update := h.newUpdate(did, writes...)
		update.Identity = &Identity{ClaimedHandle: handle, IsHandleVerified: true}
		h.submit(update)
	}
	expectAccounts := func(expected []ids.DID, terms ...string) {
		t.Helper()
		h.countSettledPostings(bsky.IndexAccountSearch)
		positions := h.search(bsky.IndexAccountSearch, viewstate.Search{Clauses: slices.Collect(slices.Chunk(terms, 1))}, 1)
		if !slices.EqualFunc(positions, expected, func(position viewstate.Position, did ids.DID) bool { return position.Source == did }) {
			t.Errorf("the terms %q find %v, expected %v", terms, positions, expected)
		}
	}
	setHandle(alice, "alice.test", h.newPut(alice, bsky.ProfilePath, map[string]any{"displayName": "Alice Smith"}))
	setHandle(bob, "bob.test")
	h.restart(bsky.Indexes())
	h.machine.limits.budget = 1
	h.runTransaction(h.machine.MaintainIndexes)
	setHandle(bob, "abbey.test") // It moves behind the cursor of the build.
	h.finishIndexWork()
	expectAccounts([]ids.DID{bob, alice}, "tes")
	expectAccounts([]ids.DID{alice}, "smi", "tes")
	expectAccounts(nil, "bob")

	setHandle(alice, "abbey.test")
	expectAccounts([]ids.DID{alice}, "abb")
	expectAccounts([]ids.DID{alice}, "ali") // The name has a term that the former handle had too.
	h.submit(h.newUpdate(alice, NewDelete(bsky.ProfilePath)))
	expectAccounts(nil, "ali")
}

func TestSearchResumesAfterManyStalePostings(t *testing.T) {
	h := newUnpublishedHarness(t, bsky.Indexes())
	var puts, deletes []Write
	for number := range maxSearchSeeks / 2 {
		path := fmt.Sprintf("%s/%05d", bsky.PostCollection, number)
		puts, deletes = append(puts, h.newPut(alice, path, map[string]any{"text": "word"})), append(deletes, NewDelete(path))
	}
	h.submit(h.newUpdate(alice, puts...))
	h.submit(h.newUpdate(alice, deletes[1:]...))
	h.runTransaction(h.machine.RemoveStalePostings)
	h.publish()
	search := viewstate.Search{Clauses: [][]string{{"word"}}}
	if positions := h.search(bsky.IndexPostSearch, search, 10); len(positions) < 2 || len(positions) > 5 || positions[len(positions)-1].Path != puts[0].path {
		t.Errorf("the candidates are %v, expected one for each truncated page, and then %s", positions, puts[0].path)
	}
	if count := h.countSettledPostings(bsky.IndexPostSearch); count != 2 {
		t.Errorf("the index has %d postings, expected those of one word and one author", count)
	}
}
