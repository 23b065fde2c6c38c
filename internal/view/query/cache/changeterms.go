package cache

import (
	"cmp"
	"hash/maphash"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// A search must find the matches among the changes that the cache has applied since the partitions answered. The first search that
// needs a batch indexes it, and all others look up their terms there. So a node extracts the terms of a change once, however many
// searches are in progress, and never while none is. See journal/decisions/search-windows.md.

var termSeed = maphash.MakeSeed()

// A posting is the hash of a term in the high bits, and the index of a document in the low ones. A collision of hashes only adds a candidate.
const documentMask = 1<<32 - 1

func hashTerm(term string) uint64 { return maphash.String(termSeed, term) &^ documentMask }

// changeTerms is what the changes of one snapshot add to one Text index. It is immutable once it is published.
type changeTerms struct {
	indexID   viewstate.IndexID
	documents []viewstate.Position
	postings  []uint64     // Sorted.
	next      *changeTerms // Of another index.
}

func (s *snapshot) ensureTerms(indexID viewstate.IndexID, index *viewstate.Index) *changeTerms {
	first := s.terms.Load()
	for terms := first; terms != nil; terms = terms.next {
		if terms.indexID == indexID {
			return terms
		}
	}
	terms := &changeTerms{indexID: indexID, next: first}
	for changeIndex := range s.changes {
		terms.addChange(index, &s.changes[changeIndex])
	}
	slices.Sort(terms.postings)
	s.terms.CompareAndSwap(first, terms) // After a failure, a later search extracts them again.
	return terms
}

func (t *changeTerms) addChange(index *viewstate.Index, change *viewstate.Change) {
	hasAccounts := index.ExtractHandle != nil
	if account := &change.Account; hasAccounts && !change.HasSameIdentity && account.Handle != "" {
		t.documents = append(t.documents, viewstate.Position{Source: account.DID, Path: index.Collections[0] + "/" + viewstate.AccountRecordKey})
		index.ExtractHandle(account.DID, account.Handle, t.addTerm)
	}
	for recordIndex := range change.Records {
		record := &change.Records[recordIndex]
		if record.Deleted || !slices.Contains(index.Collections, record.Collection()) || ids.ValidatePath(record.Path) != nil {
			continue
		}
		position := viewstate.Position{SortTime: record.SortTime, Source: record.DID, Path: record.Path}
		if hasAccounts {
			position.SortTime = 0
		}
		t.documents = append(t.documents, position)
		t.addRecordTerms(index, record.Record)
	}
}

// addRecordTerms ignores a panic of an app's Extract. The indexer reports it, and it must not fail the searches for other records.
func (t *changeTerms) addRecordTerms(index *viewstate.Index, record viewstate.Record) {
	defer func() { _ = recover() }()
	record.Memo = new(viewstate.Memo)
	index.Extract(record, func(term string, _ []byte) { t.addTerm(term) })
}

// addTerm adds a term to the last document.
func (t *changeTerms) addTerm(term string) {
	t.postings = append(t.postings, hashTerm(term)|uint64(len(t.documents)-1))
}

// visitDocuments visits each document that has one of termHashes and meets all of clauses. It can repeat one.
func (t *changeTerms) visitDocuments(termHashes []uint64, clauses [][]uint64, visit func(viewstate.Position)) {
	for _, termHash := range termHashes {
		start, _ := slices.BinarySearch(t.postings, termHash)
		for ; start < len(t.postings) && t.postings[start]&^documentMask == termHash; start++ {
			documentIndex := t.postings[start] & documentMask
			hasTerm := func(termHash uint64) bool {
				_, isFound := slices.BinarySearch(t.postings, termHash|documentIndex)
				return isFound
			}
			if !slices.ContainsFunc(clauses, func(clause []uint64) bool { return !slices.ContainsFunc(clause, hasTerm) }) {
				visit(t.documents[documentIndex])
			}
		}
	}
}

// VisitCandidates advances to the snapshot of reader, and visits at least the matches of search that the changes in between have
// created. search must have a clause. It does nothing if those changes are unknown, which VisitRevealed reports.
func (c *ChangeCursor) VisitCandidates(reader *Reader, indexID viewstate.IndexID, search *viewstate.Search, visit func(viewstate.Position)) {
	index := &reader.instance.cache.config.Indexes[indexID]
	var required []uint64
	var clauses [][]uint64
	c.advance(reader, func(covered *snapshot) {
		terms := covered.ensureTerms(indexID, index)
		if len(terms.postings) > 0 && required == nil {
			required, clauses = hashClauses(search, index)
		}
		terms.visitDocuments(required, clauses, visit)
	})
}

// hashClauses returns the arguments of visitDocuments. A change of an account has its handle or its name, and the other one can
// meet the remaining clauses, so there any term makes a candidate.
func hashClauses(search *viewstate.Search, index *viewstate.Index) (required []uint64, clauses [][]uint64) {
	for _, clause := range search.Clauses {
		termHashes := make([]uint64, len(clause))
		for termIndex, term := range clause {
			termHashes[termIndex] = hashTerm(term)
		}
		clauses = append(clauses, termHashes)
	}
	if index.ExtractHandle != nil {
		return slices.Concat(clauses...), nil
	}
	slices.SortStableFunc(clauses, func(a, b []uint64) int { return cmp.Compare(len(a), len(b)) })
	return clauses[0], clauses[1:]
}

// VisitRevealed advances to the snapshot of reader, and visits the accounts that have become visible in between.
// It returns false if the cache was replaced or a feed was reset meanwhile, so that some changes are unknown.
func (c *ChangeCursor) VisitRevealed(reader *Reader, visit func(ids.DID)) (isContinuous bool) {
	return c.advance(reader, func(covered *snapshot) {
		for _, did := range covered.revealed {
			visit(did)
		}
	})
}

func listRevealed(changes []viewstate.Change) (dids []ids.DID) {
	for index := range changes {
		if changes[index].IsRevealed {
			dids = append(dids, changes[index].Account.DID)
		}
	}
	return dids
}
