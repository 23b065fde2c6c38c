package repostore

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/postings"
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

func (h *harness) newBackground() Background {
	apply := func(change func(Transaction) error) error {
		h.runTransaction(change)
		return nil
	}
	return Background{Reader: h.db, Apply: apply, Yield: func() error { return nil }}
}

// countSettledPostings applies all removals, and returns the number of positions that each of terms has in the index itself.
func (h *harness) countSettledPostings(index viewstate.IndexID, terms ...string) (postingCount int) {
	h.check(h.machine.EraseEntries(h.newBackground()))
	for _, term := range terms {
		query := postings.Query{Clauses: [][]uint32{{postings.HashTerm(term)}}, MaxReads: math.MaxInt}
		search, err := postings.NewSearch(h.db, newTextPrefix(h.machine.storedIDs[index]), query)
		h.check(err)
		for position := search.FindNext(nil); position != nil; position = search.FindNext(store.PrefixEnd(position)) {
			postingCount++
		}
		h.check(search.Close())
	}
	return postingCount
}

// checkSearches compares searches in the last index with the model, and returns the model's number of postings.
func (r *modelRun) checkSearches(isSettled bool) (postingCount int) {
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
		if !isSettled { // An updated record is still a candidate for its former terms.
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
	var allTags []string
	for number := range 100 {
		allTags = append(allTags, fmt.Sprint("tag", number))
	}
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
					if run.random.IntN(16) == 0 {
						run.check(run.machine.EraseEntries(run.newBackground()))
					}
				}
				run.finishJobs()
				run.finishIndexWork()
				expectedCount := run.checkSearches(false)
				if count := run.countSettledPostings(viewstate.IndexID(len(run.model.Indexes)), allTags...); count != expectedCount {
					t.Fatalf("the index has %d postings, expected %d", count, expectedCount)
				}
				run.checkSearches(true)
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
	for number := range maxSearchReads * 5 / 2 {
		path := fmt.Sprintf("%s/%05d", bsky.PostCollection, number)
		puts, deletes = append(puts, h.newPut(alice, path, map[string]any{"text": "word"})), append(deletes, NewDelete(path))
	}
	h.submit(h.newUpdate(alice, puts...))
	h.submit(h.newUpdate(alice, deletes[1:]...))
	h.publish()
	search := viewstate.Search{Clauses: [][]string{{"word"}}}
	if positions := h.search(bsky.IndexPostSearch, search, 10); len(positions) < 2 || len(positions) > 5 || positions[len(positions)-1].Path != puts[0].path {
		t.Errorf("the candidates are %v, expected one for each truncated page, and then %s", positions, puts[0].path)
	}
	if len(h.reader.SlowSearchSignal()) == 0 {
		t.Error("the search did not report its removed candidates")
	}
	h.check(h.machine.ApplyTextRemovals(h.newBackground()))
	if positions := h.search(bsky.IndexPostSearch, search, 10); len(positions) != 1 {
		t.Errorf("the candidates are %v after the removals, expected one", positions)
	}
	if count := h.countSettledPostings(bsky.IndexPostSearch, "word", bsky.AttributeAuthor.FormatTerm(string(alice))); count != 2 {
		t.Errorf("the index has %d postings, expected those of one word and one author", count)
	}
}

func TestTextRowsOfADroppedOrReusedIndexAreDeleted(t *testing.T) {
	indexes := bsky.Indexes()
	h := newHarness(t, indexes)
	h.submit(h.newUpdate(alice, h.newPut(alice, bsky.PostCollection+"/a", map[string]any{"text": "word"})))
	// A release without tableText drops the index from its catalog, and keeps the rows.
	h.machine.metadata.Catalog.Entries[h.machine.storedIDs[bsky.IndexPostSearch]] = CatalogEntry{}
	h.runTransaction(func(tx Transaction) error {
		tx.Delete(newPathKey(tableRecord, alice, bsky.PostCollection+"/a"))
		tx.Set([]byte{tableFormerTerms, 1}, nil)
		return h.machine.saveMetadata(tx)
	})
	h.restart(indexes)
	h.finishIndexWork()
	if count := h.countSettledPostings(bsky.IndexPostSearch, "word") + h.countRows(tableFormerTerms); count != 0 {
		t.Errorf("%d postings and queued rows remain, expected none", count)
	}
	h.submit(h.newUpdate(alice, h.newPut(alice, bsky.PostCollection+"/b", map[string]any{"text": "word"})))
	h.restart(indexes[:bsky.IndexPostSearch])
	if h.finishIndexWork(); h.countRows(tableText) != 0 {
		t.Errorf("a dropped index has %d rows, expected none", h.countRows(tableText))
	}
}

func TestTextMaintenanceWritesNothingAfterAReload(t *testing.T) {
	h := newHarness(t, bsky.Indexes())
	var puts []Write
	for number := range 1000 {
		puts = append(puts, h.newPut(alice, fmt.Sprintf("%s/%05d", bsky.PostCollection, number), map[string]any{"text": "word"}))
	}
	h.submit(h.newUpdate(alice, puts...))
	background, loggedCount := h.newBackground(), h.countRows(tableText)
	background.Yield = func() error { return h.machine.Reload(h.db) }
	if h.check(h.machine.MaintainText(background)); h.countRows(tableText) != loggedCount {
		t.Errorf("the index has %d rows after an interrupted job, expected %d", h.countRows(tableText), loggedCount)
	}
	h.finishIndexWork()
	if h.check(h.machine.MaintainText(h.newBackground())); h.countRows(tableText) == loggedCount {
		t.Errorf("the index still has %d rows, expected those of a segment", loggedCount)
	}
}

func TestEntriesErasedDuringAnErasureStayDue(t *testing.T) {
	h := newHarness(t, bsky.Indexes())
	deleteAccount := func(did ids.DID) {
		deletion := h.newUpdate(did)
		deletion.Head.Status = repostate.StatusDeleted
		h.submit(deletion)
	}
	for _, did := range []ids.DID{alice, bob} {
		h.submit(h.newUpdate(did, h.newPut(did, bsky.PostCollection+"/a", map[string]any{"text": "word"})))
	}
	deleteAccount(alice)
	background, expectedCount := h.newBackground(), h.machine.metadata.ErasedEntries.Count
	deleteBob := sync.OnceFunc(func() { deleteAccount(bob) })
	background.Yield = func() error { deleteBob(); return nil }
	if h.check(h.machine.EraseEntries(background)); h.machine.metadata.ErasedEntries.Count != expectedCount || expectedCount == 0 {
		t.Errorf("ErasedEntries = %+v, expected the %d of the second account", h.machine.metadata.ErasedEntries, expectedCount)
	}
	if !slices.Contains(h.reclaimedPrefixes, string([]byte{tableText})) {
		t.Errorf("reclaimed prefixes = %q, expected that of the text indexes", h.reclaimedPrefixes)
	}
}
