package querytest

import (
	"slices"

	"mumble.social/mumble/internal/view/viewstate"
)

// answerSearch also returns the records of inactive accounts, as candidates that the caller must reject.
func (p *Partition) answerSearch(query viewstate.Query) viewstate.Result {
	search, _ := viewstate.ParseSearch(query.Key) // validateQuery has parsed it.
	var entries []viewstate.Entry
	for _, stored := range p.repositories {
		for position, terms := range stored.extractTerms(p.indexes[query.Index]) {
			isUnmet := func(clause []string) bool {
				return !slices.ContainsFunc(clause, func(term string) bool { return slices.Contains(terms, term) })
			}
			if position.SortTime >= search.MinSortTime && (query.After.IsZero() || query.After.Compare(position) < 0) && !slices.ContainsFunc(search.Clauses, isUnmet) {
				entries = append(entries, viewstate.Entry{Position: position})
			}
		}
	}
	return newEntryPage(entries, query)
}

func (r *repository) extractTerms(index viewstate.Index) map[viewstate.Position][]string {
	terms := make(map[viewstate.Position][]string)
	position := viewstate.Position{Source: r.account.DID, Path: index.Collections[0] + "/" + viewstate.AccountRecordKey}
	addTerm := func(term string) { terms[position] = append(terms[position], term) }
	if index.ExtractHandle != nil && r.account.Handle != "" {
		index.ExtractHandle(r.account.DID, r.account.Handle, addTerm)
	}
	for _, record := range r.records {
		if index.ExtractHandle == nil {
			position = viewstate.Position{SortTime: record.SortTime, Source: record.DID, Path: record.Path}
		}
		if slices.Contains(index.Collections, record.Collection()) {
			index.Extract(record, func(term string, _ []byte) { addTerm(term) })
		}
	}
	return terms
}
